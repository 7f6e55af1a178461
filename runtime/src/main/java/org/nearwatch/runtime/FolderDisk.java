package org.nearwatch.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/** A {@link Disk} in the {@code files} folder of a node's own, which it locks. */
final class FolderDisk implements Disk, Closeable {
  /** The JDK copies through a direct buffer as large as each call, and keeps it for the thread. */
  private static final int SLICE_BYTES = 1 << 20;

  private final Path folder;
  private final FileStore store;
  private final FileChannel lock;

  FolderDisk(Path nodeFolder) throws IOException {
    folder = Files.createDirectories(nodeFolder.toAbsolutePath().resolve("files"));
    store = Files.getFileStore(folder);
    lock = FileChannel.open(nodeFolder.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another node is running on " + nodeFolder);
    }
    syncFolder(nodeFolder);
    syncFolder(nodeFolder.resolve(".."));
  }

  @Override
  public List<String> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new ChannelFile(FileChannel.open(folder.resolve(name), CREATE, READ, WRITE));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void syncNames() throws IOException {
    syncFolder(folder);
  }

  private static void syncFolder(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  @Override
  public long freeBytes() throws IOException {
    return store.getUsableSpace();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static final class ChannelFile implements DiskFile {
    private final FileChannel channel;
    private volatile long size;

    ChannelFile(FileChannel channel) throws IOException {
      this.channel = channel;
      size = channel.size();
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void append(byte[] data, int from, int length) throws IOException {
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

    private static ByteBuffer slice(byte[] data, int from, int length) {
      return ByteBuffer.wrap(data, from, Math.min(length, SLICE_BYTES));
    }

    @Override
    public void truncate(long newSize) throws IOException {
      channel.truncate(newSize);
      size = channel.size();
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
