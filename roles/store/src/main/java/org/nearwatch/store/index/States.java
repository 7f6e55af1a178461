package org.nearwatch.store.index;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** Two bits for each of a run's docs: live, removed, removed before the last ageing, or gone. */
final class States {
  static final int REMOVED = 1;

  /** It was removed before the last ageing. */
  static final int AGED = 2;

  /** It was removed before the last ageing but one, and the next rewrite leaves it out. */
  private static final int GONE = 3;

  private static final int LOW_BITS = 0x55;

  private byte[] packed;
  private int gone;

  /**
   * Posts and subscribes whose entries in the table of expiries are known to be void. It only
   * spares looking for their {@link Renewals}, so it may lack any.
   */
  final BitSet renewed = new BitSet();

  /** Docs that age no further than {@link #AGED}. See {@link FormerSearches}. */
  final BitSet held = new BitSet();

  /** Subscribes that have been revised, and are no stubs yet. See {@link FirstSearches}. */
  final BitSet outdated = new BitSet();

  private States(byte[] packed, int gone) {
    this.packed = packed;
    this.gone = gone;
  }

  static States allLive(int docs) {
    return new States(new byte[Math.ceilDiv(docs, 4)], 0);
  }

  static States unpack(byte[] packed) {
    return new States(packed.clone(), count(packed, GONE));
  }

  /** The array is its own. */
  byte[] packed() {
    return packed;
  }

  States copy() {
    States copy = new States(packed.clone(), gone);
    copy.renewed.or(renewed);
    copy.held.or(held);
    copy.outdated.or(outdated);
    return copy;
  }

  /** For another thread, which may or may not see later changes. */
  States shared() {
    return new States(packed, gone);
  }

  void makeRoomFor(int doc) {
    if (doc / 4 == packed.length) {
      packed = Arrays.copyOf(packed, 2 * packed.length + 1);
    }
  }

  boolean isLive(int doc) {
    return of(doc) == 0;
  }

  boolean mayExpire(int doc) {
    return isLive(doc) && !renewed.get(doc);
  }

  boolean isGone(int doc) {
    return of(doc) == GONE;
  }

  int gone() {
    return gone;
  }

  /** How many docs are in a state of removal, and are not held. */
  int count(int state) {
    return count(packed, state) - (int) held.stream().filter(doc -> of(doc) == state).count();
  }

  void remove(int doc) {
    set(doc, REMOVED);
  }

  void outdate(int subscribe) {
    renewed.set(subscribe);
    outdated.set(subscribe);
  }

  /** The outdated docs that no reader of alerts needs, and that a rewrite would make stubs of. */
  BitSet dueStubs(int formatLevel) {
    BitSet due = new BitSet();
    if (formatLevel >= FirstSearches.LEVEL) {
      due.or(outdated);
      due.andNot(held);
    }
    return due;
  }

  /** Whether a rewrite would erase anything. */
  boolean keepsErasable(int formatLevel) {
    return gone > 0 || !dueStubs(formatLevel).isEmpty();
  }

  void take(int doc, States other, int otherDoc) {
    set(doc, other.of(otherDoc));
    held.set(doc, other.held.get(otherDoc));
    outdated.set(doc, other.outdated.get(otherDoc));
  }

  /** Brings every removed doc one state nearer to its end. */
  void age() {
    for (int at = 0; at < packed.length; at++) {
      packed[at] += (byte) ((packed[at] ^ (packed[at] >> 1)) & LOW_BITS);
    }
    held.stream().filter(this::isGone).forEach(doc -> set(doc, AGED));
    gone = count(packed, GONE);
  }

  /** Gives the docs whose states have changed since a copy was made. */
  void forEachChange(States copy, IntConsumer docs) {
    forEachDifference(held, copy.held, docs);
    forEachDifference(outdated, copy.outdated, docs);
    for (int at = 0; at < copy.packed.length; at++) {
      int changed = packed[at] ^ copy.packed[at];
      for (int bits = (changed | (changed >> 1)) & LOW_BITS; bits != 0; bits &= bits - 1) {
        docs.accept(4 * at + Integer.numberOfTrailingZeros(bits) / 2);
      }
    }
  }

  private static void forEachDifference(BitSet one, BitSet other, IntConsumer docs) {
    BitSet differing = (BitSet) one.clone();
    differing.xor(other);
    differing.stream().forEach(docs);
  }

  private int of(int doc) {
    return (packed[doc >> 2] >> (2 * (doc & 3))) & 3;
  }

  private void set(int doc, int state) {
    packed[doc >> 2] ^= (byte) ((of(doc) ^ state) << (2 * (doc & 3)));
    gone += state == GONE ? 1 : 0;
  }

  private static int count(byte[] packed, int state) {
    int count = 0;
    for (byte four : packed) {
      int differs = four ^ (state * LOW_BITS);
      count += Integer.bitCount(~(differs | (differs >> 1)) & LOW_BITS);
    }
    return count;
  }
}
