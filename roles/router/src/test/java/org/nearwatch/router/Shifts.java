package org.nearwatch.router;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.SubscriptionKey;

/** Splits group 1, merges its halves, and so on. */
final class Shifts {
  /** For each group, the tree that it was a leaf of. */
  private final Map<Integer, Branch> trees = new HashMap<>();

  private Branch tree = new Branch.Leaf(1);
  private int nextGroup = 2;

  Shifts() {
    trees.put(1, tree);
  }

  Step next() {
    Step step;
    if (tree instanceof Branch.Leaf(int group)) {
      tree =
          new Branch.Fork(
              new Split.Latitude(100_000_000),
              new Branch.Leaf(nextGroup++),
              new Branch.Leaf(nextGroup++));
      step = new Step.SplitGroup(group, tree, "");
    } else {
      List<Integer> parents = tree.groups();
      tree = new Branch.Leaf(nextGroup);
      step = new Step.MergeGroups(parents.get(0), parents.get(1), nextGroup++, "");
    }
    tree.groups().forEach(group -> trees.put(group, tree));
    return step;
  }

  /** A subscription's present group. */
  int groupOf(SubscriptionKey key) {
    return tree.locate(key);
  }

  /** Whether a group of any time has the subscription's place. */
  boolean owns(int group, SubscriptionKey key) {
    return trees.get(group).locate(key) == group;
  }
}
