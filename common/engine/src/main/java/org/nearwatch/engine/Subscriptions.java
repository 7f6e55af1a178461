package org.nearwatch.engine;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Bytes;

/**
 * One block of bytes for each subscription, found by position. Its address is called a record.
 *
 * <pre>
 *  0 x, y, z: doubles    24 position    32 places    33 filled    34 flags    35 term count
 * 36 latitude, longitude: ints
 * 44 the {@link ResultSlots}, with k places and one for each spare
 *    anchor: int    lane: u16    terms: ints
 *    the {@link Spares}                                                only if SPARED
 *    what is {@link Picky}, a length as an int, the {@link Filters}    only if FILTERED
 *    the owner, after its length as a u16                              only if OWNED
 *    keywords, after their length as a u16                             only if SPELLED
 * </pre>
 *
 * <p>All that it takes to turn a post away, or to box its circle, lies in the {@link #HEAD_BYTES}.
 */
final class Subscriptions {
  /**
   * The record has its own keywords, as it must when one shares its term with another. Otherwise
   * each keyword is just the word or phrase that its term's list keeps.
   */
  static final int SPELLED = 1;

  static final int WATCHED = 2;

  /** It is waiting in the queue of changes. */
  static final int CHANGED = 4;

  /** Its posts can leave, so it has {@link Spares}. */
  static final int SPARED = 8;

  /** It {@link Spares#lacksMatches}. */
  static final int SHORT = 16;

  /** It has {@link Filters}. */
  static final int FILTERED = 32;

  /** Live posts from before it count too. */
  static final int EXISTING = 64;

  /** It has an owner, which each of its changes names. */
  static final int OWNED = 128;

  /** What a copy of a record always keeps. */
  private static final int LASTING = SPELLED | SPARED | SHORT | FILTERED | EXISTING | OWNED;

  static final int VECTOR_BYTES = 24;

  private static final int POSITION = VECTOR_BYTES;
  private static final int PLACES = 32;
  private static final int FILLED = 33;
  private static final int FLAGS = 34;
  private static final int TERM_COUNT = 35;
  private static final int LAT = 36;
  private static final int LON = 40;
  static final int RESULTS = 44;
  static final int HEAD_BYTES = RESULTS + ResultSlots.MARK_BYTES;

  /** The head and the marks of a list of the usual length. */
  static final int MARKED_BYTES = 128;

  /**
   * All that it takes to place a post, and one line more, which often has the slot that it goes to.
   * That line gains 1 to 2%, whereas warming the whole record loses 4%.
   */
  static final int PLACING_BYTES = RESULTS + Records.MAX_K * ResultSlots.MARK_BYTES + 64;

  // From the end of the results.
  private static final int ANCHOR = 0;
  private static final int LANE = 4;
  private static final int TERMS = 6;

  private static final int WARMED_AT_ONCE = 64;

  /** What comes before the filters. */
  private static final int FILTERS_HEAD = Picky.BYTES + Integer.BYTES;

  final Arena arena = new Arena();
  final AddressTable byPosition;

  final Versions versions = new Versions();

  private int referenceLimit;
  private int awakePlaces;
  private int spared;
  private int filtered;
  private int sleepers;

  /** Whether any record here has had a {@link Spares#usedAt}. */
  private boolean hasUsed;

  Subscriptions(int expected) {
    byPosition = new AddressTable(expected);
  }

  /** The record, or {@link Arena#NONE}. */
  int find(long position) {
    int slot = slotOf(position);
    return slot == AddressTable.ABSENT ? Blocks.NONE : byPosition.address(slot);
  }

  /** The position of a record's last revision, or else its own. */
  long version(byte[] page, int at) {
    return versions.of(position(page, at));
  }

  /** See {@link SubscriptionView#undatedBefore}. */
  long undatedBefore(byte[] page, int at) {
    return isAsleep(page, at)
        ? Long.MAX_VALUE
        : Math.max(version(page, at), has(page, at, SPARED) ? Spares.usedAt(page, at) : 0);
  }

  /** Whether its posts' positions do not say when it changed. */
  boolean isDated(byte[] page, int at) {
    return has(page, at, SPARED) || version(page, at) != position(page, at);
  }

  /** See {@link SubscriptionView#lostAt}. One with no k has been empty since its revision. */
  long lostAt(byte[] page, int at) {
    return has(page, at, SPARED)
        ? Spares.lostAt(page, at)
        : isDated(page, at) ? version(page, at) : 0;
  }

  /**
   * All that a subscription is, but for its words.
   *
   * @param key with its present pin
   * @param cap the greatest key that it takes
   * @param filters empty if it has none
   * @param owner likewise
   */
  record Shape(
      SubscriptionKey key,
      int k,
      int spares,
      boolean existing,
      long cap,
      byte[] filters,
      byte[] owner) {}

  /**
   * Adds a record with an empty result. The caller fills in its terms.
   *
   * @param vector holds the place's unit vector at {@code vectorAt}
   * @param spelledBytes the length of its keywords if it is {@link #SPELLED}, or else 0
   */
  int add(Shape shape, double[] vector, int vectorAt, int termCount, int spelledBytes) {
    SubscriptionKey key = shape.key;
    int places = shape.k + shape.spares;
    int flags =
        (shape.spares > 0 ? SPARED : 0)
            | (shape.filters.length > 0 ? FILTERED : 0)
            | (shape.owner.length > 0 ? OWNED : 0)
            | (shape.existing ? EXISTING : 0);
    int bytes =
        (RESULTS + places * ResultSlots.ENTRY_BYTES + TERMS + 4 * termCount)
            + (shape.spares > 0 ? Spares.bytes(shape.k, places) : 0)
            + (shape.filters.length > 0 ? FILTERS_HEAD + shape.filters.length : 0)
            + sectionBytes(shape.owner.length)
            + sectionBytes(spelledBytes);
    int record = arena.allocate(Blocks.units(bytes));
    byte[] page = arena.page(record);
    int at = Arena.at(record);
    for (int axis = 0; axis < 3; axis++) {
      Bytes.setLong(page, at + 8 * axis, Double.doubleToRawLongBits(vector[vectorAt + axis]));
    }
    Bytes.setLong(page, at + POSITION, key.position());
    page[at + PLACES] = (byte) places;
    page[at + FILLED] = 0;
    page[at + FLAGS] = (byte) flags;
    page[at + TERM_COUNT] = (byte) termCount;
    ResultSlots.clear(page, at + RESULTS, places);
    int tail = resultsEnd(page, at);
    Bytes.setInt(page, at + LAT, key.latE7());
    Bytes.setInt(page, at + LON, key.lonE7());
    Bytes.setInt(page, tail + ANCHOR, key.anchor());
    Bytes.setU16(page, tail + LANE, key.lane());
    if (shape.cap != ResultSlots.EVERYWHERE) {
      cut(page, at, 0, shape.cap, ResultSlots.ANY_POSITION);
    }
    if (shape.spares > 0) {
      Spares.format(page, at, shape.k, shape.cap);
    }
    if (shape.filters.length > 0) {
      Picky.format(page, at);
      Bytes.setInt(page, filtersFrom(page, at) - Integer.BYTES, shape.filters.length);
      System.arraycopy(shape.filters, 0, page, filtersFrom(page, at), shape.filters.length);
    }
    if (shape.owner.length > 0) {
      putSection(page, ownerFrom(page, at), shape.owner, 0, shape.owner.length);
    }
    return enrol(record);
  }

  /**
   * Adds a copy of the record at {@code from[fromAt]}.
   *
   * @param flags those of {@link #WATCHED} and {@link #CHANGED} to keep
   * @param keywords to spell out if it has none of its own; may be empty
   */
  int copy(byte[] from, int fromAt, int flags, byte[] keywords) {
    int bytes = bytes(from, fromAt);
    int added = has(from, fromAt, SPELLED) ? 0 : keywords.length;
    int record = arena.allocate(Blocks.units(bytes + sectionBytes(added)));
    byte[] page = arena.page(record);
    int at = Arena.at(record);
    System.arraycopy(from, fromAt, page, at, bytes);
    page[at + FLAGS] = (byte) (page[at + FLAGS] & (flags | LASTING));
    spell(page, at, keywords, 0, added);
    return enrol(record);
  }

  /** Gives a record the result and the watchers of one with as many places, and no spares. */
  static void takeResult(byte[] page, int at, byte[] old) {
    System.arraycopy(old, RESULTS, page, at + RESULTS, resultsEnd(old, 0) - RESULTS);
    setFilled(page, at, filled(old, 0));
    page[at + FLAGS] = (byte) (page[at + FLAGS] | (old[FLAGS] & (WATCHED | CHANGED)));
  }

  private int enrol(int record) {
    byPosition.add(hash(position(arena.page(record), Arena.at(record))), record);
    count(arena.page(record), Arena.at(record), 1);
    return record;
  }

  private void count(byte[] page, int at, int sign) {
    referenceLimit += sign * (1 + places(page, at));
    awakePlaces += isAsleep(page, at) ? 0 : sign * places(page, at);
    spared += has(page, at, SPARED) ? sign : 0;
    filtered += has(page, at, FILTERED) ? sign : 0;
    sleepers += isAsleep(page, at) ? sign : 0;
    hasUsed |= has(page, at, SPARED) && Spares.usedAt(page, at) != 0;
  }

  void setUsedAt(byte[] page, int at, long position) {
    Spares.setUsedAt(page, at, position);
    hasUsed |= position != 0;
  }

  int sleepers() {
    return sleepers;
  }

  /** Whether a release that knows neither revisions nor sleep could read a snapshot of them. */
  boolean suitFormerReleases() {
    return versions.isEmpty() && sleepers == 0 && !hasUsed;
  }

  /** See {@link Sleeps}. */
  static boolean isAsleep(byte[] page, int at) {
    return termCount(page, at) == 0 && has(page, at, SPARED);
  }

  /** That of a record with spares. */
  static Shape shape(byte[] page, int at) {
    int k = Spares.k(page, at);
    int filters = filtersFrom(page, at);
    return new Shape(
        placedKey(page, at),
        k,
        places(page, at) - k,
        has(page, at, EXISTING),
        Spares.cap(page, at),
        Arrays.copyOfRange(page, filters, filters + filtersLength(page, at)),
        owner(page, at));
  }

  private static int sectionBytes(int length) {
    return length > 0 ? 2 + length : 0;
  }

  private static void putSection(byte[] page, int to, byte[] data, int from, int length) {
    Bytes.setU16(page, to - 2, length);
    System.arraycopy(data, from, page, to, length);
  }

  /** Gives a record the keywords that it has room for. With none, it does nothing. */
  static void spell(byte[] page, int at, byte[] keywords, int from, int length) {
    if (length > 0) {
      set(page, at, SPELLED, true);
      putSection(page, keywordsFrom(page, at), keywords, from, length);
    }
  }

  void remove(int record) {
    byte[] page = arena.page(record);
    int at = Arena.at(record);
    byPosition.remove(slotOf(position(page, at)));
    count(page, at, -1);
    arena.free(record, Blocks.units(bytes(page, at)));
  }

  boolean hasSpared() {
    return spared > 0;
  }

  boolean hasFiltered() {
    return filtered > 0;
  }

  /** The number of subscriptions and of the posts that their lists would hold when full. */
  int referenceLimit() {
    return referenceLimit;
  }

  /** How many posts the lists of those that are not asleep would hold when full. */
  int awakePlaces() {
    return awakePlaces;
  }

  /** Visits every record, in an order that has nothing to do with their content. */
  void forEach(IntConsumer visitor) {
    forEach(0, byPosition.size(), visitor);
  }

  /** Visits every record in the order of their addresses, which the processor reads ahead. */
  void forEachInMemory(IntConsumer visitor) {
    for (long record : RadixSort.byBits(byPosition.addresses(), 0, arena.addressBits())) {
      visitor.accept((int) record);
    }
  }

  /**
   * The same, for a visitor that reads what lies past each list. The processor cannot guess where
   * that is, and the empty lists of sleepers are not read.
   */
  void forEachWithTail(IntConsumer visitor) {
    long[] all = RadixSort.byBits(byPosition.addresses(), 0, arena.addressBits());
    int[] some = new int[WARMED_AT_ONCE];
    for (int from = 0; from < all.length; from += some.length) {
      int count = Math.min(some.length, all.length - from);
      for (int i = 0; i < count; i++) {
        some[i] = (int) all[from + i];
      }
      arena.warm(some, count, HEAD_BYTES);
      for (int i = 0; i < count; i++) {
        some[i] = Arena.address(some[i], resultsEnd(arena.page(some[i]), Arena.at(some[i])));
      }
      arena.warm(some, count, Arena.WARM_BYTES);
      for (int i = 0; i < count; i++) {
        visitor.accept((int) all[from + i]);
      }
    }
  }

  /**
   * Visits {@code count} records in the order of {@link #forEach}, from a slot of {@link
   * #byPosition} onward.
   */
  void forEach(int firstSlot, int count, IntConsumer visitor) {
    byPosition.forEachWarmed(arena, Arena.WARM_BYTES, firstSlot, count, visitor);
  }

  /** A position's key in {@link #byPosition}. */
  static int hash(long position) {
    return (int) Terms.mix(position);
  }

  private int slotOf(long position) {
    int hash = hash(position);
    int slot = byPosition.find(hash);
    while (slot != AddressTable.ABSENT) {
      int record = byPosition.address(slot);
      if (position(arena.page(record), Arena.at(record)) == position) {
        break;
      }
      slot = byPosition.findNext(hash, slot);
    }
    return slot;
  }

  static int bytes(byte[] page, int at) {
    return keywordsFrom(page, at) - 2 + sectionBytes(keywordsLength(page, at)) - at;
  }

  /** A part of the unit vector: 0 for x, 1 for y, 2 for z. */
  static double part(byte[] page, int at, int axis) {
    return Double.longBitsToDouble(Bytes.getLong(page, at + 8 * axis));
  }

  /** The same, as one of the {@link Balls} has it. */
  static int coordinate(byte[] page, int at, int axis) {
    return Balls.coordinate(part(page, at, axis));
  }

  /** Its {@link Curve#key}. */
  static long curveKey(byte[] page, int record) {
    int at = Arena.at(record);
    return Curve.key(
        coordinate(page, at, 0),
        coordinate(page, at, 1),
        coordinate(page, at, 2),
        record,
        Picky.gate(page, at));
  }

  static long position(byte[] page, int at) {
    return Bytes.getLong(page, at + POSITION);
  }

  /** Only posts at later positions count for it. */
  static long after(byte[] page, int at) {
    return has(page, at, EXISTING) ? 0 : position(page, at);
  }

  static int places(byte[] page, int at) {
    return page[at + PLACES];
  }

  static int k(byte[] page, int at) {
    return has(page, at, SPARED) ? Spares.k(page, at) : places(page, at);
  }

  /** How many of the nearest entries are the result. */
  static int shown(byte[] page, int at) {
    return has(page, at, SPARED) ? Spares.shown(page, at) : filled(page, at);
  }

  /** The {@link Spares} stamp of an entry of the result. With no spares it is its position. */
  static long stamp(byte[] page, int at, int nearer) {
    return has(page, at, SPARED) ? Spares.stamp(page, at, nearer) : post(page, at, nearer);
  }

  static int shard(byte[] page, int at, int nearer) {
    return has(page, at, SPARED) ? Spares.shard(page, at, nearer) : RankedMatch.NO_SHARD;
  }

  static int filled(byte[] page, int at) {
    return page[at + FILLED];
  }

  static void setFilled(byte[] page, int at, int filled) {
    page[at + FILLED] = (byte) filled;
  }

  static boolean has(byte[] page, int at, int flag) {
    return (page[at + FLAGS] & flag) != 0;
  }

  /** Those of {@link #WATCHED} and {@link #CHANGED} that it has. */
  static int watchFlags(byte[] page, int at) {
    return page[at + FLAGS] & (WATCHED | CHANGED);
  }

  static void set(byte[] page, int at, int flag, boolean on) {
    page[at + FLAGS] = (byte) (on ? page[at + FLAGS] | flag : page[at + FLAGS] & ~flag);
  }

  /** With {@link #reachPosition}, the least entry that lies past the reach. */
  static long reachKey(byte[] page, int at) {
    int mark = worstMark(page, at);
    return ResultSlots.isBoundless(mark)
        ? ResultSlots.EVERYWHERE
        : ResultSlots.key(page, at + RESULTS, places(page, at), mark);
  }

  static long reachPosition(byte[] page, int at) {
    int mark = worstMark(page, at);
    int places = places(page, at);
    return ResultSlots.isBoundless(mark)
        ? ResultSlots.ANY_POSITION
        : ResultSlots.position(page, at + RESULTS, places, mark)
            + (filled(page, at) == places ? 1 : 0);
  }

  /** The rank of the reach or a hair more, from the head alone. */
  static double roughBound(byte[] page, int at) {
    return ResultSlots.boundOf(worstMark(page, at));
  }

  /** The code of a ball round its circle. */
  static int code(byte[] page, int at) {
    return ResultSlots.codeOf(worstMark(page, at));
  }

  static int worstMark(byte[] page, int at) {
    return ResultSlots.mark(page, at + RESULTS, 0);
  }

  /** The mark of the entry that has so many nearer ones. */
  static int mark(byte[] page, int at, int nearer) {
    return ResultSlots.mark(page, at + RESULTS, places(page, at) - 1 - nearer);
  }

  /** The position of that entry's post. */
  static long post(byte[] page, int at, int nearer) {
    return ResultSlots.position(page, at + RESULTS, places(page, at), mark(page, at, nearer));
  }

  static long keyOf(byte[] page, int at, int nearer) {
    return ResultSlots.key(page, at + RESULTS, places(page, at), mark(page, at, nearer));
  }

  /** Positive if a post is within the reach and would not be last in a full list, where it is 0. */
  static int compareWorst(byte[] page, int at, long key, long position) {
    return ResultSlots.compare(
        page, at + RESULTS, places(page, at), worstMark(page, at), key, position);
  }

  /** How many entries are less than this one. */
  static int nearer(byte[] page, int at, long key, long position) {
    int places = places(page, at);
    int filled = filled(page, at);
    int nearer = 0;
    while (nearer < filled
        && ResultSlots.compare(page, at + RESULTS, places, mark(page, at, nearer), key, position)
            < 0) {
      nearer++;
    }
    return nearer;
  }

  /**
   * Inserts a post that beats the worst entry, and returns what {@link ResultSlots#insert} does.
   */
  static int insert(byte[] page, int at, long key, long position) {
    int places = places(page, at);
    int nearer = ResultSlots.insert(page, at + RESULTS, places, key, position);
    if (nearer >= 0) {
      setFilled(page, at, Math.min(places, filled(page, at) + 1));
    }
    return nearer;
  }

  /** Whether it has spares, and may have a post with this key. It reads only head and marks. */
  static boolean mayLose(byte[] page, int at, long key, long post) {
    return has(page, at, SPARED)
        && post > after(page, at)
        && ResultSlots.mayHave(page, at + RESULTS, places(page, at), key);
  }

  /** Vacates an entry, and keeps the reach. */
  static void removeEntry(byte[] page, int at, int nearer) {
    long key = reachKey(page, at);
    long position = reachPosition(page, at);
    int places = places(page, at);
    ResultSlots.demote(page, at + RESULTS, places - 1 - nearer);
    ResultSlots.set(page, at + RESULTS, places, 0, key, position);
    setFilled(page, at, filled(page, at) - 1);
  }

  /** Keeps so many entries, and gives the vacant ones this bound as the reach. */
  static void cut(byte[] page, int at, int kept, long key, long position) {
    int places = places(page, at);
    for (int entry = 0; entry < places - kept; entry++) {
      ResultSlots.set(page, at + RESULTS, places, entry, key, position);
    }
    setFilled(page, at, kept);
  }

  static int resultsEnd(byte[] page, int at) {
    return at + RESULTS + places(page, at) * ResultSlots.ENTRY_BYTES;
  }

  /** Copies the positions of the result's posts, nearest first, and returns how many there are. */
  static int copyResult(byte[] page, int at, long[] out) {
    int shown = shown(page, at);
    for (int i = 0; i < shown; i++) {
      out[i] = post(page, at, i);
    }
    return shown;
  }

  /**
   * Writes its version and the positions of its posts that have no shard, and returns their end.
   */
  int copyReferences(byte[] page, int at, long[] out, int from) {
    int end = from;
    out[end++] = version(page, at);
    for (int i = 0; i < filled(page, at); i++) {
      if (shard(page, at, i) == RankedMatch.NO_SHARD) {
        out[end++] = post(page, at, i);
      }
    }
    return end;
  }

  static int latE7(byte[] page, int at) {
    return Bytes.getInt(page, at + LAT);
  }

  static int lonE7(byte[] page, int at) {
    return Bytes.getInt(page, at + LON);
  }

  /** The box round its circle. */
  static long box(byte[] page, int at) {
    return Box.ofCircle(latE7(page, at), lonE7(page, at), roughBound(page, at));
  }

  SubscriptionKey key(byte[] page, int at) {
    return versions.withFirstPin(placedKey(page, at));
  }

  /** Its key, but with its present pin. */
  static SubscriptionKey placedKey(byte[] page, int at) {
    int tail = resultsEnd(page, at);
    return new SubscriptionKey(
        position(page, at),
        latE7(page, at),
        lonE7(page, at),
        Bytes.getInt(page, tail + ANCHOR),
        Bytes.getU16(page, tail + LANE));
  }

  static int termCount(byte[] page, int at) {
    return Byte.toUnsignedInt(page[at + TERM_COUNT]);
  }

  static int term(byte[] page, int at, int index) {
    return Bytes.getInt(page, resultsEnd(page, at) + TERMS + 4 * index);
  }

  static void setTerm(byte[] page, int at, int index, int term) {
    Bytes.setInt(page, resultsEnd(page, at) + TERMS + 4 * index, term);
  }

  static int[] terms(byte[] page, int at) {
    int[] terms = new int[termCount(page, at)];
    Arrays.setAll(terms, i -> term(page, at, i));
    return terms;
  }

  /** How many of its terms the main index has: all, or none if it {@link Picky#isRare}. */
  static int listedCount(byte[] page, int at) {
    return Picky.isRare(page, at) ? 0 : termCount(page, at);
  }

  static int[] listedTerms(byte[] page, int at) {
    return Picky.isRare(page, at) ? new int[0] : terms(page, at);
  }

  /** The {@link TermMarks} of all its keywords. */
  static long termMarks(byte[] page, int at) {
    long marks = 0;
    for (int i = termCount(page, at) - 1; i >= 0; i--) {
      marks |= TermMarks.of(term(page, at, i));
    }
    return marks;
  }

  /** With those of its filters, and none twice. */
  static int[] allTerms(byte[] page, int at) {
    int[] more = Filters.terms(page, at);
    return more.length == 0
        ? terms(page, at)
        : IntStream.concat(Arrays.stream(terms(page, at)), Arrays.stream(more))
            .distinct()
            .toArray();
  }

  static int termsEnd(byte[] page, int at) {
    return resultsEnd(page, at) + TERMS + 4 * termCount(page, at);
  }

  static int sparesEnd(byte[] page, int at) {
    int spares = has(page, at, SPARED) ? Spares.bytes(Spares.k(page, at), places(page, at)) : 0;
    return termsEnd(page, at) + spares;
  }

  static int filtersFrom(byte[] page, int at) {
    return sparesEnd(page, at) + (has(page, at, FILTERED) ? FILTERS_HEAD : 0);
  }

  /** Zero unless the record is {@link #FILTERED}. */
  static int filtersLength(byte[] page, int at) {
    return has(page, at, FILTERED) ? Bytes.getInt(page, filtersFrom(page, at) - Integer.BYTES) : 0;
  }

  private static int ownerFrom(byte[] page, int at) {
    return filtersFrom(page, at) + filtersLength(page, at) + 2;
  }

  /** Empty unless the record is {@link #OWNED}. */
  static byte[] owner(byte[] page, int at) {
    if (!has(page, at, OWNED)) {
      return Filters.NONE;
    }
    int from = ownerFrom(page, at);
    return Arrays.copyOfRange(page, from, from + Bytes.getU16(page, from - 2));
  }

  static int keywordsFrom(byte[] page, int at) {
    int owner = ownerFrom(page, at);
    return owner + (has(page, at, OWNED) ? sectionBytes(Bytes.getU16(page, owner - 2)) : 0);
  }

  /** Zero unless the record is {@link #SPELLED}. */
  static int keywordsLength(byte[] page, int at) {
    return has(page, at, SPELLED) ? Bytes.getU16(page, keywordsFrom(page, at) - 2) : 0;
  }
}
