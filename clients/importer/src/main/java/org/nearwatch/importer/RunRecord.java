package org.nearwatch.importer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.nearwatch.core.wire.Format;
import org.nearwatch.runtime.OwnerOnly;

/**
 * The file that lists the rows that a run may have stored. It holds a version, and then for each
 * row a hash of its content and its line. One thread adds, and another may sync.
 */
final class RunRecord implements Closeable {
  private static final Format FORMAT = new Format("import run", 1);
  private static final String PREFIX = "nearwatch-run-";
  private static final int ROW_BYTES = 2 * Long.BYTES;
  private static final Duration KEPT = Duration.ofDays(30);

  /** Of the rows that the file had when it was opened. */
  final LongList contents = new LongArrayList();

  final LongList lines = new LongArrayList();

  private final Path file;
  private final FileChannel channel;
  private final DataOutputStream out;
  private volatile int rows;
  private int synced;

  private RunRecord(Path file, FileChannel channel) throws IOException {
    this.file = file;
    this.channel = channel;
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another command is using " + file + "; wait until it has ended");
      }
      read();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  static Path fileOf(Path folder, UUID run) {
    return folder.resolve(PREFIX + run);
  }

  static RunRecord open(Path file) throws IOException {
    return new RunRecord(file, FileChannel.open(file, READ, WRITE));
  }

  static RunRecord create(Path file) throws IOException {
    Path folder = folderOf(file);
    try {
      if (!Files.isDirectory(folder)) {
        Files.createDirectories(folder);
      }
      deleteOld(folder);
      return new RunRecord(
          file, FileChannel.open(file, Set.of(CREATE_NEW, READ, WRITE), OwnerOnly.FILE));
    } catch (IOException e) {
      throw unwritable(file, e);
    }
  }

  /** Other users' records cannot be deleted, which does no harm. */
  private static void deleteOld(Path folder) {
    long oldest = System.currentTimeMillis() - KEPT.toMillis();
    File[] records = folder.toFile().listFiles((_, name) -> name.startsWith(PREFIX));
    for (File record : records == null ? new File[0] : records) {
      if (record.lastModified() < oldest) {
        var _ = record.delete();
      }
    }
  }

  /** What a crash has cut short was never synced, so no row was sent for it. */
  private void read() throws IOException {
    if (channel.size() < Integer.BYTES) {
      out.writeInt(FORMAT.version());
      return;
    }
    var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
    int version = in.readInt();
    if (version != FORMAT.version()) {
      throw FORMAT.refusal(version);
    }
    rows = Math.toIntExact((channel.size() - Integer.BYTES) / ROW_BYTES);
    for (int row = rows; row > 0; row--) {
      contents.add(in.readLong());
      lines.add(in.readLong());
    }
    channel.position(Integer.BYTES + (long) rows * ROW_BYTES);
  }

  int rows() {
    return rows;
  }

  /** Returns the row's index. */
  int add(long content, long line) throws IOException {
    int index = rows;
    try {
      out.writeLong(content);
      out.writeLong(line);
    } catch (IOException e) {
      throw unwritable(file, e);
    }
    rows = index + 1;
    return index;
  }

  /** Returns once the row with this index is on disk. One sync serves all rows added so far. */
  void sync(int index) throws IOException {
    if (index >= synced) {
      int added = rows;
      try {
        out.flush();
        channel.force(false);
      } catch (IOException e) {
        throw unwritable(file, e);
      }
      synced = added;
    }
  }

  /** The removal is on disk when this returns, so that no crash brings back half a record. */
  void delete() throws IOException {
    if (Files.deleteIfExists(file)) {
      try (FileChannel folder = FileChannel.open(folderOf(file))) {
        folder.force(true);
      }
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static Path folderOf(Path file) {
    return requireNonNull(file.toAbsolutePath().getParent());
  }

  private static IOException unwritable(Path file, IOException cause) {
    return new IOException(
        ("cannot write %s, which makes the run safe to resume (%s); name another folder with --runs"
                + " or NEARWATCH_RUNS")
            .formatted(file, cause));
  }
}
