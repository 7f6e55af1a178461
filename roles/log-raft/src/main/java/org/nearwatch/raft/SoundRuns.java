package org.nearwatch.raft;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.log.LogPoint;

/**
 * Finds the sound entries of a Raft log's files, also those after damage, at which Ratis's reader
 * stops. In a file, an entry is its length as a varint, its bytes, and a CRC-32C of both.
 */
final class SoundRuns {
  /** The tags of an entry's first two fields. The index is left out if it is 0. */
  private static final int TERM_TAG = 0x08;

  private static final int INDEX_TAG = 0x10;

  /**
   * Entries that follow each other, perhaps through several files.
   *
   * @param offset where the first begins in {@code file}
   * @param afterDamage whether that file's header, or anything else before it, is damaged
   */
  record Run(Path file, int offset, boolean afterDamage, List<LogPoint> entries) {}

  private record Stored(LogPoint point, int end) {}

  private SoundRuns() {}

  /** Blocks, and throws if any file cannot be read. */
  static List<Run> of(List<Path> files) throws IOException {
    List<Run> runs = new ArrayList<>();
    byte[] header = header();
    for (Path file : files) {
      byte[] data = Files.readAllBytes(file);
      boolean skipped = !Arrays.equals(header, Arrays.copyOf(data, header.length));
      for (int at = header.length; at < data.length; ) {
        Stored stored = entryAt(data, at);
        if (stored == null) {
          skipped = true;
          at++;
          continue;
        }
        if (skipped
            || runs.isEmpty()
            || runs.getLast().entries().getLast().index() + 1 != stored.point().index()) {
          runs.add(new Run(file, at, skipped, new ArrayList<>()));
        }
        runs.getLast().entries().add(stored.point());
        skipped = false;
        at = stored.end();
      }
    }
    return runs;
  }

  /**
   * The entries with which a file begins, up to any damage. A read that fails is thrown, where
   * Ratis's reader would take it for the end.
   */
  static List<LogEntryProto> firstEntries(Path file, long firstIndex) throws IOException {
    byte[] data = Files.readAllBytes(file);
    byte[] header = header();
    List<LogEntryProto> entries = new ArrayList<>();
    boolean headed = Arrays.equals(header, Arrays.copyOf(data, header.length));
    for (int at = header.length; headed && at < data.length; ) {
      Stored stored = entryAt(data, at);
      if (stored == null || stored.point().index() != firstIndex + entries.size()) {
        break;
      }
      entries.add(parse(data, at, stored));
      at = stored.end();
    }
    return entries;
  }

  /** Every entry of a file that is sound, whatever lies between. */
  static List<LogEntryProto> allEntries(Path file) throws IOException {
    byte[] data = Files.readAllBytes(file);
    List<LogEntryProto> entries = new ArrayList<>();
    for (int at = header().length; at < data.length; ) {
      Stored stored = entryAt(data, at);
      if (stored != null) {
        entries.add(parse(data, at, stored));
      }
      at = stored == null ? at + 1 : stored.end();
    }
    return entries;
  }

  private static LogEntryProto parse(byte[] data, int at, Stored stored) throws IOException {
    return LogEntryProto.parseDelimitedFrom(new ByteArrayInputStream(data, at, stored.end() - at));
  }

  /** The bytes of a file that begins with the run. */
  static byte[] fileFrom(Run run) throws IOException {
    byte[] old = Files.readAllBytes(run.file());
    int length = old.length - run.offset();
    byte[] header = header();
    return ByteBuffer.allocate(header.length + length)
        .put(header)
        .put(old, run.offset(), length)
        .array();
  }

  private static byte[] header() {
    byte[] header = new byte[SegmentedRaftLogFormat.getHeaderLength()];
    SegmentedRaftLogFormat.getHeaderBytebuffer().get(header);
    return header;
  }

  private static @Nullable Stored entryAt(byte[] data, int at) {
    try {
      CodedInputStream in = CodedInputStream.newInstance(data, at, data.length - at);
      long size = in.readRawVarint64();
      long sumAt = at + in.getTotalBytesRead() + size;
      if (size <= 0
          || size > RatisSettings.MAX_ENTRY.getSize()
          || sumAt > data.length - Integer.BYTES
          || in.readRawByte() != TERM_TAG) {
        return null;
      }
      long term = in.readRawVarint64();
      long index = in.readRawByte() == INDEX_TAG ? in.readRawVarint64() : 0;
      int end = (int) sumAt;
      return Bytes.checksum(data, at, end - at) == ByteBuffer.wrap(data).getInt(end)
          ? new Stored(new LogPoint(term, index), end + Integer.BYTES)
          : null;
    } catch (IOException noEntry) {
      return null;
    }
  }
}
