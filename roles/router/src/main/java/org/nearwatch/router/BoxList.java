package org.nearwatch.router;

import static jdk.incubator.vector.VectorOperators.ULE;

import java.util.Arrays;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.engine.VectorUnit;

/**
 * The boxes for a term that few slots have, in no order, held in one bare {@code short[]}.
 *
 * <pre>
 *   size | south x capacity | height x capacity | west ... | width ... | slot ...
 * </pre>
 *
 * <p>A list of {@link #BLOCK} places or more has a whole number of blocks and is scanned by
 * vectors. Its spare places hold {@link Box#EMPTY}, so the scan needs no tail. Shorter lists are
 * scanned one box at a time. A method that returns a list may have moved it.
 */
final class BoxList {

  /** A whole number of vectors of shorts at every width, so the scan needs no tail. */
  private static final int BLOCK = 32;

  private static final int COLUMNS = 5;
  private static final int SHORTS_IN_A_LINE = 32;

  /** Touching more of one list would push the other lists out of the cache. */
  private static final int TOUCHED_SHORTS = 40 * SHORTS_IN_A_LINE;

  static final VectorSpecies<Short> SPECIES =
      ShortVector.SPECIES_PREFERRED.length() <= BLOCK
          ? ShortVector.SPECIES_PREFERRED
          : ShortVector.SPECIES_512;

  /** The list of no boxes. It has no places, so it is never written to. */
  static final short[] NONE = new short[1];

  private BoxList() {}

  static int size(short[] list) {
    return list[0] & 0xffff;
  }

  /** Loads each cache line of a list's start. The processor finds the rest of a long one itself. */
  static int touch(short[] list) {
    int sum = 0;
    for (int at = Math.min(list.length - 1, TOUCHED_SHORTS); at > 0; at -= SHORTS_IN_A_LINE) {
      sum += list[at];
    }
    return sum;
  }

  /** Loads the cache lines that {@link #find} reads. */
  static int touchSlots(short[] list) {
    int sum = 0;
    for (int at = 4 * capacity(list), end = at + size(list); at < end; at += SHORTS_IN_A_LINE) {
      sum += list[at];
    }
    return sum + list[4 * capacity(list) + size(list)];
  }

  static int slot(short[] list, int place) {
    return list[1 + 4 * capacity(list) + place] & 0xffff;
  }

  private static int capacity(short[] list) {
    return list.length / COLUMNS;
  }

  /**
   * Writes the slots whose boxes contain the cell to {@code hits} from {@code at}, and returns
   * their number.
   *
   * <p>Most lists come from main memory, and a mispredicted branch stops the loads behind it. So
   * the boxes are compared with no branch, and the slots are looked up in a loop of their own.
   *
   * @param masks scratch, with room for a mask for each vector of the list
   */
  static int scan(short[] list, int row, int column, int[] masks, int[] hits, int at) {
    int size = size(list);
    int capacity = capacity(list);
    int found = at;
    if (capacity < BLOCK || !VectorUnit.USABLE) {
      for (int place = 0; place < size; place++) {
        if (Box.containsCell(box(list, place), row, column)) {
          hits[found++] = place;
        }
      }
    } else {
      int vectors = compare(list, row, column, masks);
      for (int vector = 0; vector < vectors; vector++) {
        for (int inside = masks[vector]; inside != 0; inside &= inside - 1) {
          hits[found++] = vector * SPECIES.length() + Integer.numberOfTrailingZeros(inside);
        }
      }
    }
    int end = at;
    for (int i = at; i < found; i++) {
      int place = hits[i];
      hits[end] = list[1 + 4 * capacity + place] & 0xffff;
      end += Disc.cutsOff(box(list, place), row, column) ? 0 : 1;
    }
    return end - at;
  }

  private static int compare(short[] list, int row, int column, int[] masks) {
    int size = size(list);
    int capacity = capacity(list);
    ShortVector rows = ShortVector.broadcast(SPECIES, (short) row);
    ShortVector columns = ShortVector.broadcast(SPECIES, (short) column);
    int vectors = 0;
    for (int place = 0; place < size; place += SPECIES.length()) {
      ShortVector south = ShortVector.fromArray(SPECIES, list, 1 + place);
      ShortVector height = ShortVector.fromArray(SPECIES, list, 1 + capacity + place);
      ShortVector west = ShortVector.fromArray(SPECIES, list, 1 + 2 * capacity + place);
      ShortVector width = ShortVector.fromArray(SPECIES, list, 1 + 3 * capacity + place);
      VectorMask<Short> inRows = rows.sub(south).compare(ULE, height);
      masks[vectors++] = (int) inRows.and(columns.sub(west).compare(ULE, width)).toLong();
    }
    return vectors;
  }

  /** The place of a slot's box, or -1. */
  static int find(short[] list, int slot) {
    int size = size(list);
    int capacity = capacity(list);
    int slots = 1 + 4 * capacity;
    if (capacity < BLOCK || !VectorUnit.USABLE) {
      for (int place = 0; place < size; place++) {
        if (list[slots + place] == (short) slot) {
          return place;
        }
      }
      return -1;
    }
    for (int place = 0; place < size; place += SPECIES.length()) {
      long same = ShortVector.fromArray(SPECIES, list, slots + place).eq((short) slot).toLong();
      if (same != 0) {
        int first = place + Long.numberOfTrailingZeros(same);
        return first < size ? first : -1;
      }
    }
    return -1;
  }

  static long box(short[] list, int place) {
    int capacity = capacity(list);
    return Box.of(
        list[1 + place] & 0xffff,
        list[1 + capacity + place] & 0xffff,
        list[1 + 2 * capacity + place] & 0xffff,
        list[1 + 3 * capacity + place] & 0xffff);
  }

  static void set(short[] list, int place, long box) {
    int capacity = capacity(list);
    list[1 + place] = (short) Box.south(box);
    list[1 + capacity + place] = (short) Box.height(box);
    list[1 + 2 * capacity + place] = (short) Box.west(box);
    list[1 + 3 * capacity + place] = (short) Box.width(box);
  }

  static short[] withRoomFor(short[] list, int size) {
    return size <= capacity(list) ? list : resized(list, size);
  }

  static short[] add(short[] list, int slot, long box) {
    int size = size(list);
    short[] roomy = withRoomFor(list, size + 1);
    set(roomy, size, box);
    roomy[1 + 4 * capacity(roomy) + size] = (short) slot;
    roomy[0]++;
    return roomy;
  }

  static short[] remove(short[] list, int place) {
    fillFromEnd(list, place);
    return trimmed(list);
  }

  /** Removes the boxes of the slots whose marks are not 0. */
  static short[] removeAll(short[] list, byte[] marks) {
    int from = 1 + 4 * capacity(list);
    for (int place = size(list) - 1; place >= 0; place--) {
      if (marks[list[from + place] & 0xffff] != 0) {
        fillFromEnd(list, place);
      }
    }
    return trimmed(list);
  }

  private static void fillFromEnd(short[] list, int place) {
    int last = size(list) - 1;
    int capacity = capacity(list);
    for (int column = 0; column < COLUMNS; column++) {
      list[1 + column * capacity + place] = list[1 + column * capacity + last];
    }
    set(list, last, Box.EMPTY);
    list[0]--;
  }

  private static short[] trimmed(short[] list) {
    int size = size(list);
    return size == 0 ? NONE : size < capacity(list) / 3 ? resized(list, size) : list;
  }

  private static short[] resized(short[] list, int least) {
    int wanted = least + least / 8 + 1;
    int capacity =
        wanted <= BLOCK / 4
            ? Integer.highestOneBit(2 * wanted - 1)
            : Math.ceilDiv(wanted, BLOCK) * BLOCK;
    short[] moved = new short[1 + COLUMNS * capacity];
    Arrays.fill(moved, 1, 1 + capacity, (short) Box.south(Box.EMPTY));
    moved[0] = list[0];
    for (int column = 0; column < COLUMNS; column++) {
      System.arraycopy(list, 1 + column * capacity(list), moved, 1 + column * capacity, size(list));
    }
    return moved;
  }
}
