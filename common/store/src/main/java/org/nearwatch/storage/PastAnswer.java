package org.nearwatch.storage;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The answer to a {@link PastQuestion}, of one shard or of several. Its lists are in no order.
 *
 * @param live the nearest of each ask as of the question's position
 * @param removed the matches that left within its span, at least those nearer than the last live
 */
public record PastAnswer(List<StoredMatch> live, List<Removed> removed, Memory memory) {
  /** How much of the span it covers, the least first. */
  public enum Memory {
    /** Not even its end, so the lists mean nothing. */
    NONE,
    /** Some of the removed are forgotten, or were too many. */
    END,
    WHOLE
  }

  /** For each shard, and one question. */
  public static final int MOST_REMOVED = 128;

  static final PastAnswer EMPTY = new PastAnswer(List.of(), List.of(), Memory.WHOLE);
  public static final PastAnswer FORGOTTEN = new PastAnswer(List.of(), List.of(), Memory.NONE);

  /** A match, and the position of its remove. */
  public record Removed(StoredMatch match, long at) {}

  PastAnswer and(PastAnswer other) {
    return new PastAnswer(
        Stream.concat(live.stream(), other.live.stream()).toList(),
        Stream.concat(removed.stream(), other.removed.stream()).toList(),
        Collections.min(List.of(memory, other.memory)));
  }

  public void write(int askedShard, WireWriter out) {
    out.list(live, (each, _) -> each.write(askedShard, out))
        .list(
            removed,
            (each, _) -> {
              each.match.write(askedShard, out);
              out.varint(each.at);
            })
        .u8(memory.ordinal());
  }

  static PastAnswer read(int shard, WireReader in) {
    return new PastAnswer(
        in.list(_ -> StoredMatch.read(shard, in)),
        in.list(_ -> new Removed(StoredMatch.read(shard, in), in.varlong())),
        in.oneOf(Memory.values()));
  }
}
