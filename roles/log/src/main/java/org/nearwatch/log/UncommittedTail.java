package org.nearwatch.log;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.feed.History;

/**
 * Finds the last entries of a log that were never committed, so that a forced recovery can leave
 * them out. It would otherwise give their writes the positions at which the store has others.
 */
public final class UncommittedTail {
  /*
   * A copy of a shard sees only committed entries. Suppose that it has seen a leader begin before
   * some position, and that this log gives that position out without having had that leader. Raft
   * commits one entry at each index, so this log's entry was not committed, and nor was any after
   * it. Nobody was told of their writes.
   *
   * That holds within one history. So a copy is not heard if it has parted from what this log knows
   * to be committed, or has been through a leap since. And nothing is left out that any copy has
   * seen, or that precedes a leap of this log.
   */

  private UncommittedTail() {}

  /** Where the store nodes of a stopped log node's cluster may be. Blocks. */
  public static List<Address> witnesses(Disk disk, ClusterSpec cluster) {
    FeedState state = LogCheckpoint.ownState(disk);
    return state == null || !state.plan().hasStore()
        ? List.of()
        : Stream.of(state.plan().nodes(Role.STORE), cluster.withRole(Role.STORE))
            .flatMap(List::stream)
            .map(NodeSpec::address)
            .filter(address -> !address.equals(Address.NOWHERE))
            .distinct()
            .toList();
  }

  /**
   * The feed as of the last entry to keep, if it is proven that some were not committed.
   *
   * @param steps the feed as of its checkpoint, and then as each later entry would leave it
   * @param seen the feeds that copies of shards have followed
   */
  public static Optional<FeedSpan> cut(List<FeedSpan> steps, List<History> seen) {
    FeedSpan committed = steps.getFirst();
    List<History> heard =
        seen.stream()
            .filter(each -> !refutes(each, committed) && !each.hasLeaptPast(committed.end()))
            .toList();
    FeedSpan kept = committed;
    for (FeedSpan step : steps) {
      if (heard.stream().anyMatch(each -> refutes(each, step))) {
        long run = step.runs().at(step.end());
        boolean stands =
            !kept.gaps().equals(steps.getLast().gaps())
                || seen.stream().anyMatch(each -> each.has(run, step.end()));
        return stands ? Optional.empty() : Optional.of(kept);
      }
      kept = step;
    }
    return Optional.empty();
  }

  private static boolean refutes(History seen, FeedSpan feed) {
    return feed.runs().endOf(seen.runs().at(feed.end())) < 0;
  }
}
