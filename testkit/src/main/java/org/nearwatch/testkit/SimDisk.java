package org.nearwatch.testkit;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/** Files in memory, on a disk that can fill, slow down, rot, and lose what was not synced. */
public final class SimDisk implements Disk {
  /** The capacity of a new disk, which nothing fills. */
  public static final long AMPLE_BYTES = 1L << 40;

  private final SortedMap<String, MemoryFile> files = new TreeMap<>();
  private final SortedMap<String, MemoryFile> durableNames = new TreeMap<>();
  private long capacityBytes = AMPLE_BYTES;
  private long slowestMillis = 1;
  private boolean skipsSyncs;

  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Offloaded work takes up to twice this long. */
  public void setSlowestMillis(long millis) {
    slowestMillis = millis;
  }

  long slowestMillis() {
    return slowestMillis;
  }

  /** Makes syncs do nothing, to show that a test notices. */
  public void setSkipsSyncs(boolean skips) {
    skipsSyncs = skips;
  }

  public long usedBytes() {
    return files.values().stream().mapToLong(MemoryFile::size).sum();
  }

  /** What a snapshot of the disk would hold now. */
  public SimDisk copy() {
    SimDisk copy = new SimDisk();
    files.forEach(
        (name, file) -> {
          MemoryFile twin = copy.open(name);
          twin.data = Arrays.copyOf(file.data, file.size);
          twin.size = file.size;
          twin.syncedSize = file.size;
        });
    copy.syncNames();
    return copy;
  }

  public void flipBit(String name, int offset, int bit) {
    open(name).data[offset] ^= (byte) (1 << bit);
  }

  /** Each name is as synced or as it was last, and each file keeps part of its unsynced tail. */
  public void losePower(RandomGenerator random) {
    if (random.nextBoolean()) {
      files.clear();
      files.putAll(durableNames);
    }
    for (MemoryFile file : files.values()) {
      int unsynced = file.size - file.syncedSize;
      file.size = file.syncedSize + (random.nextBoolean() ? 0 : random.nextInt(unsynced + 1));
      file.syncedSize = file.size;
    }
    durableNames.clear();
    durableNames.putAll(files);
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public MemoryFile open(String name) {
    return files.computeIfAbsent(name, _ -> new MemoryFile());
  }

  @Override
  public void rename(String from, String to) throws IOException {
    MemoryFile file = files.remove(from);
    if (file == null) {
      throw new NoSuchFileException(from);
    }
    files.put(to, file);
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncNames() {
    if (!skipsSyncs) {
      durableNames.clear();
      durableNames.putAll(files);
    }
  }

  @Override
  public long freeBytes() {
    return Math.max(0, capacityBytes - usedBytes());
  }

  /** A file of this disk. */
  public final class MemoryFile implements DiskFile {
    private byte[] data = new byte[0];
    private int size;
    private int syncedSize;

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] source, int from, int length) throws IOException {
      if (capacityBytes < AMPLE_BYTES && length > freeBytes()) {
        throw new IOException("No space left on device");
      }
      if (size + length > data.length) {
        data = Arrays.copyOf(data, Math.max(size + length, 2 * data.length));
      }
      System.arraycopy(source, from, data, size, length);
      size += length;
    }

    @Override
    public void read(long offset, byte[] into, int from, int length) throws IOException {
      if (offset + length > size) {
        throw new EOFException("a read runs past the end of the file");
      }
      System.arraycopy(data, (int) offset, into, from, length);
    }

    @Override
    public void truncate(long newSize) {
      size = (int) Math.min(size, newSize);
      syncedSize = Math.min(syncedSize, size);
    }

    @Override
    public void sync() {
      if (!skipsSyncs) {
        syncedSize = size;
      }
    }

    @Override
    public void close() {}
  }
}
