package org.nearwatch.matcher.disk;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Where each body of a {@link BodySegment} lies. It is immutable.
 *
 * <p>A full matcher has tens of millions of bodies, so each takes only two varints: its gap from
 * the last position, and its size. A search starts from the nearest of the milestones.
 */
final class BodyIndex {
  /** A search then reads two cache lines of varints, and a milestone adds half a byte a body. */
  private static final int BODIES_A_MILESTONE = 32;

  private final byte[] entries;
  private final int count;

  // For each milestone: the position before it, its place in the entries, and its body's offset.
  private final long[] before;
  private final int[] entryAt;
  private final int[] offsets;

  /**
   * @param positions rising
   * @param starts where each body starts in the file, and lastly where the file ends
   */
  BodyIndex(long[] positions, int[] starts) {
    count = positions.length;
    before = new long[Math.ceilDiv(count, BODIES_A_MILESTONE)];
    entryAt = new int[before.length];
    offsets = new int[before.length];
    WireWriter out = new WireWriter(4 * count + 16);
    long last = 0;
    for (int i = 0; i < count; i++) {
      if (i % BODIES_A_MILESTONE == 0) {
        before[i / BODIES_A_MILESTONE] = last;
        entryAt[i / BODIES_A_MILESTONE] = out.size();
        offsets[i / BODIES_A_MILESTONE] = starts[i];
      }
      out.varint(positions[i] - last).varint(starts[i + 1] - starts[i]);
      last = positions[i];
    }
    entries = out.toBytes();
  }

  int count() {
    return count;
  }

  /** At the first body. */
  Cursor cursor() {
    return new Cursor(0);
  }

  /** At the body with this position, or null if there is none. */
  @Nullable Cursor find(long position) {
    int found = Arrays.binarySearch(before, position);
    Cursor cursor = new Cursor(Math.max(0, found >= 0 ? found - 1 : -found - 2));
    while (cursor.position < position) {
      cursor.advance();
    }
    return cursor.position == position && cursor.number < count ? cursor : null;
  }

  /** Stands at one body after another. Past the last, its position is {@link PositionList#END}. */
  final class Cursor {
    private final WireReader in;

    /** How many bodies come before this one. */
    int number;

    long position;
    int offset;

    /** The room that the body takes, with its checksum. */
    int bytes;

    private Cursor(int milestone) {
      in = new WireReader(entries, entryAt[milestone], entries.length - entryAt[milestone]);
      number = milestone * BODIES_A_MILESTONE - 1;
      position = before[milestone];
      offset = offsets[milestone];
      advance();
    }

    void advance() {
      offset += bytes;
      if (++number < count) {
        position += in.varlong();
        bytes = in.varint();
      } else {
        position = PositionList.END;
        bytes = 0;
      }
    }
  }
}
