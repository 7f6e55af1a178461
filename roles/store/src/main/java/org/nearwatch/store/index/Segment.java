package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 *   the {@link Columns}
 *   format  time  docs  first and last position  offset of rows  keys' counts  columns  boxes  ids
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
  private final Columns columns;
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
    columns = new Columns(in, size, footer);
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
  long lastPosition() {
    return lastPosition;
  }

  @Override
  Probe search(Search search) throws IOException {
    Columns.Sieve sieve = search.wants(boxes, 1) ? columns.sieve(search.conditions()) : null;
    if (sieve != null && words != null) {
      return new Walk(search, words, sieve);
    }
    for (int doc = 0; sieve != null && doc < size; doc++) {
      if (sieve.mayPass(doc)) {
        offer(doc, search);
      }
    }
    return () -> true;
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
   * For each term, goes down the tree, nearer child first, and reads the term's docs under the
   * nodes that count.
   */
  private final class Walk implements Probe {
    private final Search search;
    private final WordReader reader;
    private final Columns.Sieve sieve;
    private final Int2ObjectOpenHashMap<WordReader.Cursor> cursors = new Int2ObjectOpenHashMap<>();
    private int @Nullable [] terms;
    private int term;

    /** Those that are left for this term, the next on top. */
    private final IntArrayList nodes = IntArrayList.of(1);

    /** Where the scan of the node on top was broken off, or 0. */
    private int resumeAt;

    Walk(Search search, WordReader reader, Columns.Sieve sieve) {
      this.search = search;
      this.reader = reader;
      this.sieve = sieve;
    }

    @Override
    public boolean advance() throws IOException {
      if (wasCutShort) {
        reader.startAfresh();
      }
      wasCutShort = true;
      int[] all = terms == null ? search.rarestTerms(reader::seek) : terms;
      terms = all;
      while (term < all.length && descend(all[term])) {
        term++;
        nodes.push(1);
      }
      wasCutShort = false;
      return term == all.length;
    }

    private boolean descend(int word) throws IOException {
      long scanSpan = Math.max(BoxTree.LEAF_DOCS, (long) DOCS_A_SCAN * size / reader.seek(word));
      boolean isEnough = search.mayMatch(other -> other == word);
      while (!nodes.isEmpty()) {
        int node = nodes.popInt();
        int span = boxes.span() / Integer.highestOneBit(node);
        int from = (node - Integer.highestOneBit(node)) * span;
        int first = Math.max(from, resumeAt);
        resumeAt = 0;
        if (!search.wants(boxes, node)) {
          continue;
        } else if (span > scanSpan) {
          int nearer =
              search.leastRank(boxes, 2 * node + 1) < search.leastRank(boxes, 2 * node) ? 1 : 0;
          nodes.push(2 * node + 1 - nearer);
          nodes.push(2 * node + nearer);
          continue;
        }
        if (!scan(cursor(word), isEnough, first, from + span)) {
          nodes.push(node);
          return false;
        }
      }
      return true;
    }

    private WordReader.Cursor cursor(int word) throws IOException {
      WordReader.Cursor cursor = cursors.get(word);
      if (cursor == null) {
        cursor = reader.new Cursor(word);
        cursors.put(word, cursor);
      }
      return cursor;
    }

    private boolean hasAllWords(int doc) throws IOException {
      return search.mayMatch(
          word -> {
            var _ = search.mayLookAtAnother();
            return cursor(word).from(doc) == doc;
          });
    }

    private boolean scan(WordReader.Cursor docs, boolean isEnough, int from, int to)
        throws IOException {
      for (int doc = docs.from(from); doc < to; doc = docs.from(doc + 1)) {
        if (!search.mayLookAtAnother()) {
          resumeAt = doc;
          return false;
        }
        if (sieve.mayPass(doc)
            && search.wants(boxes, boxes.leafOf(doc))
            && (isEnough || hasAllWords(doc))) {
          offer(doc, search);
        }
      }
      return true;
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
