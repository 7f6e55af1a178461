package org.nearwatch.store.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.PostingsEnum;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/**
 * A run in a file. It is opened on any thread, and then confined to the loop.
 *
 * <pre>
 *   each doc:  position:8  length:4  record
 *   each doc:  lat:4  lon:4  position:8  offset of the above:8
 *   for each {@link Key}, each doc that has one, by key and position:  key:8  doc:4
 *   the postings of a {@link WordWriter}, unless the docs are few
 *   format  time  docs  first and last position  offset of the rows  each key's count  boxes  ids
 *   the length of that last line:4
 * </pre>
 */
final class Segment extends Run {
  static final Format FORMAT = new Format("nearwatch-segment", 1);

  /** So few docs are read sooner than postings are made. */
  static final int FEW_DOCS = 32;

  private static final int ROW_BYTES = 24;
  private static final int KEY_BYTES = 12;

  /** A subtree that is expected to have so few of a term's docs is read through. */
  private static final int DOCS_A_SCAN = 8;

  final SegmentFile file;

  /** The time of day at which it was begun. */
  final long writtenAtMillis;

  private final DiskFile handle;
  private final BlockInput in;
  private final int size;
  private final long firstPosition;
  private final long lastPosition;
  private final long rows;

  /** Where each key's table begins, and the last ends. */
  private final long[] tables = new long[Key.ALL.size() + 1];

  private final BoxTree boxes;
  private final IdFilter ids;
  private final @Nullable WordReader words;

  /** So many of the first entries in the table of expiries are known to be of removed docs. */
  private long expiriesPassed;

  /** Whether the last search ended in an exception. */
  private boolean wasCutShort;

  private Segment(SegmentFile file, DiskFile handle, BlockCache cache) throws IOException {
    this.file = file;
    this.handle = handle;
    in = new BlockInput(file.name(), cache.over(file, handle), 0, file.length());
    long end = file.length() - Integer.BYTES;
    int length = in.at(end).readInt();
    WireReader footer = new WireReader(in.at(end - length).readBytes(length));
    FORMAT.expect(footer);
    writtenAtMillis = footer.i64();
    size = footer.varint();
    firstPosition = footer.varlong();
    lastPosition = footer.varlong();
    rows = footer.varlong();
    tables[0] = rows + (long) ROW_BYTES * size;
    for (int key = 0; key < Key.ALL.size(); key++) {
      tables[key + 1] = tables[key] + (long) KEY_BYTES * footer.varint();
    }
    boxes = BoxTree.read(size, footer);
    ids = new IdFilter(footer.longs());
    words = size <= FEW_DOCS ? null : new WordReader(in.at(tables[Key.ALL.size()]), size);
    states = new byte[size];
  }

  /** It blocks. All its docs are live at first. */
  static Segment open(Disk disk, SegmentFile file, BlockCache cache) throws IOException {
    DiskFile handle = disk.open(file.name());
    try {
      return new Segment(file, handle, cache);
    } catch (IOException e) {
      handle.close();
      throw e;
    }
  }

  void close() {
    try {
      handle.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  int size() {
    return size;
  }

  private BlockInput row(int doc, int offset) {
    return in.at(rows + (long) ROW_BYTES * doc + offset);
  }

  @Override
  long position(int doc) throws IOException {
    return row(doc, 8).readLong();
  }

  @Override
  byte[] record(int doc) throws IOException {
    return in.readBytes(in.at(row(doc, 16).readLong() + Long.BYTES).readInt());
  }

  @Override
  int find(long position) throws IOException {
    int[] found = {-1};
    if (position >= firstPosition && position <= lastPosition) {
      visit(
          Key.POSITION,
          position,
          0,
          position,
          (_, doc) -> {
            found[0] = doc;
            return false;
          });
    }
    return found[0];
  }

  @Override
  void visit(Key key, long least, long after, long most, Visitor visitor) throws IOException {
    if (key == Key.ID && !ids.mayHave(least)) {
      return;
    }
    long table = tables[key.ordinal()];
    long count = (tables[key.ordinal() + 1] - table) / KEY_BYTES;
    while (key == Key.EXPIRY
        && expiriesPassed < count
        && states[in.at(table + KEY_BYTES * expiriesPassed + Long.BYTES).readInt()] != LIVE) {
      expiriesPassed++;
    }
    long low = key == Key.EXPIRY ? expiriesPassed : 0;
    for (long high = count; low < high; ) {
      long middle = (low + high) >>> 1;
      long value = in.at(table + KEY_BYTES * middle).readLong();
      if (value < least || (value == least && after > 0 && position(in.readInt()) <= after)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < count; low++) {
      long value = in.at(table + KEY_BYTES * low).readLong();
      if (value > most || !visitor.visit(value, in.readInt())) {
        return;
      }
    }
  }

  @Override
  void search(Search search) throws IOException {
    if (!search.wants(boxes, 1)) {
      return;
    }
    if (words == null) {
      for (int doc = 0; doc < size; doc++) {
        offer(doc, search);
      }
      return;
    }
    if (wasCutShort) {
      words.startAfresh();
    }
    wasCutShort = true;
    for (int term : search.rarestTerms(words::seek)) {
      new Walk(search, words, term).descend(1, 0, boxes.span());
    }
    wasCutShort = false;
  }

  private void offer(int doc, Search search) throws IOException {
    if (states[doc] == LIVE) {
      int latE7 = row(doc, 0).readInt();
      int lonE7 = in.readInt();
      long position = in.readLong();
      if (position > search.after()) {
        search.offer(search.rank(latE7, lonE7), position, this, doc);
      }
    }
  }

  /**
   * Goes down the tree, nearer child first, and reads one term's docs under the nodes that count.
   */
  private final class Walk {
    private final Search search;
    private final WordReader reader;
    private final long scanSpan;
    private PostingsEnum docs;

    /** The list has been read up to here, and cannot go back. */
    private int reached;

    Walk(Search search, WordReader reader, int term) throws IOException {
      this.search = search;
      this.reader = reader;
      scanSpan = Math.max(BoxTree.LEAF_DOCS, (long) DOCS_A_SCAN * size / reader.seek(term));
      docs = reader.postings();
    }

    void descend(int node, int from, int span) throws IOException {
      if (!search.wants(boxes, node)) {
        return;
      }
      if (span <= scanSpan) {
        scan(from, from + span);
        return;
      }
      int half = span / 2;
      int nearer =
          search.leastRank(boxes, 2 * node + 1) < search.leastRank(boxes, 2 * node) ? 1 : 0;
      descend(2 * node + nearer, from + nearer * half, half);
      descend(2 * node + 1 - nearer, from + (1 - nearer) * half, half);
    }

    private void scan(int from, int to) throws IOException {
      docs = from < reached ? reader.postings() : docs;
      reached = to;
      for (int doc = docs.docID() < from ? docs.advance(from) : docs.docID();
          doc < to;
          doc = docs.nextDoc()) {
        if (search.wants(boxes, boxes.leafOf(doc))) {
          offer(doc, search);
        }
      }
    }
  }

  @Override
  Pass pass(Disk disk) throws IOException {
    DiskFile own = disk.open(file.name());
    BlockInput docs = BlockInput.inBulk(file, own);
    return new Pass() {
      private int doc;

      @Override
      public @Nullable Entry next() throws IOException {
        return doc == size
            ? null
            : new Entry(docs.readLong(), doc++, docs.readBytes(docs.readInt()));
      }

      @Override
      public void close() throws IOException {
        own.close();
      }
    };
  }
}
