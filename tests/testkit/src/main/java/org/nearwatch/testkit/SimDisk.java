package org.nearwatch.testkit;

import java.io.EOFException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/** Files in memory, on a disk that can fill, slow down, rot, and lose what was not synced. */
public final class SimDisk implements Disk {
  /** The capacity of a new disk, which nothing fills. */
  public static final long AMPLE_BYTES = 1L << 40;

  /** Small, as tests' files are. */
  private static final int PAGE_BYTES = 512;

  /** Unwinds a task whose process has ended in the middle of its work on the disk. */
  static final class Interruption extends Error {
    final transient Runnable crash;

    Interruption(Runnable crash) {
      super(null, null, false, false);
      this.crash = crash;
    }
  }

  private final SortedMap<String, MemoryFile> files = new TreeMap<>();
  private final SortedMap<String, MemoryFile> durableNames = new TreeMap<>();
  private long capacityBytes = AMPLE_BYTES;
  private final Set<Long> overflowed = new HashSet<>();
  private final Map<Long, List<IOException>> failuresByCapacity = new HashMap<>();
  private long slowestMillis = 1;
  private boolean skipsSyncs;
  private @Nullable String unreadablePrefix;
  private @Nullable String failingPrefix;
  private boolean losesOutOfOrder;
  private @Nullable Runnable crash;
  private int changesBeforeCrash;
  private long readBytes;

  public void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  /** Whether it has refused a write while it had this capacity. */
  public boolean hasOverflowed(long capacity) {
    return overflowed.contains(capacity);
  }

  /** What offloaded work has thrown while the disk had this capacity. */
  public List<IOException> failures(long capacity) {
    return failuresByCapacity.getOrDefault(capacity, List.of());
  }

  void noteFailure(IOException cause) {
    failuresByCapacity.computeIfAbsent(capacityBytes, _ -> new ArrayList<>()).add(cause);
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

  /** Fails the next sync of a file whose name begins so, as {@link DiskFile#sync} describes. */
  public void failNextSync(@Nullable String prefix) {
    failingPrefix = prefix;
  }

  /** Fails every read of the files whose names begin so, and changes no byte. Null ends that. */
  public void failReads(@Nullable String prefix) {
    unreadablePrefix = prefix;
  }

  /** Makes a power cut keep or lose each unsynced name by itself, and leave holes in tails. */
  public void setLosesOutOfOrder(boolean value) {
    losesOutOfOrder = value;
  }

  /**
   * Lets this many writes, syncs, renames and deletions pass. In place of the next, the task that
   * asked for it is abandoned and {@code action} runs, which must end the process. Null cancels.
   */
  public void crashAfter(int changes, @Nullable Runnable action) {
    changesBeforeCrash = changes;
    crash = action;
  }

  private void change() {
    if (crash != null && --changesBeforeCrash < 0) {
      throw new Interruption(crash);
    }
  }

  /** All that has been read from its files. */
  public long readBytes() {
    return readBytes;
  }

  /** How many files have not been closed since they were last opened. */
  public long openFiles() {
    return files.values().stream().filter(file -> file.isOpen).count();
  }

  public long usedBytes() {
    return files.values().stream().distinct().mapToLong(MemoryFile::size).sum();
  }

  /** What a snapshot of the disk would hold now. */
  public SimDisk copy() {
    SimDisk copy = new SimDisk();
    files.forEach((name, file) -> copy.open(name).fillFrom(file).syncedSize = file.size);
    copy.syncNames();
    return copy;
  }

  public void flipBit(String name, int offset, int bit) {
    open(name).data[offset] ^= (byte) (1 << bit);
  }

  /** Fails every read of this byte of a file, until it is cut off or the file is replaced. */
  public void spoilSector(String name, int offset) {
    open(name).unreadableAt = offset;
  }

  /** Each name is as synced or as it was last, and each file keeps part of its unsynced tail. */
  public void losePower(RandomGenerator random) {
    if (losesOutOfOrder) {
      loseSomeNames(random);
    } else if (random.nextBoolean()) {
      files.clear();
      files.putAll(durableNames);
    }
    for (MemoryFile file : files.values()) {
      int unsynced = file.size - file.syncedSize;
      file.size = file.syncedSize + (random.nextBoolean() ? 0 : random.nextInt(unsynced + 1));
      if (losesOutOfOrder && random.nextBoolean()) {
        int holeEnd = random.nextInt(file.syncedSize, file.size + 1);
        Arrays.fill(file.data, random.nextInt(file.syncedSize, holeEnd + 1), holeEnd, (byte) 0);
      }
      file.syncedSize = file.size;
    }
    durableNames.clear();
    durableNames.putAll(files);
  }

  private void loseSomeNames(RandomGenerator random) {
    SortedSet<String> names = new TreeSet<>(files.keySet());
    names.addAll(durableNames.keySet());
    Map<MemoryFile, MemoryFile> copies = new HashMap<>();
    for (String name : names) {
      MemoryFile kept = (random.nextBoolean() ? files : durableNames).get(name);
      files.compute(
          name,
          (_, _) -> kept == null ? null : copies.computeIfAbsent(kept, new MemoryFile()::fillFrom));
    }
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public MemoryFile open(String name) {
    MemoryFile file = files.computeIfAbsent(name, _ -> new MemoryFile());
    file.isOpen = true;
    return file;
  }

  @Override
  public void rename(String from, String to) throws IOException {
    change();
    MemoryFile file = files.remove(from);
    if (file == null) {
      throw new NoSuchFileException(from);
    }
    files.put(to, file);
  }

  @Override
  public void link(String existing, String added) throws IOException {
    change();
    MemoryFile file = files.get(existing);
    if (file == null) {
      throw new NoSuchFileException(existing);
    }
    if (files.putIfAbsent(added, file) != null) {
      throw new FileAlreadyExistsException(added);
    }
  }

  @Override
  public void delete(String name) {
    change();
    files.remove(name);
  }

  @Override
  public void syncNames() {
    change();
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
    private int unreadableAt = -1;
    private boolean isOpen;

    private MemoryFile fillFrom(MemoryFile other) {
      data = Arrays.copyOf(other.data, other.size);
      size = other.size;
      syncedSize = other.syncedSize;
      return this;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] source, int from, int length) throws IOException {
      change();
      if (capacityBytes < AMPLE_BYTES && length > freeBytes()) {
        overflowed.add(capacityBytes);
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
      if (unreadablePrefix != null && isNamed(unreadablePrefix)) {
        throw new IOException("Input/output error");
      }
      if (offset + length > size) {
        throw new EOFException("a read runs past the end of the file");
      }
      if (offset <= unreadableAt && unreadableAt < offset + length) {
        throw new IOException("Input/output error");
      }
      System.arraycopy(data, (int) offset, into, from, length);
      readBytes += length;
    }

    /** Every second page counts as cached, so that readers take both of their ways. */
    @Override
    public boolean readIfCached(long offset, byte[] into, int length, BooleanSupplier isSound)
        throws IOException {
      return offset / PAGE_BYTES % 2 == 1 && readChecked(offset, into, length, isSound);
    }

    @Override
    public void truncate(long newSize) {
      change();
      size = (int) Math.min(size, newSize);
      syncedSize = Math.min(syncedSize, size);
      unreadableAt = unreadableAt < size ? unreadableAt : -1;
    }

    @Override
    public void sync() throws SyncFailedException {
      change();
      if (failingPrefix != null && isNamed(failingPrefix)) {
        failingPrefix = null;
        size = syncedSize;
        throw new SyncFailedException("Input/output error");
      }
      if (!skipsSyncs) {
        syncedSize = size;
      }
    }

    private boolean isNamed(String prefix) {
      return files.subMap(prefix, prefix + Character.MAX_VALUE).containsValue(this);
    }

    @Override
    public void close() {
      isOpen = false;
    }
  }
}
