package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.storage.Stored;

/**
 * What can still be read of a segment that may be damaged anywhere. It needs only the records and
 * the rows, and has each position twice: in its row, and in the table that follows the rows. All
 * methods block.
 */
final class ReadableRecords implements Closeable {
  /** A record begins with its kind and its place. */
  private static final int LEAST_RECORD_BYTES = 1 + Long.BYTES;

  private final DiskFile handle;
  private final BlockInput in;
  private final States states;
  private final Grafts grafts;
  private long rows;
  private long tableStart;

  /** 0 if the rows were not found. */
  private int size;

  private long first = Long.MAX_VALUE;
  private long last;

  /** Whether those two are its bounds, as its last line gives them. */
  private boolean bounded;

  /** Whether the disk has refused a read while the rows were sought. */
  private boolean wasRefused;

  /** By doc, with 0 for one that is unknown. Null until they are needed. */
  private long @Nullable [] positions;

  ReadableRecords(Disk disk, Image.Part part, boolean corrects) throws IOException {
    states = States.unpack(part.packedStates());
    grafts = part.grafts();
    handle = disk.open(part.file().name());
    in =
        corrects
            ? BlockInput.correcting(part.file(), handle)
            : BlockInput.atRandom(part.file(), handle);
    try {
      IndexSegment segment = IndexSegment.open(disk, part.file());
      segment.close();
      rows = segment.rows;
      tableStart = segment.table(Key.POSITION).start();
      size = segment.size();
      first = segment.firstPosition;
      last = segment.lastPosition();
      bounded = true;
    } catch (IOException e) {
      wasRefused = !SpoiltDoc.isSpoilt(e);
      seekRows(part.file().length());
      var known = Arrays.stream(positions()).filter(each -> each > 0).summaryStatistics();
      first = known.getMin();
      last = Math.max(0, known.getMax());
    }
  }

  /** The least position that it is known to have, or the greatest long. */
  long first() {
    return first;
  }

  /** The greatest, or 0. */
  long last() {
    return last;
  }

  /** Whether it has no live doc outside those two. */
  boolean isBounded() {
    return bounded || namesAll();
  }

  /** Whether it can tell its records apart. */
  boolean hasRows() {
    return size > 0;
  }

  /** Whether it cannot, for bytes that are wrong, so that no later try will. */
  boolean hasLostItsRows() {
    return !hasRows() && !wasRefused;
  }

  private void noteFailure(IOException failure) {
    wasRefused |= failure instanceof DamageException && !SpoiltDoc.isSpoilt(failure);
  }

  /** Whether the position of every live doc is known. */
  boolean namesAll() {
    long[] all = positions();
    return size > 0
        && IntStream.range(0, size).noneMatch(doc -> states.isLive(doc) && all[doc] == 0);
  }

  /** The live docs whose positions are known and wanted, in the order of those. */
  int[] liveDocs(LongPredicate wanted) {
    long[] all = positions();
    int[] docs =
        IntStream.range(0, size)
            .filter(doc -> states.isLive(doc) && all[doc] > 0 && wanted.test(all[doc]))
            .toArray();
    IntArrays.quickSort(docs, (a, b) -> Long.compare(all[a], all[b]));
    return docs;
  }

  /** The wanted docs that have been removed, and are not gone. */
  int[] removedDocs(LongPredicate wanted) {
    long[] all = positions();
    return IntStream.range(0, size)
        .filter(doc -> !states.isLive(doc) && !states.isGone(doc) && wanted.test(all[doc]))
        .toArray();
  }

  /** The record is empty if it cannot be read. */
  Stored doc(int doc) {
    try {
      return read(doc);
    } catch (IOException _) {
      return new Stored(positions()[doc], new byte[0]);
    }
  }

  /** Whether the disk gives wrong bytes for a doc. A read that fails may yet succeed. */
  boolean isSpoilt(int doc) {
    try {
      var _ = read(doc);
      return false;
    } catch (IOException e) {
      return SpoiltDoc.isSpoilt(e);
    }
  }

  private Stored read(int doc) throws IOException {
    Stored graft = grafts.of(doc);
    if (graft != null) {
      return graft;
    }
    int offset = row(doc, 0).readInt();
    int length = row(doc + 1, 0).readInt() - offset;
    return new Stored(positions()[doc], in.at(offset).readBytes(length));
  }

  private long[] positions() {
    if (positions == null) {
      long[] all = new long[size];
      KeyTable table = table();
      forEachReadable(doc -> all[doc] = row(doc, IndexSegment.POSITION).readLong());
      if (Arrays.stream(all).anyMatch(each -> each == 0)) {
        forEachReadable(entry -> all[table.value(in, entry)] = table.key(in, entry));
      }
      if (size > 0) {
        grafts.byDoc().forEach((doc, graft) -> all[doc] = graft.position());
      }
      positions = all;
    }
    return positions;
  }

  private KeyTable table() {
    return new KeyTable(tableStart, size, new long[0]);
  }

  private interface Reading {
    void read(int number) throws IOException;
  }

  private void forEachReadable(Reading reading) {
    for (int number = 0; number < size; number++) {
      try {
        reading.read(number);
      } catch (IOException _) {
        // The others may be sound.
      }
    }
  }

  private BlockInput row(int doc, int offset) {
    return in.at(rows + (long) IndexSegment.ROW_BYTES * doc + offset);
  }

  /** The rows end with their own offset, and the states tell their number to within four. */
  private void seekRows(long length) {
    for (long end = length - Integer.BYTES; end > 0; end--) {
      try {
        rows = in.at(end).readInt();
        long bytes = end - rows;
        size = (int) (bytes / IndexSegment.ROW_BYTES);
        if (rows > 0
            && bytes % IndexSegment.ROW_BYTES == 0
            && Math.ceilDiv(size, 4) == states.packed().length
            && (rowsFitRecords(end + Integer.BYTES)
                || rowsFitRecords(
                    (end + Integer.BYTES + SegmentFile.BLOCK_BYTES - 1)
                        & -SegmentFile.BLOCK_BYTES))) {
          return;
        }
      } catch (IOException e) {
        noteFailure(e);
        // Unless only the number's last bytes were in the bad block, go on before that.
        end -=
            end % SegmentFile.BLOCK_BYTES <= SegmentFile.BLOCK_BYTES - Integer.BYTES
                ? end % SegmentFile.BLOCK_BYTES
                : 0;
      }
    }
    size = 0;
  }

  /**
   * Whether all that can be read agrees: each row with its record, and with the table. That follows
   * the rows at once, or from format level 3 in the next block.
   */
  private boolean rowsFitRecords(long guessedTableStart) {
    tableStart = guessedTableStart;
    KeyTable table = table();
    for (int entry = 0; entry < size; entry++) {
      try {
        int doc = table.value(in, entry);
        if (doc < 0
            || doc >= size
            || table.key(in, entry) != row(doc, IndexSegment.POSITION).readLong()) {
          return false;
        }
      } catch (IOException _) {
        // A small segment's table may lie all in the block that has its last line.
      }
    }
    boolean any = false;
    for (int doc = 0; doc < size; doc++) {
      try {
        int offset = row(doc, 0).readInt();
        int end = row(doc + 1, 0).readInt();
        if (offset < 0
            || (offset == 0) != (doc == 0)
            || (long) end - offset < LEAST_RECORD_BYTES
            || end > rows
            || row(doc, IndexSegment.PLACE).readLong() != in.at(offset + 1L).readLong()) {
          return false;
        }
        any = true;
      } catch (IOException e) {
        // The others decide.
        noteFailure(e);
      }
    }
    return any;
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
