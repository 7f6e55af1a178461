package org.nearwatch.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.nearwatch.core.cluster.LastingStates;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;

/** Notices a segment that keeps removed posts for too long, as for want of room to rewrite it. */
final class ErasureWatch {
  private static final String OVERDUE = "overdue";

  private final Workshop shop;
  private final LastingStates garbage;

  /** When a copy last had files and no contents. The removals that it replays must age again. */
  private long loadingAtMillis;

  ErasureWatch(Workshop shop) {
    this.shop = shop;
    loadingAtMillis = shop.env.loop().nowMillis();
    garbage = new LastingStates(shop.env, shop.erasure, "garbage-");
  }

  void report(NodeStatus.Builder status, Collection<ShardCopy> copies) {
    List<Boolean> overdue = new ArrayList<>();
    long now = shop.env.loop().nowMillis();
    for (ShardCopy copy : copies) {
      if (!copy.read(contents -> overdue.add(contents.keepsGoneDocs(shop::isOld)))
          && copy.exists()) {
        loadingAtMillis = now;
      }
    }
    if (overdue.contains(true) || now - loadingAtMillis > 3 * shop.keepRemovedMillis()) {
      garbage.review(overdue.contains(true) ? Set.of(OVERDUE) : Set.of());
    }
    boolean late = overdue.contains(true) && garbage.millis(OVERDUE) > shop.erasure.rewriteMillis();
    status.figure(Signal.ERASURE_LATE, late ? 1 : 0);
  }
}
