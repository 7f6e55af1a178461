package org.nearwatch.store.index;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;

/** Writes the file of a {@link IndexSegment}: its docs in order, and then the rest. It blocks. */
final class SegmentWriter {
  private final BlockWriter out;
  private final int size;
  private final int[] offsets;
  private final long[] places;
  private final long[] positions;
  private final BoxTree boxes;
  private final Spots spots;
  private final BitSet subscribes = new BitSet();
  private final BitSet renewals = new BitSet();
  private final ColumnWriter columns;
  private final double[] vector = new double[3];
  private final PostDigests.@Nullable Writer digests;
  private final BitSet expiring = new BitSet();
  private long lastExpiry;
  private int docs;

  /** Gives a table's entries, with the docs' new numbers. */
  interface Tables {
    Sorted of(Key key) throws IOException;
  }

  SegmentWriter(BlockWriter out, int size, int formatLevel) {
    digests = formatLevel >= PostDigests.LEVEL ? new PostDigests.Writer(size) : null;
    columns = new ColumnWriter(size);
    this.out = out;
    this.size = size;
    offsets = new int[size];
    places = new long[size];
    positions = new long[size];
    boxes = new BoxTree(size);
    spots = new Spots(size);
  }

  /** Gives the doc's number. A post's digests are worked out unless they are given. */
  int add(long position, byte[] record, byte @Nullable [] known) throws IOException {
    RecordKind kind = Run.kindOf(record, 0);
    addRow(position, kind, Records.latE7(record, 0), Records.lonE7(record, 0));
    out.next().raw(record, 0, record.length);
    if (kind == RecordKind.POST) {
      AttributeCodes.forEach(record, columns.of(docs));
      if (digests != null && known != null) {
        digests.add(known);
      } else if (digests != null) {
        digests.addPost(record);
      }
    }
    return docs++;
  }

  /** The same for one that has no record. */
  int add(long position, SpoiltDoc hole, IndexDoubts doubts) throws IOException {
    IndexSegment old = hole.from();
    RecordKind kind = old.kind(hole.doc());
    addRow(position, kind, hole.latE7(), hole.lonE7());
    // By this much of each record, ReadableRecords can find the rows.
    out.next().u8(kind.code()).i32(hole.latE7()).i32(hole.lonE7());
    out.addBadBlock();
    if (kind == RecordKind.POST) {
      if (hole.latE7() == SpoiltDoc.NOWHERE) {
        boxes.add(docs, old.boxes, old.boxes.leafOf(hole.doc()), position);
        spots.addVague(docs, old.boxes.spots(old.boxes.leafOf(hole.doc())));
      }
      if (!hole.giveCodes(columns.of(docs))) {
        doubts.ofCodes().docs().add(docs);
      }
      if (!hole.giveDigests(Objects.requireNonNull(digests))) {
        doubts.ofDigests().docs().add(docs);
      }
    }
    return docs++;
  }

  private void addRow(long position, RecordKind kind, int latE7, int lonE7) {
    offsets[docs] = Math.toIntExact(out.length());
    places[docs] = (long) lonE7 << Integer.SIZE | Integer.toUnsignedLong(latE7);
    positions[docs] = position;
    if (kind == RecordKind.SUBSCRIBE) {
      subscribes.set(docs);
    } else if (kind == RecordKind.NOTE) {
      renewals.set(docs);
    } else if (latE7 != SpoiltDoc.NOWHERE) {
      Sphere.unitVector(latE7, lonE7, vector, 0);
      boxes.add(docs, vector, position);
      spots.add(docs, vector);
    }
  }

  void finish(long wallMillis, Tables tables, Sorted postings, IndexDoubts doubts)
      throws IOException {
    LongSummaryStatistics range = Arrays.stream(positions).summaryStatistics();
    int level = IndexSegment.level(!renewals.isEmpty(), digests != null);
    WireWriter footer = IndexSegment.FORMAT.at(level).write(new WireWriter()).i64(wallMillis);
    int rows = Math.toIntExact(out.length());
    footer.varint(size).varint(range.getMin()).varint(range.getMax()).varint(rows);
    for (int doc = 0; doc < size; doc++) {
      out.next().i32(offsets[doc]).i64(places[doc]).i64(positions[doc]);
    }
    out.next().i32(rows);
    if (digests != null) {
      // Else one bad block could take both a doc's row and its entry in the table of positions.
      out.endBlock();
    }
    IdFilter ids = new IdFilter(size - subscribes.cardinality());
    for (Key key : Key.ALL) {
      writeTable(key, tables.of(key), ids, footer);
    }
    long digestsStart = digests == null ? 0 : digests.finish(out);
    TermPostings.write(postings, level >= TermTree.LEVEL ? datedSpots(range) : null, out, footer);
    columns.finish(size, out, footer);
    boxes.write(footer);
    footer.longs(ids.cells(), ids.cells().length);
    long[] kinds = subscribes.toLongArray();
    footer.longs(kinds, kinds.length);
    if (level >= IndexSegment.RENEWALS_LEVEL) {
      kinds = renewals.toLongArray();
      footer.longs(kinds, kinds.length);
    }
    if (digests != null) {
      kinds = expiring.toLongArray();
      footer.varint(digestsStart).longs(kinds, kinds.length).i64(lastExpiry);
      Arrays.stream(spots.bounds).forEach(footer::i32);
    }
    if (doubts.areAny()) {
      doubts.write(footer);
    }
    out.next().raw(footer.array(), 0, footer.size()).i32(footer.size());
    out.finish();
  }

  private Spots datedSpots(LongSummaryStatistics range) {
    Objects.checkIndex(size, 1 << TermTree.DOC_BITS);
    for (int doc = 0; doc < size; doc++) {
      spots.setAge(doc, TermTree.age(positions[doc], range.getMin(), range.getMax()));
    }
    return spots;
  }

  private void writeTable(Key key, Sorted entries, IdFilter ids, WireWriter footer)
      throws IOException {
    KeyTable.Writer table = new KeyTable.Writer(out);
    while (entries.next()) {
      table.add(entries.key, entries.doc);
      if (key == Key.ID) {
        ids.add(entries.key);
      } else if (key == Key.EXPIRY) {
        expiring.set(entries.doc);
        lastExpiry = entries.key;
      }
    }
    table.finish(footer);
  }
}
