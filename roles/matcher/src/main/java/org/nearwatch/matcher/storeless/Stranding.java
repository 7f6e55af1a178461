package org.nearwatch.matcher.storeless;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the stranded halves of merges for which the log need not keep the feed: those whose other
 * parent is on no matcher of the plan, and those that the log has been trimmed past all the same.
 * Such a half stays, and is still given to whoever asks.
 */
final class Stranding {
  /*
   * One answer from each matcher is enough. A half is saved before it asks, so it needs the feed
   * only from the merge on. Any state that becomes the other parent later, from an ancestor or a
   * disk that turns up, holds the feed from the merge or before. It goes on doing so as a half,
   * since its own search then finds this one. So of two halves, at least one holds the feed.
   */

  private static final Logger LOG = LoggerFactory.getLogger(Stranding.class);

  /** Stranding is rare, and only delays trimming, which is in no hurry. */
  private static final long PERIOD_MILLIS = 5000;

  private final Env env;
  private final List<Address> logs;
  private final String self;
  private final Copies copies;
  private final Supplier<Plan> plan;
  private final Set<Integer> asking = new HashSet<>();

  Stranding(Env env, List<Address> logs, String self, Copies copies, Supplier<Plan> plan) {
    this.env = env;
    this.logs = logs;
    this.self = self;
    this.copies = copies;
    this.plan = plan;
    env.loop().every(PERIOD_MILLIS, this::review);
  }

  private void review() {
    for (Copy half : copies.all()) {
      Group merged = plan.get().groups().get(half.group);
      if (merged != null && half.isSavedHalf() && !half.hopeless && asking.add(half.group)) {
        search(half, merged);
      }
    }
  }

  private void search(Copy half, Group merged) {
    int low = merged.parents().getFirst();
    int other = half.firstParent == low ? merged.parents().getLast() : low;
    List<Address> others =
        plan.get().withRole(Role.MATCHER).stream()
            .filter(matcher -> !matcher.name().equals(self))
            .map(matcher -> matcher.node().address())
            .toList();
    StateSearch.isAbsent(
        env,
        other,
        others,
        absent -> {
          if (absent) {
            giveUp(half, "no matcher has its other parent, group " + other);
          } else {
            new LogCheck(half);
          }
        });
  }

  private void giveUp(Copy half, String reason) {
    asking.remove(half.group);
    if (copies.contains(half) && half.isStranded()) {
      LOG.warn("the feed is no longer kept for half of group {}: {}", half.group, reason);
      half.hopeless = true;
    }
  }

  /** Reads the merge's own tick, without which the halves could meet and still not be joined. */
  private final class LogCheck implements FeedReader.Listener {
    private final Copy half;
    private final FeedReader reader;

    LogCheck(Copy half) {
      this.half = half;
      reader = new FeedReader(env, logs, half.durablePosition, this);
    }

    @Override
    public void onTick(Tick tick) {
      reader.close();
      asking.remove(half.group);
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      giveUp(half, "the log no longer has its merge");
    }
  }
}
