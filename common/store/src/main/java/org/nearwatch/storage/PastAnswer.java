package org.nearwatch.storage;

import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The answer to a {@link PastQuestion}, of one shard or of several. Its lists are in no order.
 *
 * @param live the nearest of each shard as of the question's position
 * @param removed the matches that left within its span, at least those nearer than the last live
 * @param isWhole false if some of those are forgotten, or were too many
 */
public record PastAnswer(List<StoredMatch> live, List<Removed> removed, boolean isWhole) {
  /** Of one shard, for one question. */
  public static final int MOST_REMOVED = 128;

  static final PastAnswer EMPTY = new PastAnswer(List.of(), List.of(), /* isWhole= */ true);

  /** A match, and the position of its remove. */
  public record Removed(StoredMatch match, long at) {}

  PastAnswer and(PastAnswer other) {
    return new PastAnswer(
        Stream.concat(live.stream(), other.live.stream()).toList(),
        Stream.concat(removed.stream(), other.removed.stream()).toList(),
        isWhole && other.isWhole);
  }

  public void write(WireWriter out) {
    out.list(live, StoredMatch::write)
        .list(
            removed,
            (each, _) -> {
              each.match.write(out);
              out.varint(each.at);
            })
        .bool(isWhole);
  }

  static PastAnswer read(int shard, WireReader in) {
    return new PastAnswer(
        in.list(_ -> StoredMatch.read(shard, in)),
        in.list(_ -> new Removed(StoredMatch.read(shard, in), in.varlong())),
        in.bool());
  }
}
