package org.nearwatch.engine;

import org.nearwatch.core.wire.Bytes;

/**
 * The part of a record that only a {@link Subscriptions#SPARED} one has. {@link Reaches} has the
 * rules by which it changes.
 *
 * <pre>
 *  0 k    1 shown    2 lost at    10 cap    18 widen    26 sure: key, position    42 used at
 * 50 for each slot of the {@link ResultSlots}, a byte: 1 + its {@link RankedMatch#shard}
 *    for each of the k places of the result, nearest first: a stamp
 * </pre>
 *
 * <p>A <em>stamp</em> is the position at which a match entered, with {@link #WAITED} or without. A
 * <em>bound</em> is a key and a position, and holds the entries that are strictly less.
 */
final class Spares {
  /** In a stamp: the match entered when a fill made it sure, or is one of the {@link Returns}. */
  static final long WAITED = ResultSlots.POSITION_LIMIT;

  /** Up to the stamps of the first eight matches or so. */
  static final int USUAL_BYTES = 128;

  private static final int K = 0;
  private static final int SHOWN = 1;
  private static final int LOST_AT = 2;
  private static final int CAP = 10;
  private static final int WIDEN = 18;
  private static final int SURE_KEY = 26;
  private static final int SURE_POSITION = 34;
  private static final int USED_AT = 42;
  private static final int SHARDS = 50;

  private Spares() {}

  static int bytes(int k, int places) {
    return SHARDS + places + Long.BYTES * k;
  }

  /** Starts the part for an empty list. */
  static void format(byte[] page, int at, int k, long cap) {
    int part = Subscriptions.termsEnd(page, at);
    page[part + K] = (byte) k;
    page[part + SHOWN] = 0;
    Bytes.setLong(page, part + CAP, cap);
    setLostAt(page, at, 0);
    setUsedAt(page, at, 0);
    setWiden(page, at, 0, 0, 0);
  }

  private static long get(byte[] page, int at, int field) {
    return Bytes.getLong(page, Subscriptions.termsEnd(page, at) + field);
  }

  static int k(byte[] page, int at) {
    return page[Subscriptions.termsEnd(page, at) + K];
  }

  /** How many of the nearest entries are the result: k, or all that are sure. */
  static int shown(byte[] page, int at) {
    return page[Subscriptions.termsEnd(page, at) + SHOWN];
  }

  static void setShown(byte[] page, int at, int shown) {
    page[Subscriptions.termsEnd(page, at) + SHOWN] = (byte) shown;
  }

  static long lostAt(byte[] page, int at) {
    return get(page, at, LOST_AT);
  }

  static void setLostAt(byte[] page, int at, long position) {
    Bytes.setLong(page, Subscriptions.termsEnd(page, at) + LOST_AT, position);
  }

  /** The position of the last keep or wake that named it, or 0. */
  static long usedAt(byte[] page, int at) {
    return get(page, at, USED_AT);
  }

  static void setUsedAt(byte[] page, int at, long position) {
    Bytes.setLong(page, Subscriptions.termsEnd(page, at) + USED_AT, position);
  }

  /** Whether it is asleep, or has an open widen and no part of its list is sure. */
  static boolean isBlank(byte[] page, int at) {
    return Subscriptions.isAsleep(page, at)
        || (widen(page, at) != 0 && sureKey(page, at) == 0 && surePosition(page, at) == 0);
  }

  /** The greatest key that it may ever take. */
  static long cap(byte[] page, int at) {
    return get(page, at, CAP);
  }

  /** The position of the open widen, or 0. */
  static long widen(byte[] page, int at) {
    return get(page, at, WIDEN);
  }

  /** With {@link #surePosition}, the reach as it was before the open widen. */
  static long sureKey(byte[] page, int at) {
    return get(page, at, SURE_KEY);
  }

  static long surePosition(byte[] page, int at) {
    return get(page, at, SURE_POSITION);
  }

  static void setWiden(byte[] page, int at, long widen, long sureKey, long surePosition) {
    int part = Subscriptions.termsEnd(page, at);
    Bytes.setLong(page, part + WIDEN, widen);
    Bytes.setLong(page, part + SURE_KEY, sureKey);
    Bytes.setLong(page, part + SURE_POSITION, surePosition);
  }

  /** Whether the list has every live match that is nearer than this entry of it. */
  static boolean isSure(byte[] page, int at, long key, long position) {
    long sure = sureKey(page, at);
    return widen(page, at) == 0 || key < sure || (key == sure && position < surePosition(page, at));
  }

  /** Whether the reach, sure or not, is all that it may have. */
  static boolean reachesCap(byte[] page, int at) {
    return isCap(page, at, Subscriptions.reachKey(page, at), Subscriptions.reachPosition(page, at));
  }

  /** Whether its result lacks matches that only a fill can give. */
  static boolean lacksMatches(byte[] page, int at) {
    return shown(page, at) < k(page, at)
        && !(reachesCap(page, at)
            && (widen(page, at) == 0
                || isCap(page, at, sureKey(page, at), surePosition(page, at))));
  }

  private static boolean isCap(byte[] page, int at, long key, long position) {
    return key == cap(page, at) && position == ResultSlots.ANY_POSITION;
  }

  /** The shard of the entry that has so many nearer ones, or {@link RankedMatch#NO_SHARD}. */
  static int shard(byte[] page, int at, int nearer) {
    return Byte.toUnsignedInt(page[shardAt(page, at, nearer)]) - 1;
  }

  static void setShard(byte[] page, int at, int nearer, int shard) {
    page[shardAt(page, at, nearer)] = (byte) (shard + 1);
  }

  private static int shardAt(byte[] page, int at, int nearer) {
    int slot = ResultSlots.slotOf(Subscriptions.mark(page, at, nearer));
    return Subscriptions.termsEnd(page, at) + SHARDS + slot;
  }

  static long stamp(byte[] page, int at, int nearer) {
    return Bytes.getLong(page, stampAt(page, at, nearer));
  }

  /** Puts a stamp in the result. The last falls out if there were k. */
  static void show(byte[] page, int at, int nearer, long stamp) {
    int part = Subscriptions.termsEnd(page, at);
    int shown = Math.min(page[part + K], page[part + SHOWN] + 1);
    int from = part + bytes(nearer, Subscriptions.places(page, at));
    System.arraycopy(page, from, page, from + Long.BYTES, Long.BYTES * (shown - 1 - nearer));
    Bytes.setLong(page, from, stamp);
    page[part + SHOWN] = (byte) shown;
  }

  /** Takes a stamp out of the result. */
  static void hide(byte[] page, int at, int nearer) {
    int shown = shown(page, at) - 1;
    int to = stampAt(page, at, nearer);
    System.arraycopy(page, to + Long.BYTES, page, to, Long.BYTES * (shown - nearer));
    setShown(page, at, shown);
  }

  private static int stampAt(byte[] page, int at, int nearer) {
    return Subscriptions.termsEnd(page, at) + bytes(nearer, Subscriptions.places(page, at));
  }
}
