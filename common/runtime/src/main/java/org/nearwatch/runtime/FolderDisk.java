package org.nearwatch.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.ReadAhead;

/** A {@link Disk} in the {@code files} folder of a node's own, which it locks. */
public final class FolderDisk implements Disk, Closeable {
  /** The JDK copies through a direct buffer as large as each call, and keeps it for the thread. */
  private static final int SLICE_BYTES = DiskFile.HUGE_PAGE_BYTES;

  private static final int LOAD_BYTES = 256 << 10;

  static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  private final Path folder;
  private final FileStore store;
  private final FailedDeletes failedDeletes = new FailedDeletes();

  /** Null if it only reads. */
  private final @Nullable FileChannel lock;

  private final boolean readsThroughMaps;

  public FolderDisk(Path nodeFolder) throws IOException {
    this(nodeFolder, /* readsThroughMaps= */ true);
  }

  /**
   * @param readsThroughMaps whether {@link DiskFile#readChecked} may. That saves a system call, but
   *     a disk that hangs in it stops every thread of the process
   */
  FolderDisk(Path nodeFolder, boolean readsThroughMaps) throws IOException {
    this.readsThroughMaps = readsThroughMaps;
    folder = OwnerOnly.folder(Durably.createPrivate(nodeFolder.toAbsolutePath()).resolve("files"));
    store = Files.getFileStore(folder);
    lock = FileChannel.open(nodeFolder.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another node is running on " + nodeFolder);
    }
    syncFolder(nodeFolder);
    syncFolder(nodeFolder.resolve(".."));
  }

  private FolderDisk(Path folder, FileStore store) {
    this.folder = folder;
    this.store = store;
    lock = null;
    readsThroughMaps = true;
  }

  /** A disk that takes no lock, and opens files only to read them. */
  public static FolderDisk reading(Path nodeFolder) throws IOException {
    return new FolderDisk(nodeFolder.resolve("files"), Files.getFileStore(nodeFolder));
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new ChannelFile(
        FileChannel.open(use(name), lock == null ? Set.of(READ) : Set.of(CREATE, READ, WRITE)),
        readsThroughMaps);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(use(from), use(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void link(String existing, String added) throws IOException {
    Files.createLink(use(added), use(existing));
  }

  private Path use(String name) {
    Path file = folder.resolve(name);
    failedDeletes.cancel(file);
    return file;
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = folder.resolve(name);
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      failedDeletes.note(file, e);
      throw e;
    }
  }

  FailedDeletes failedDeletes() {
    return failedDeletes;
  }

  @Override
  public void syncNames() throws IOException {
    syncFolder(folder);
  }

  private static void syncFolder(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      try {
        channel.force(true);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        // Nothing says which names were lost, and a second try could succeed and save none of them.
        throw new UncheckedIOException("cannot sync the folder " + path, e);
      }
    }
  }

  @Override
  public long freeBytes() throws IOException {
    return store.getUsableSpace();
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }

  /** Open to a test, which has no other way to make a sync or a mapping fail. */
  static class ChannelFile implements DiskFile {
    private final FileChannel channel;
    private final Object syncing = new Object();
    private volatile long size;
    private long syncedSize;
    private @Nullable Arena mapping;
    private volatile @Nullable MemorySegment mapped;

    private volatile boolean readsThroughMap;

    ChannelFile(FileChannel channel, boolean readsThroughMap) throws IOException {
      this.readsThroughMap = readsThroughMap;
      this.channel = channel;
      size = channel.size();
      syncedSize = size;
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public synchronized void append(byte[] data, int from, int length) throws IOException {
      long start = size;
      try {
        for (int done = 0; done < length; ) {
          done += channel.write(slice(data, from + done, length - done), start + done);
        }
      } catch (IOException e) {
        channel.truncate(start);
        throw e;
      }
      size = start + length;
    }

    @Override
    public void read(long offset, byte[] into, int from, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int count = channel.read(slice(into, from + done, length - done), offset + done);
        if (count < 0) {
          throw new EOFException("a read runs past the end of the file");
        }
        done += count;
      }
    }

    /** The JVM skips a copy from a page that cannot be read, and throws at a later safepoint. */
    @Override
    @SuppressWarnings("ThreadPriorityCheck")
    public boolean readChecked(long offset, byte[] into, int length, BooleanSupplier isSound)
        throws IOException {
      MemorySegment whole = mapped;
      if (whole == null && readsThroughMap) {
        try {
          whole = map();
        } catch (IOException refused) {
          // The system is short of address space or mappings, which says nothing of the bytes.
          readsThroughMap = false;
        }
      }
      if (whole == null) {
        return DiskFile.super.readChecked(offset, into, length, isSound);
      } else if (offset + length > whole.byteSize()) {
        throw new EOFException("a read runs past the end of the file");
      }
      // Else a skipped copy could leave the right bytes there, and its error be thrown elsewhere.
      Arrays.fill(into, 0, length, (byte) 0);
      try {
        MemorySegment.copy(whole, ValueLayout.JAVA_BYTE, offset, into, 0, length);
        if (isSound.getAsBoolean()) {
          return true;
        }
        Thread.yield();
        return false;
      } catch (InternalError e) {
        throw new IOException("the disk cannot give the bytes at " + offset, e);
      }
    }

    @Override
    public void keepAtHand() throws IOException {
      var _ = map();
    }

    @Override
    public void keepCached() {
      if (IS_LINUX && readsThroughMap) {
        CacheKeeper.ofProcess().add(channel);
      }
    }

    @Override
    public void load(long offset, long length) {
      byte[] piece = new byte[(int) Math.min(length, LOAD_BYTES)];
      try {
        for (long done = 0; done < length; done += piece.length) {
          read(offset + done, piece, 0, (int) Math.min(piece.length, length - done));
        }
      } catch (IOException _) {
        // The read that needs those bytes will say so.
      }
    }

    @Override
    public boolean readIfCached(long offset, byte[] into, int length, BooleanSupplier isSound)
        throws IOException {
      MemorySegment whole = mapped;
      return whole != null
          && whole.asSlice(offset, length).isLoaded()
          && readChecked(offset, into, length, isSound);
    }

    @Override
    public ReadAhead readAhead() {
      return new MappedReadAhead();
    }

    /** Null before the first checked read. */
    @Nullable MemorySegment mapped() {
      return mapped;
    }

    @SuppressWarnings("MustBeClosedChecker") // With the file.
    private synchronized MemorySegment map() throws IOException {
      MemorySegment whole = mapped;
      if (whole == null) {
        mapping = Arena.ofShared();
        whole = mapInto(mapping);
        if (IS_LINUX) {
          Madvise.random(whole);
        }
        mapped = whole;
      }
      return whole;
    }

    MemorySegment mapInto(Arena arena) throws IOException {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, size, arena);
    }

    private static ByteBuffer slice(byte[] data, int from, int length) {
      return ByteBuffer.wrap(data, from, Math.min(length, SLICE_BYTES));
    }

    @Override
    public synchronized void truncate(long newSize) throws IOException {
      channel.truncate(newSize);
      size = channel.size();
      syncedSize = Math.min(syncedSize, size);
    }

    @Override
    public void sync() throws IOException {
      // The system reports a failure to one caller only.
      synchronized (syncing) {
        long covered = size;
        try {
          force();
        } catch (ClosedChannelException e) {
          throw e;
        } catch (IOException e) {
          throw abandon(e);
        }
        synced(covered);
      }
    }

    void force() throws IOException {
      channel.force(false);
    }

    private synchronized void synced(long covered) {
      syncedSize = Math.min(covered, size);
    }

    /**
     * After a failed sync the system still shows the bytes that it could not save, even to a new
     * process, and no longer tries to save them. If they cannot be cut off, the node stops.
     */
    private synchronized SyncFailedException abandon(IOException cause) {
      try (channel) {
        truncate(syncedSize);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot cut off what a failed sync may have lost", e);
      }
      return new SyncFailedException("a sync failed: " + cause.getMessage());
    }

    @Override
    public void close() throws IOException {
      channel.close();
      if (mapped != null) {
        unmap();
      }
    }

    /** It waits for every other thread, and takes milliseconds for a large file. */
    private synchronized void unmap() {
      if (mapping != null) {
        Thread.startVirtualThread(mapping::close);
      }
      mapping = null;
      mapped = null;
    }
  }
}
