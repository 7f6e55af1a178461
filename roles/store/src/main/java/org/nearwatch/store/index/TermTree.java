package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireWriter;

/**
 * The postings of one term, from format level 3. Each says roughly where and how old its post is,
 * and boxes stand over them. So a search comes to a term's nearest posts in a few reads, and reads
 * nothing of the others. See journal/postings-with-places.md.
 *
 * <pre>
 *   unless they fit one leaf:  how many:8  the boxes of each level, from the top:  {@link Spots}:24
 *   each posting, by doc:  age:6 bits  doc:26  unused:1  is vague:1  x:10  y:10  z:10
 * </pre>
 *
 * <p>A box of level 1 is round a <em>leaf</em> of {@link #LEAF} postings, and a higher one round
 * {@link #FAN} boxes. A posting's x, y and z name a cell of its leaf's box, and a lone leaf has
 * that of the whole segment. Its age is the first bits of its position within the segment.
 */
final class TermTree {
  static final int LEVEL = 3;

  static final int LEAF = 32;
  static final int FAN = 8;
  static final int POSTING_BYTES = 8;
  static final int BOX_BYTES = Spots.EDGES * Integer.BYTES;
  static final int DOC_BITS = 26;
  static final int DOC_MASK = (1 << DOC_BITS) - 1;
  static final int CELL_BITS = 10;
  static final int VAGUE = 1 << (3 * CELL_BITS);

  private static final int LEAF_BITS = Integer.numberOfTrailingZeros(LEAF);
  private static final int FAN_BITS = Integer.numberOfTrailingZeros(FAN);

  private TermTree() {}

  /** How many boxes a level has, or for level 0 how many postings. */
  static int count(int postings, int level) {
    return level == 0 ? postings : ((postings - 1) >> (LEAF_BITS + FAN_BITS * (level - 1))) + 1;
  }

  /** The highest level that is stored. */
  static int top(int postings) {
    int level = postings > LEAF ? 1 : 0;
    while (level > 0 && count(postings, level) > FAN) {
      level++;
    }
    return level;
  }

  /** How many bytes before the postings a level begins. */
  static long depth(int postings, int level) {
    long boxes = 0;
    for (int below = level; below > 0; below--) {
      boxes += count(postings, below);
    }
    return boxes * BOX_BYTES;
  }

  /** How many postings a tree has that takes the room of so many. */
  static int size(int room) {
    if (room <= LEAF) {
      return room;
    }
    // Boxes take 3 parts in 31. A wrong guess is mended by the boxes that it would have.
    int size = Math.max(LEAF + 1, (int) (room * 28L / 31));
    for (int tries = 0; tries < 8; tries++) {
      int over = room(size) - room;
      if (over == 0) {
        return size;
      }
      size = Math.max(LEAF + 1, size - over);
    }
    throw new IllegalStateException("no tree of postings takes the room of " + room);
  }

  static int room(int postings) {
    return postings
        + (postings > LEAF ? 1 + (int) (depth(postings, top(postings)) / POSTING_BYTES) : 0);
  }

  /** A cell of a box is two to this power wide. */
  static int cellShift(int[] box, int at) {
    int width = (box[at + 1] - box[at]) | (box[at + 3] - box[at + 2]) | (box[at + 5] - box[at + 4]);
    return Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(width) - CELL_BITS);
  }

  /** Ages go up with positions, from a segment's first to its last. */
  static int age(long position, long first, long last) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(last - first);
    return (int) ((position - first) >> Math.max(0, bits - (Integer.SIZE - DOC_BITS)));
  }

  /**
   * Writes so many {@linkplain Spots#gather entries} from one on, whose docs are in order. It
   * blocks.
   */
  static void write(int[] entries, int first, int size, Spots spots, BlockWriter out)
      throws IOException {
    List<int[]> leaves =
        size > LEAF ? writeBoxes(entries, first, size, spots, out) : List.of(spots.bounds);
    for (int from = 0; from < size; from += LEAF) {
      int[] box = leaves.get(from / LEAF);
      int shift = cellShift(box, 0);
      int count = Math.min(LEAF, size - from);
      WireWriter leaf = out.next();
      int to = leaf.reserve(POSTING_BYTES * count);
      for (int i = 0; i < count; i++, to += POSTING_BYTES) {
        int at = Spots.STRIDE * (first + from + i);
        int cell =
            (entries[at + 1] - box[0]) >> shift << (2 * CELL_BITS)
                | (entries[at + 2] - box[2]) >> shift << CELL_BITS
                | (entries[at + 3] - box[4]) >> shift;
        Bytes.setInt(leaf.array(), to, entries[at]);
        Bytes.setInt(leaf.array(), to + Integer.BYTES, Spots.isVague(entries, at) ? VAGUE : cell);
      }
    }
  }

  /** Gives those of the leaves. */
  private static List<int[]> writeBoxes(
      int[] entries, int first, int size, Spots spots, BlockWriter out) throws IOException {
    List<List<int[]>> levels = new ArrayList<>();
    for (int level = 1; level <= top(size); level++) {
      List<int[]> boxes = new ArrayList<>();
      for (int i = 0, below = count(size, level - 1); i < below; i++) {
        if ((i & ((level == 1 ? LEAF : FAN) - 1)) == 0) {
          boxes.add(Spots.emptyBox());
        }
        if (level == 1) {
          spots.widen(boxes.getLast(), entries, Spots.STRIDE * (first + i));
        } else {
          Spots.widen(boxes.getLast(), levels.getLast().get(i));
        }
      }
      levels.add(boxes);
    }
    out.next().i64(size);
    for (List<int[]> boxes : levels.reversed()) {
      for (int[] box : boxes) {
        WireWriter edges = out.next();
        for (int edge : box) {
          edges.i32(edge);
        }
      }
    }
    return levels.getFirst();
  }
}
