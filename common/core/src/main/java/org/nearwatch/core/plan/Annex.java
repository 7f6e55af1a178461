package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.SubscriptionKey;

/**
 * The tree of all that was dealt into lanes before some position. There the planner sorts past
 * surges by location, though their ids name their lanes for life.
 *
 * <p>It begins as the lanes' own trees, under splits by lane. Any two of its groups may merge, and
 * the new one then stands at the leaves of both. A split whose two sides have become equal is left
 * out, so the splits by lane disappear as the lanes come to be cut alike. Only whole groups are
 * ever split and merged, so a key's group in one plan is always an ancestor of its group in the
 * next.
 */
public record Annex(long before, Branch tree) {
  boolean has(SubscriptionKey key) {
    return key.lane() > 0 && key.position() < before;
  }

  /** One tree for all the keys of a lane other than 0, given that of the lane's later keys. */
  Branch with(Branch lane) {
    return new Branch.Fork(new Split.Since(before), tree, lane);
  }

  /**
   * Adds to an annex what the lanes after the first have on the low side of a split by position.
   */
  static Annex extend(@Nullable Annex old, List<Branch> lanes, Split.Since split) {
    List<Branch> closed = new ArrayList<>();
    lanes.forEach(lane -> closed.add(side(lane, split, false)));
    Branch added = byLane(closed, 1, lanes.size());
    return new Annex(split.position(), old == null ? added : old.with(added));
  }

  private static Branch byLane(List<Branch> lanes, int from, int to) {
    int middle = (from + to) / 2;
    return to - from == 1
        ? lanes.get(from)
        : new Branch.Fork(
            new Split.Lane(middle), byLane(lanes, from, middle), byLane(lanes, middle, to));
  }

  /** What a tree comes to for the keys on one side of a split. */
  static Branch side(Branch branch, Split split, boolean high) {
    if (!(branch instanceof Branch.Fork fork)) {
      return branch;
    }
    return fork.split().equals(split)
        ? side(high ? fork.high() : fork.low(), split, high)
        : new Branch.Fork(
            fork.split(), side(fork.low(), split, high), side(fork.high(), split, high));
  }

  /** Puts in the place of each group that is named what has become of it. */
  Annex replacing(Map<Integer, Branch> heirs) {
    return new Annex(before, replace(tree, heirs));
  }

  private static Branch replace(Branch branch, Map<Integer, Branch> heirs) {
    return switch (branch) {
      case Branch.Leaf(int group) -> heirs.getOrDefault(group, branch);
      case Branch.Fork fork -> {
        Branch low = replace(fork.low(), heirs);
        Branch high = replace(fork.high(), heirs);
        yield low.equals(high) ? low : new Branch.Fork(fork.split(), low, high);
      }
    };
  }
}
