package org.nearwatch.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.WireReader;

/**
 * Which writes release 0.1.0 stored after its last checkpoint. Its entries name no retry window,
 * but it appended the key of each record to its files ten times a second. So the replay stores what
 * was stored then, and goes by the setting only past the last of those keys.
 */
final class OldVerdicts {
  /** The ordinal of the checkpoint. */
  private final long after;

  private final LongArrayList stored = new LongArrayList();

  /** The least age at which a key has turned out to be forgotten. */
  private long forgottenAge = Long.MAX_VALUE;

  private OldVerdicts(long after) {
    this.after = after;
  }

  /** Takes the sound frames of keys that go on from a checkpoint at this ordinal. Blocks. */
  static OldVerdicts read(Disk disk, Checkpoint checkpoint, long ordinal) throws IOException {
    OldVerdicts verdicts = new OldVerdicts(ordinal);
    List<Checkpoint.Listed> listed = checkpoint.filesOf(Checkpoint.KEYS);
    String newest = listed.isEmpty() ? Checkpoint.KEYS : listed.getLast().name();
    for (String name : disk.list()) {
      if (name.startsWith(Checkpoint.KEYS) && name.compareTo(newest) >= 0) {
        Segment segment = new Segment(disk, name);
        try {
          segment.load(Long.MAX_VALUE, verdicts::take);
        } finally {
          segment.close();
        }
      }
    }
    return verdicts;
  }

  private void take(long start, long end, WireReader rows) {
    if (start == after + stored.size() && rows.remaining() == (end - start) * OldWindow.ROW_BYTES) {
      while (rows.hasMore()) {
        stored.add(Bytes.getLong(rows.array(), rows.skip(OldWindow.ROW_BYTES)));
      }
    }
  }

  /**
   * Whether a write whose key this node finds at the ordinal {@code found} was stored again, as the
   * record after {@code last}.
   */
  boolean hadForgotten(long key, long found, long last) {
    long age = last - found;
    if (knows(last + 1) && keyAt(last + 1) == key) {
      forgottenAge = Math.min(forgottenAge, age);
    }
    return age >= forgottenAge;
  }

  /** Whether a write whose key this node does not find was left out after {@code last}. */
  boolean wasLeftOut(long key, long last) {
    return knows(last + 1) && keyAt(last + 1) != key;
  }

  private boolean knows(long ordinal) {
    return ordinal > after && ordinal <= after + stored.size();
  }

  private long keyAt(long ordinal) {
    return stored.getLong((int) (ordinal - after - 1));
  }
}
