package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.ReadAhead;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.storage.Stored;

/**
 * A run in a file. It is opened on any thread, and then confined to the loop, but for a {@link
 * Walk}, which has cursors of its own.
 *
 * <pre>
 *   each doc:  its record
 *   each doc, a <em>row</em>:  offset of the record:4  lat:4  lon:4  position:8
 *   where the records end:4  [zeros to the end of the block]
 *   for each {@link Key}, a {@link KeyTable} of the docs that have one, by key and position
 *   [the {@link PostDigests}]
 *   the {@link TermPostings}
 *   the {@link CodeColumns}
 *   format  time  docs  first and last position  offset of rows  tables  words  columns  boxes  ids
 *       which docs are subscribes  [which are renewals  [digests  which expire  the last expiry
 *       the box round all posts  [{@link IndexDoubts}]]]
 *   the length of that last line:4
 * </pre>
 */
final class IndexSegment extends Run {
  /** A release that knows no renewals would let their posts expire early. */
  static final int RENEWALS_LEVEL = 2;

  /** Its version goes by what it has, since a store outlives a finalize that the log loses. */
  static final Format FORMAT =
      new Format("nearwatch-segment", 1).raisedAt(RENEWALS_LEVEL).raisedAt(PostDigests.LEVEL);

  static final int ROW_BYTES = 20;
  static final int PLACE = 4;
  static final int POSITION = 12;

  /** Damaged docs lie together, so one pass over a table serves so many. */
  private static final int DOCS_A_RESCUE = 4096;

  final SegmentFile file;

  /** The time of day at which it was begun. */
  final long writtenAtMillis;

  final BoxTree boxes;
  final CodeColumns columns;
  final TermPostings words;
  final IndexDoubts doubts;
  final Neighbourhoods neighbourhoods = new Neighbourhoods(this);

  /** From format level 3, the docs in the table of expiries, and its last key. */
  final BitSet expiring;

  final long lastExpiry;

  /** Set before any other thread has the segment. */
  Grafts grafts = Grafts.NONE;

  private final DiskFile handle;
  private final BlockInput in;

  private final int size;
  final long firstPosition;
  private final long lastPosition;
  final long rows;

  private final KeyTable[] tables = new KeyTable[Key.ALL.size()];
  private final IdFilter ids;
  private final boolean doubtsIds;
  private final BitSet subscribes;
  private final BitSet renewals;

  private final @Nullable PostDigests digests;

  private record Rescue(Key key, int firstDoc) {}

  /** The keys round damaged docs, as their tables have them. */
  private final Map<Rescue, long[]> rescued = new HashMap<>();

  /**
   * So many of the first entries in the table of expiries are known to be of removed or renewed
   * docs.
   */
  private int expiriesPassed;

  /** No later entry of that table has a smaller key. */
  private long nextExpiry = Long.MIN_VALUE;

  private IndexSegment(SegmentFile file, DiskFile handle) throws IOException {
    this.file = file;
    this.handle = handle;
    in = cursor();
    long end = file.length() - Integer.BYTES;
    int length = in.at(end).readInt();
    long lineFrom = ((end - length) >> SegmentFile.BLOCK_BITS) * SegmentFile.STRIDE;
    handle.load(lineFrom, file.diskBytes() - lineFrom);
    WireReader footer = new WireReader(in.at(end - length).readBytes(length));
    var _ = FORMAT.expectSince(FORMAT.oldest(), footer);
    writtenAtMillis = footer.i64();
    size = footer.varint();
    firstPosition = footer.varlong();
    lastPosition = footer.varlong();
    rows = footer.varlong();
    for (int key = 0; key < tables.length; key++) {
      tables[key] = KeyTable.read(footer);
    }
    TermPostings plain = TermPostings.read(size, footer);
    columns = new CodeColumns(size, footer);
    boxes = BoxTree.read(size, footer);
    ids = new IdFilter(footer.longs());
    subscribes = BitSet.valueOf(footer.longs());
    renewals = footer.hasMore() ? BitSet.valueOf(footer.longs()) : new BitSet();
    hasRenewals = !renewals.isEmpty();
    digests = footer.hasMore() ? new PostDigests(footer.varlong()) : null;
    expiring = footer.hasMore() ? BitSet.valueOf(footer.longs()) : new BitSet();
    lastExpiry = footer.hasMore() ? footer.i64() : 0;
    words = footer.hasMore() ? plain.asTrees(footer) : plain;
    doubts = footer.hasMore() ? IndexDoubts.read(footer) : new IndexDoubts();
    doubtsIds = !doubts.of(Key.ID).docs().isEmpty();
    states = States.allLive(size);
    handle.keepCached();
  }

  static int level(boolean hasRenewals, boolean hasDigests) {
    return hasDigests ? PostDigests.LEVEL : hasRenewals ? RENEWALS_LEVEL : FormatLevel.FIRST;
  }

  /** About what a {@link SegmentWriter} holds for all its docs, terms and attributes. */
  long heapToRewrite() {
    return 100L * size + 16L * words.terms().size() + columns.heapToRewrite();
  }

  boolean hasDigests() {
    return digests != null;
  }

  @Override
  byte @Nullable [] digests(int doc) throws IOException {
    int others = subscribes.get(0, doc).cardinality() + renewals.get(0, doc).cardinality();
    return digests == null ? null : digests.read(in, doc - others);
  }

  @Override
  boolean hasId(int doc, byte[] id, Consumer<IOException> onDamage) throws IOException {
    try {
      return super.hasId(doc, id, onDamage);
    } catch (IOException e) {
      onDamage.accept(e);
      byte[] known = digests(doc);
      if (known == null) {
        throw e;
      }
      return PostDigests.haveId(known, id);
    }
  }

  /** Zero unless it is sure to have no post with an id's hash. */
  long lacksOfId(long hash) {
    return doubtsIds ? 0 : ids.lacks(hash);
  }

  KeyTable table(Key key) {
    return tables[key.ordinal()];
  }

  @Override
  int[] unfiled(RecordKind kind, Key key, long least, long most) {
    Doubt doubt = doubts.of(key);
    return doubt.meets(least, most)
        ? doubt.docs().intStream().filter(doc -> states.isLive(doc) && kind(doc) == kind).toArray()
        : IntArrays.EMPTY_ARRAY;
  }

  @Override
  long earliestDoubtedExpiry() {
    Doubt doubt = doubts.of(Key.EXPIRY);
    return doubt.docs().intStream().anyMatch(states::mayExpire) ? doubt.least() : Key.NONE;
  }

  /** Whether it has borrowed a record of which its index has lost something. */
  boolean canSettleADoubt() {
    return doubts.docs().anyMatch(doc -> grafts.of(doc) != null);
  }

  /** Subscribes are visited in order, so one whose place is not known stops the visit. */
  private void requireAllSubscribes(Key key, long least, long most) throws IOException {
    RecordKind kind =
        key == Key.OWNER && least == Key.ALERTING ? RecordKind.NOTE : RecordKind.SUBSCRIBE;
    for (int doc : unfiled(kind, key, least, most)) {
      long own = key.of(position(doc), record(doc));
      if (own >= least && own <= most) {
        throw new DamageException(
            file.name(), 0, 0, new MalformedException("its index lacks a borrowed subscribe"));
      }
    }
  }

  @Override
  long key(Key key, int doc) {
    int first = doc - doc % DOCS_A_RESCUE;
    KeyTable table = tables[key.ordinal()];
    long[] keys =
        rescued.computeIfAbsent(
            new Rescue(key, first), _ -> table.keysOf(in, first, DOCS_A_RESCUE));
    return keys[doc - first];
  }

  /** It blocks. All its docs are live at first. */
  static IndexSegment open(Disk disk, SegmentFile file) throws IOException {
    DiskFile handle = disk.open(file.name());
    try {
      return new IndexSegment(file, handle);
    } catch (IOException e) {
      handle.close();
      throw e;
    }
  }

  /** The same, as a checkpoint has it. */
  static IndexSegment open(Disk disk, Image.Part part) throws IOException {
    IndexSegment segment = open(disk, part.file());
    segment.states = States.unpack(part.packedStates());
    segment.states.renewed.or(part.renewed());
    segment.grafts = part.grafts();
    return segment;
  }

  @Override
  void release() {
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

  int firstBlockOfIndex() {
    return (int) (table(Key.POSITION).start() >> SegmentFile.BLOCK_BITS);
  }

  /** The loop's cursor. */
  BlockInput in() {
    return in;
  }

  BlockInput cursor() {
    return BlockInput.atRandom(file, handle);
  }

  /** Moves a cursor to a doc's latitude, longitude and position. */
  BlockInput place(BlockInput cursor, int doc) {
    return row(cursor, doc, PLACE);
  }

  /** Asks for a doc's row, and for where its record ends. */
  void warmRow(BlockInput cursor, int doc, ReadAhead ahead) {
    cursor.warm(rows + (long) ROW_BYTES * doc, ROW_BYTES + Integer.BYTES, ahead);
  }

  /** Asks for so many bytes of a doc's record at most. */
  void warmRecord(int doc, int mostBytes, ReadAhead ahead) throws IOException {
    int offset = row(in, doc, 0).readInt();
    in.warm(offset, Math.min(mostBytes, row(in, doc + 1, 0).readInt() - offset), ahead);
  }

  private BlockInput row(BlockInput cursor, int doc, int offset) {
    return cursor.at(rows + (long) ROW_BYTES * doc + offset);
  }

  @Override
  long position(int doc) throws IOException {
    Stored graft = grafts.of(doc);
    if (graft != null) {
      return graft.position();
    }
    try {
      return row(in, doc, POSITION).readLong();
    } catch (DamageException e) {
      long position = key(Key.POSITION, doc);
      if (position == 0) {
        throw e;
      }
      return position;
    }
  }

  @Override
  byte[] record(int doc) throws IOException {
    return record(in, in, doc);
  }

  /** The two cursors may be one. */
  byte[] record(BlockInput forRows, BlockInput forRecords, int doc) throws IOException {
    Stored graft = grafts.of(doc);
    if (graft != null) {
      return graft.record();
    }
    int offset = row(forRows, doc, 0).readInt();
    int length = row(forRows, doc + 1, 0).readInt() - offset;
    return forRecords.at(offset).readBytes(length);
  }

  @Override
  RecordKind kind(int doc) {
    return subscribes.get(doc)
        ? RecordKind.SUBSCRIBE
        : renewals.get(doc) ? RecordKind.NOTE : RecordKind.POST;
  }

  @Override
  int find(long position) throws IOException {
    if (position < firstPosition || position > lastPosition) {
      return -1;
    }
    KeyTable table = tables[Key.POSITION.ordinal()];
    int entry = table.first(in, position);
    return table.key(in, entry) == position ? table.value(in, entry) : -1;
  }

  @Override
  void visit(Key key, long least, long after, long most, Visitor visitor) throws IOException {
    if (key == Key.ID ? least == Key.ALERTING : key != Key.EXPIRY) {
      requireAllSubscribes(key, least, most);
    }
    if ((key == Key.ID && !ids.mayHave(least)) || (key == Key.EXPIRY && most < nextExpiry)) {
      return;
    }
    KeyTable table = tables[key.ordinal()];
    while (key == Key.EXPIRY
        && expiriesPassed < table.size()
        && !states.mayExpire(table.value(in, expiriesPassed))) {
      expiriesPassed++;
    }
    if (key == Key.EXPIRY) {
      nextExpiry = expiriesPassed < table.size() ? table.key(in, expiriesPassed) : Key.NONE;
    }
    int low = Math.max(table.first(in, least), key == Key.EXPIRY ? expiriesPassed : 0);
    for (int high = after > 0 ? table.size() : low; low < high; ) {
      int middle = (low + high) >>> 1;
      if (table.key(in, middle) == least && position(table.value(in, middle)) <= after) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (; low < table.size(); low++) {
      long value = table.key(in, low);
      if (value > most || !visitor.visit(value, table.value(in, low))) {
        return;
      }
    }
  }

  @Override
  long lastPosition() {
    return lastPosition;
  }

  @Override
  Pass pass(Disk disk) throws IOException {
    DiskFile own = disk.open(file.name());
    return new Pass() {
      @Override
      public Docs docs() {
        BlockInput forRows = BlockInput.inBulk(file, own);
        BlockInput forRecords = BlockInput.inBulk(file, own);
        BlockInput forDigests = BlockInput.inBulk(file, own);
        PostDigests known = digests;
        return new Docs() {
          private int passed;
          private int posts;

          @Override
          boolean next() throws IOException {
            if (passed == size) {
              return false;
            }
            record = record(forRows, forRecords, passed);
            position = row(forRows, passed, POSITION).readLong();
            boolean hasDigests = known != null && kind(passed) == RecordKind.POST;
            digests = hasDigests ? Objects.requireNonNull(known).read(forDigests, posts++) : null;
            return take(placeOf(record, 0), passed++);
          }
        };
      }

      @Override
      public Sorted table(Key key) {
        return tables[key.ordinal()].entries(BlockInput.inBulk(file, own));
      }

      @Override
      public Sorted postings() {
        return words.all(BlockInput.inBulk(file, own), BlockInput.inBulk(file, own));
      }

      @Override
      public void close() throws IOException {
        own.close();
      }
    };
  }
}
