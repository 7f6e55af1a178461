package org.nearwatch.engine;

import java.util.function.IntConsumer;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.Bytes;

/**
 * One block of bytes for each subscription, found by position. Its address is called a record.
 *
 * <pre>
 *  0 x, y, z: doubles    24 position    32 k    33 filled    34 flags    35 term count
 * 36 latitude, longitude: ints
 * 44 the k {@link Results}
 *    anchor: int    lane: u16    terms: ints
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

  static final int VECTOR_BYTES = 24;

  private static final int POSITION = VECTOR_BYTES;
  private static final int K = 32;
  private static final int FILLED = 33;
  private static final int FLAGS = 34;
  private static final int TERM_COUNT = 35;
  private static final int LAT = 36;
  private static final int LON = 40;
  static final int RESULTS = 44;
  static final int HEAD_BYTES = RESULTS + Results.MARK_BYTES;

  /**
   * All that it takes to place a post, and one line more, which often has the slot that it goes to.
   * That line gains 1 to 2%, whereas warming the whole record loses 4%.
   */
  static final int PLACING_BYTES = RESULTS + Records.MAX_K * Results.MARK_BYTES + 64;

  // From the end of the results.
  private static final int ANCHOR = 0;
  private static final int LANE = 4;
  private static final int TERMS = 6;

  final Arena arena = new Arena();
  final AddressTable byPosition;
  private int referenceLimit;

  Subscriptions(int expected) {
    byPosition = new AddressTable(expected);
  }

  /** The record, or {@link Arena#NONE}. */
  int find(long position) {
    int slot = slotOf(position);
    return slot == AddressTable.ABSENT ? Blocks.NONE : byPosition.address(slot);
  }

  /**
   * Adds a record with an empty result. The caller fills in its terms.
   *
   * @param vector holds the place's unit vector at {@code vectorAt}
   * @param spelledBytes the length of its keywords if it is {@link #SPELLED}, or else 0
   */
  int add(
      SubscriptionKey key, int k, double[] vector, int vectorAt, int termCount, int spelledBytes) {
    int record = allocate(key.position(), k, termCount, spelledBytes);
    byte[] page = arena.page(record);
    int at = Arena.at(record);
    for (int axis = 0; axis < 3; axis++) {
      Bytes.setLong(page, at + 8 * axis, Double.doubleToRawLongBits(vector[vectorAt + axis]));
    }
    Bytes.setLong(page, at + POSITION, key.position());
    page[at + K] = (byte) k;
    page[at + FILLED] = 0;
    page[at + FLAGS] = 0;
    page[at + TERM_COUNT] = (byte) termCount;
    Results.clear(page, at + RESULTS, k);
    int tail = resultsEnd(page, at);
    Bytes.setInt(page, at + LAT, key.latE7());
    Bytes.setInt(page, at + LON, key.lonE7());
    Bytes.setInt(page, tail + ANCHOR, key.anchor());
    Bytes.setU16(page, tail + LANE, key.lane());
    return record;
  }

  /**
   * Adds a copy of the record at {@code from[fromAt]}.
   *
   * @param flags those to keep, besides {@link #SPELLED}
   * @param keywords to spell out if it has none of its own; may be empty
   */
  int copy(byte[] from, int fromAt, int flags, byte[] keywords) {
    int k = k(from, fromAt);
    int termCount = termCount(from, fromAt);
    int own = keywordsLength(from, fromAt);
    int record = allocate(position(from, fromAt), k, termCount, own > 0 ? own : keywords.length);
    byte[] page = arena.page(record);
    int at = Arena.at(record);
    System.arraycopy(from, fromAt, page, at, bytes(k, termCount, own));
    page[at + FLAGS] = (byte) (page[at + FLAGS] & (flags | SPELLED));
    spell(page, at, keywords, 0, own > 0 ? 0 : keywords.length);
    return record;
  }

  private int allocate(long position, int k, int termCount, int spelledBytes) {
    int record = arena.allocate(Blocks.units(bytes(k, termCount, spelledBytes)));
    byPosition.add(hash(position), record);
    referenceLimit += 1 + k;
    return record;
  }

  /** Gives a record the keywords that it has room for. With none, it does nothing. */
  static void spell(byte[] page, int at, byte[] keywords, int from, int length) {
    if (length > 0) {
      set(page, at, SPELLED, true);
      Bytes.setU16(page, keywordsFrom(page, at) - 2, length);
      System.arraycopy(keywords, from, page, keywordsFrom(page, at), length);
    }
  }

  void remove(int record) {
    byte[] page = arena.page(record);
    int at = Arena.at(record);
    byPosition.remove(slotOf(position(page, at)));
    referenceLimit -= 1 + k(page, at);
    arena.free(
        record, Blocks.units(bytes(k(page, at), termCount(page, at), keywordsLength(page, at))));
  }

  /** The number of subscriptions and of the posts that their results would hold when full. */
  int referenceLimit() {
    return referenceLimit;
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

  private static int bytes(int k, int termCount, int spelledBytes) {
    int spelling = spelledBytes > 0 ? 2 + spelledBytes : 0;
    return RESULTS + k * Results.ENTRY_BYTES + TERMS + 4 * termCount + spelling;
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
        coordinate(page, at, 0), coordinate(page, at, 1), coordinate(page, at, 2), record);
  }

  static long position(byte[] page, int at) {
    return Bytes.getLong(page, at + POSITION);
  }

  static int k(byte[] page, int at) {
    return page[at + K];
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

  static void set(byte[] page, int at, int flag, boolean on) {
    page[at + FLAGS] = (byte) (on ? page[at + FLAGS] | flag : page[at + FLAGS] & ~flag);
  }

  /** The rank of the worst entry, which is infinite while one is vacant. */
  static double bound(byte[] page, int at) {
    return filled(page, at) < k(page, at)
        ? Double.POSITIVE_INFINITY
        : Results.rank(Results.key(page, at + RESULTS, k(page, at), worstMark(page, at)));
  }

  /** The same or a hair more, from the head alone. */
  static double roughBound(byte[] page, int at) {
    return Results.boundOf(worstMark(page, at));
  }

  /** The code of a ball round its circle. */
  static int code(byte[] page, int at) {
    return Results.codeOf(worstMark(page, at));
  }

  static int worstMark(byte[] page, int at) {
    return Results.mark(page, at + RESULTS, 0);
  }

  /** The position of the post that has so many nearer ones before it in the result. */
  static long post(byte[] page, int at, int nearer) {
    int k = k(page, at);
    return Results.position(
        page, at + RESULTS, k, Results.mark(page, at + RESULTS, k - 1 - nearer));
  }

  static int resultsEnd(byte[] page, int at) {
    return at + RESULTS + k(page, at) * Results.ENTRY_BYTES;
  }

  /** Copies the posts' positions, nearest first, and returns how many there are. */
  static int copyResult(byte[] page, int at, long[] out, int outAt) {
    int filled = filled(page, at);
    for (int i = 0; i < filled; i++) {
      out[outAt + i] = post(page, at, i);
    }
    return filled;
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

  static SubscriptionKey key(byte[] page, int at) {
    int tail = resultsEnd(page, at);
    return new SubscriptionKey(
        position(page, at),
        latE7(page, at),
        lonE7(page, at),
        Bytes.getInt(page, tail + ANCHOR),
        Bytes.getU16(page, tail + LANE));
  }

  static int termCount(byte[] page, int at) {
    return page[at + TERM_COUNT];
  }

  static int term(byte[] page, int at, int index) {
    return Bytes.getInt(page, resultsEnd(page, at) + TERMS + 4 * index);
  }

  static void setTerm(byte[] page, int at, int index, int term) {
    Bytes.setInt(page, resultsEnd(page, at) + TERMS + 4 * index, term);
  }

  static int keywordsFrom(byte[] page, int at) {
    return resultsEnd(page, at) + TERMS + 4 * termCount(page, at) + 2;
  }

  /** Zero unless the record is {@link #SPELLED}. */
  static int keywordsLength(byte[] page, int at) {
    return has(page, at, SPELLED) ? Bytes.getU16(page, keywordsFrom(page, at) - 2) : 0;
  }
}
