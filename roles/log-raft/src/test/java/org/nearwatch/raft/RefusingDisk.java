package org.nearwatch.raft;

import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/** A disk on which appends fail while {@code refuses} holds. */
record RefusingDisk(Disk disk, BooleanSupplier refuses, LongSupplier mostFreeBytes)
    implements Disk {
  @Override
  public DiskFile open(String name) throws IOException {
    return new RefusingFile(disk.open(name), refuses);
  }

  @Override
  public List<String> list() throws IOException {
    return disk.list();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
  }

  @Override
  public void link(String existing, String added) throws IOException {
    disk.link(existing, added);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public void syncNames() throws IOException {
    disk.syncNames();
  }

  @Override
  public long freeBytes() throws IOException {
    return Math.min(disk.freeBytes(), mostFreeBytes.getAsLong());
  }

  private record RefusingFile(DiskFile file, BooleanSupplier refuses) implements DiskFile {
    @Override
    public void append(byte[] data, int from, int length) throws IOException {
      if (refuses.getAsBoolean()) {
        throw new IOException("No space left on device");
      }
      file.append(data, from, length);
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void read(long offset, byte[] into, int from, int length) throws IOException {
      file.read(offset, into, from, length);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
