package org.nearwatch.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A tree of splits whose leaves are groups. */
public sealed interface Branch {
  /** The most splits above a group, not counting those of the kind {@link Split.Overflow}. */
  int MAX_DEPTH = 200;

  /** And counting them, which leaves room for more groups than any cluster has. */
  int MAX_LEVELS = 250;

  record Leaf(int group) implements Branch {}

  record Fork(Split split, Branch low, Branch high) implements Branch {}

  default int locate(SubscriptionKey key) {
    Branch branch = this;
    while (branch instanceof Fork fork) {
      branch = fork.split().isHigh(key) ? fork.high() : fork.low();
    }
    return ((Leaf) branch).group();
  }

  /** Visits the groups from low to high, so neighbours come together. */
  default void forEachGroup(IntConsumer visitor) {
    switch (this) {
      case Leaf(int group) -> visitor.accept(group);
      case Fork(_, Branch low, Branch high) -> {
        low.forEachGroup(visitor);
        high.forEachGroup(visitor);
      }
    }
  }

  /**
   * The most splits of the given kinds that stand above one of the given groups; negative if none
   * is here.
   */
  default int depth(IntPredicate groups, Predicate<Split> counted) {
    return switch (this) {
      case Leaf(int group) -> groups.test(group) ? 0 : Integer.MIN_VALUE;
      case Fork(Split split, Branch low, Branch high) ->
          Math.max(low.depth(groups, counted), high.depth(groups, counted))
              + (counted.test(split) ? 1 : 0);
    };
  }

  /** The groups from low to high. */
  default List<Integer> groups() {
    List<Integer> groups = new ArrayList<>();
    forEachGroup(groups::add);
    return groups;
  }

  default void write(WireWriter out) {
    switch (this) {
      case Leaf(int group) -> out.varint(group);
      case Fork(Split split, Branch low, Branch high) -> {
        split.write(out.varint(0));
        low.write(out);
        high.write(out);
      }
    }
  }

  static Branch read(WireReader in) {
    return read(in, 0);
  }

  private static Branch read(WireReader in, int depth) {
    // The outline of a loss has one more level than its lane.
    if (depth > MAX_LEVELS + 1) {
      throw new MalformedException("a plan is deeper than " + MAX_LEVELS);
    }
    int group = in.varint();
    return group > 0
        ? new Leaf(group)
        : new Fork(Split.read(in), read(in, depth + 1), read(in, depth + 1));
  }
}
