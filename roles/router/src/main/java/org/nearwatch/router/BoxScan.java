package org.nearwatch.router;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.wire.Bytes;

/**
 * Finds the slots whose box for a term contains a cell, for many such <em>probes</em> at once.
 *
 * <p>Most boxes come from main memory. So each stage is done for all the probes before the next
 * begins, and its loads wait together. No branch of a stage depends on what it loads, since a
 * mispredicted one would stop the loads behind it.
 */
final class BoxScan {
  /** The lines that so many probes read stay in a core's own cache from stage to stage. */
  static final int PROBES = 64;

  /** In a box these are south and west; in a cell, row and column. */
  private static final long CORNER = 0x0000_ffff_0000_ffffL;

  /** The bit above each, from which a subtraction borrows. */
  private static final long GUARDS = 0x0001_0000_0001_0000L;

  /** Keeps the compiler from dropping the loads that only fetch. */
  int touched;

  private final BoxTable table;
  private final int[] terms = new int[PROBES];
  private final int[] rows = new int[PROBES];
  private final int[] columns = new int[PROBES];
  private int count;
  private byte[] rings = new byte[0];
  private int[] listMasks = new int[0];

  /** A bit for each slot that is looked for, and the first slots of the strides that have any. */
  private long[] chosen = new long[0];

  private int[] strides = new int[0];

  /** Each of these holds probe after probe, and has an array of where each probe's part ends. */
  private long[] masks = new long[0];

  private int[] candidates = new int[0];
  private int[] hits = new int[0];
  private final int[] maskEnds = new int[PROBES];
  private final int[] candidateEnds = new int[PROBES];
  private final int[] hitEnds = new int[PROBES];

  BoxScan(BoxTable table) {
    this.table = table;
  }

  /**
   * Says which slots the following runs look for. A roll is read only where those have their
   * places. It must be called again once the table has given out another slot.
   */
  void choose(BitSet slots) {
    int limit = table.homes.limit();
    if (limit != rings.length) {
      rings = new byte[limit];
      listMasks = new int[limit];
      masks = new long[PROBES * limit / Homes.STRIDE];
      candidates = new int[PROBES * limit + 3];
      hits = new int[PROBES * limit + 1];
    }
    chosen = Arrays.copyOf(slots.toLongArray(), limit / Homes.STRIDE);
    strides =
        IntStream.range(0, chosen.length)
            .filter(stride -> chosen[stride] != 0)
            .map(stride -> stride * Homes.STRIDE)
            .toArray();
  }

  /** Adds one of at most {@link #PROBES}. A post's should come together. */
  void add(int term, int row, int column) {
    terms[count] = term;
    rows[count] = row;
    columns[count++] = column;
  }

  /** Scans for the probes that have been added since the last run. */
  void run() {
    Object[] entries = table.fetch(terms, count);
    compareReaches(entries);
    listCandidates();
    fetchBoxes(entries);
    testBoxes(entries);
    count = 0;
  }

  /** The slots that the last run found, probe after probe. */
  int[] hits() {
    return hits;
  }

  /** Where a probe's slots end among the hits, and the next one's begin. */
  int end(int probe) {
    return hitEnds[probe];
  }

  private void compareReaches(Object[] entries) {
    for (int probe = 0, measured = -1, end = 0; probe < count; probe++) {
      if (entries[probe] instanceof byte[] roll) {
        if (measured < 0 || rows[probe] != rows[measured] || columns[probe] != columns[measured]) {
          for (int first : strides) {
            table.homes.rings(rows[probe], columns[probe], first, rings);
          }
          measured = probe;
        }
        for (int first : strides) {
          masks[end++] = BoxRoll.mask(roll, rings, first) & chosen[first >>> 6];
        }
      }
      maskEnds[probe] = end;
    }
  }

  /** Most masks have few bits, so three slots are written whether or not they are there. */
  private void listCandidates() {
    int[] out = candidates;
    for (int probe = 0, i = 0, end = 0; probe < count; probe++) {
      for (int stride = 0; i < maskEnds[probe]; i++, stride++) {
        int first = strides[stride];
        long mask = masks[i];
        int at = end;
        end += Long.bitCount(mask);
        do {
          out[at++] = first + Long.numberOfTrailingZeros(mask);
          mask &= mask - 1;
          out[at++] = first + Long.numberOfTrailingZeros(mask);
          mask &= mask - 1;
          out[at++] = first + Long.numberOfTrailingZeros(mask);
          mask &= mask - 1;
        } while (mask != 0);
      }
      candidateEnds[probe] = end;
    }
  }

  private void fetchBoxes(Object[] entries) {
    int sum = 0;
    for (int probe = 0, i = 0; probe < count; probe++) {
      if (entries[probe] instanceof byte[] roll) {
        for (int boxes = BoxRoll.boxAt(roll, 0); i < candidateEnds[probe]; i++) {
          sum += roll[boxes + Long.BYTES * candidates[i]];
        }
      } else {
        sum += BoxList.touch((short[]) entries[probe]);
      }
    }
    touched = sum;
  }

  private void testBoxes(Object[] entries) {
    for (int probe = 0, from = 0, end = 0; probe < count; from = candidateEnds[probe++]) {
      if (entries[probe] instanceof byte[] roll) {
        long cell = rows[probe] | (long) columns[probe] << Integer.SIZE | GUARDS;
        end =
            testDiscs(
                roll, probe, end, testCandidates(roll, cell, from, candidateEnds[probe], end));
      } else {
        end = testList((short[]) entries[probe], probe, end);
      }
      hitEnds[probe] = end;
    }
  }

  private int testList(short[] list, int probe, int at) {
    int found = BoxList.scan(list, rows[probe], columns[probe], listMasks, hits, at);
    int end = at;
    for (int i = at; i < at + found; i++) {
      int slot = hits[i];
      hits[end] = slot;
      end += (int) (chosen[slot >>> 6] >>> slot) & 1;
    }
    return end;
  }

  private int testDiscs(byte[] roll, int probe, int from, int to) {
    int end = from;
    for (int i = from, boxes = BoxRoll.boxAt(roll, 0); i < to; i++) {
      int slot = hits[i];
      hits[end] = slot;
      long box = Bytes.getLong(roll, boxes + Long.BYTES * slot);
      end += Disc.cutsOff(box, rows[probe], columns[probe]) ? 0 : 1;
    }
    return end;
  }

  /** {@code Box.containsCell} with no branch, for rows and columns at once. */
  private int testCandidates(byte[] roll, long cell, int from, int to, int at) {
    int end = at;
    for (int i = from, boxes = BoxRoll.boxAt(roll, 0); i < to; i++) {
      long box = Bytes.getLong(roll, boxes + Long.BYTES * candidates[i]);
      long spare = (((box >>> Short.SIZE) & CORNER) | GUARDS) - ((cell - (box & CORNER)) & CORNER);
      hits[end] = candidates[i];
      end += (int) ((spare >>> 16) & (spare >>> 48) & 1);
    }
    return end;
  }
}
