package org.nearwatch.bench.load;

import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.nearwatch.bench.report.Following;
import org.nearwatch.bench.report.Report.Shown;

/** This share's consumers of all changes, and the subscriptions whose changes they keep. */
final class ChangeFollowers {
  /** Its changes are added by the consumer of its part. */
  static final class Kept {
    final Issued issued;
    final List<Shown> changes = new ArrayList<>();
    volatile long after;
    int part = -1;

    Kept(Issued issued) {
      this.issued = issued;
    }
  }

  private final Map<String, Kept> byId = new ConcurrentHashMap<>();
  private final List<Follower> all = new ArrayList<>();

  ChangeFollowers(Context context, Observations seen, EventLoopGroup loops) {
    for (int part = 0; part < context.options().followers; part++) {
      if (context.share().owns(part)) {
        all.add(new Follower(context, seen, loops.next(), part, all.size(), byId));
      }
    }
  }

  void keep(Issued checked) {
    if (!all.isEmpty()) {
      var kept = new Kept(checked);
      byId.put(checked.id, kept);
      kept.after = all.stream().mapToLong(Follower::position).max().orElseThrow();
    }
  }

  void beginRunAt(int runMillis) {
    all.forEach(follower -> follower.beginRunAt(runMillis));
  }

  boolean haveReached(long position) {
    return all.stream().allMatch(follower -> follower.progress() >= position);
  }

  Following finish() {
    List<Following.Part> parts = all.stream().map(Follower::finish).toList();
    return new Following(
        parts,
        byId.values().stream()
            .map(k -> new Following.Followed(k.issued.number, k.part, k.after, k.changes))
            .toList());
  }
}
