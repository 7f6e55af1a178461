package org.nearwatch.engine;

import java.util.function.IntConsumer;

/**
 * A hash table from 32-bit hashes to {@link Blocks} addresses, in which a key may repeat.
 *
 * <p>Key and address share one long, so a look-up costs a cache line or two, which a caller can
 * {@link #warm} ahead of time. The table grows and shrinks with its content. Slots are valid until
 * the next {@link #add} or {@link #remove}.
 */
final class AddressTable {
  static final int ABSENT = -1;

  /** Small, so that an idle engine is tiny. A search needs one slot to stay vacant. */
  private static final int MIN_SLOTS = 4;

  /** A search, above all for a key that is absent, often runs on into the next cache line. */
  private static final int WARMED_SLOTS = 7;

  private long[] slots;
  private int size;

  @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
  private double warmed;

  AddressTable(int expected) {
    slots = new long[Math.max(MIN_SLOTS, expected + expected / 2 + 1)];
  }

  int size() {
    return size;
  }

  int slots() {
    return slots.length;
  }

  /** Does for the keys' slots what {@link Blocks#warm} does for blocks. */
  void warm(int[] keys, int count) {
    double sum = 1;
    for (int i = 0; i < count; i++) {
      int home = home(keys[i]);
      sum += Double.longBitsToDouble(slots[home]);
      sum += Double.longBitsToDouble(slots[Math.min(home + WARMED_SLOTS, slots.length - 1)]);
    }
    warmed = sum;
  }

  /** The first slot with this key, or {@link #ABSENT}. */
  int find(int key) {
    return findFrom(key, home(key));
  }

  /** The next slot with this key after one that was found, or {@link #ABSENT}. */
  int findNext(int key, int slot) {
    return findFrom(key, after(slot));
  }

  /** The first address under this key, or {@link Blocks#NONE}. */
  int get(int key) {
    int slot = find(key);
    return slot == ABSENT ? Blocks.NONE : address(slot);
  }

  /** Writes the first address of each key that has one, and returns how many. */
  int getAll(int[] keys, int count, int[] addresses) {
    warm(keys, count);
    int found = 0;
    for (int i = 0; i < count; i++) {
      addresses[found] = get(keys[i]);
      found += addresses[found] == Blocks.NONE ? 0 : 1;
    }
    return found;
  }

  int key(int slot) {
    return (int) (slots[slot] >>> 32);
  }

  /** The slot's address, or {@link Blocks#NONE} if it is vacant. */
  int address(int slot) {
    return (int) slots[slot];
  }

  void setAddress(int slot, int address) {
    slots[slot] = entry(key(slot), address);
  }

  void add(int key, int address) {
    if (4L * ++size > 3L * slots.length) {
      resize();
    }
    place(entry(key, address));
  }

  void remove(int slot) {
    // Close the gap with each later entry of the cluster whose home is not between gap and entry.
    int gap = slot;
    for (int next = after(gap); slots[next] != 0; next = after(next)) {
      int home = home(key(next));
      if (gap < next ? (home <= gap || home > next) : (home <= gap && home > next)) {
        slots[gap] = slots[next];
        gap = next;
      }
    }
    slots[gap] = 0;
    if (5L * --size < slots.length && slots.length > MIN_SLOTS) {
      resize();
    }
  }

  /**
   * Visits {@code count} addresses from a slot onward, {@link Blocks#warm warming} their blocks.
   */
  void forEachWarmed(Blocks arena, int bytes, int firstSlot, int count, IntConsumer visitor) {
    int[] blocks = new int[Math.min(count, 64)];
    for (int slot = firstSlot, left = count; left > 0; left -= blocks.length) {
      int taken = 0;
      for (; taken < Math.min(left, blocks.length); slot = after(slot)) {
        blocks[taken] = address(slot);
        taken += blocks[taken] == Blocks.NONE ? 0 : 1;
      }
      arena.warm(blocks, taken, bytes);
      for (int i = 0; i < taken; i++) {
        visitor.accept(blocks[i]);
      }
    }
  }

  /** Gives the keys in [from, to), taken as unsigned. Homes rise with keys, so they are near. */
  void forEachKey(long from, long to, IntConsumer sink) {
    int slot = home((int) from);
    int homes = home((int) (to - 1)) - slot + 1;
    for (int i = 0; i < slots.length && (i < homes || slots[slot] != 0); i++) {
      long key = slots[slot] >>> 32;
      if (slots[slot] != 0 && key >= from && key < to) {
        sink.accept((int) key);
      }
      slot = after(slot);
    }
  }

  long bytes() {
    return 8L * slots.length;
  }

  /** All the addresses, in no order. */
  long[] addresses() {
    long[] addresses = new long[size];
    for (int slot = 0, taken = 0; taken < size; slot++) {
      addresses[taken] = address(slot);
      taken += slots[slot] == 0 ? 0 : 1;
    }
    return addresses;
  }

  private int findFrom(int key, int slot) {
    for (; slots[slot] != 0; slot = after(slot)) {
      if (key(slot) == key) {
        return slot;
      }
    }
    return ABSENT;
  }

  private void resize() {
    long[] old = slots;
    slots = new long[Math.max(MIN_SLOTS, 2 * size)];
    for (long entry : old) {
      if (entry != 0) {
        place(entry);
      }
    }
  }

  private void place(long entry) {
    int slot = home((int) (entry >>> 32));
    while (slots[slot] != 0) {
      slot = after(slot);
    }
    slots[slot] = entry;
  }

  private int home(int key) {
    return (int) ((Integer.toUnsignedLong(key) * slots.length) >>> 32);
  }

  private int after(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private static long entry(int key, int address) {
    return (long) key << 32 | address;
  }
}
