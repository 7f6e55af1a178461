package org.nearwatch.placement.planner;

import java.util.HashMap;
import java.util.Map;
import org.nearwatch.core.plan.Member;

/**
 * Paces the matchers that change router. Each opens all its routes again, so a router gives or
 * takes one matcher at a time, and the next only when that one has caught up.
 */
final class Rewirings {
  /** Long enough for the matcher to hear of the change, and for any lag to show. */
  private static final long LEAST_MILLIS = 4_000;

  /** A matcher that is still behind after this long is behind for some other reason. */
  private static final long MOST_MILLIS = 120_000;

  /** A router that stays congested for this long may simply have too many matchers. */
  private static final long PATIENCE_MILLIS = 30_000;

  private record Change(String matcher, long atMillis) {}

  private final Map<String, Change> byRouter = new HashMap<>();
  private final Lag lag;
  private long now;

  Rewirings(Lag lag) {
    this.lag = lag;
  }

  void refresh(long nowMillis) {
    now = nowMillis;
    byRouter
        .values()
        .removeIf(
            change ->
                now - change.atMillis()
                    > (lag.isBehind(change.matcher()) ? MOST_MILLIS : LEAST_MILLIS));
  }

  boolean isUnderWay() {
    return !byRouter.isEmpty();
  }

  boolean isBusy(String router) {
    return byRouter.containsKey(router);
  }

  /** Whether the router may be given a matcher that could stay where it is. */
  boolean welcomes(String router) {
    return !isBusy(router) && !lag.isCongested(router);
  }

  /** Whether the matcher may leave a router that could keep it. */
  boolean mayLeave(Member matcher) {
    String router = matcher.upstream();
    boolean calm = !lag.isBehind(matcher.name()) && !lag.isCongested(router);
    return !isBusy(router) && (calm || lag.congestedMillis(router) >= PATIENCE_MILLIS);
  }

  void record(Member matcher, String to) {
    Change change = new Change(matcher.name(), now);
    byRouter.put(matcher.upstream(), change);
    byRouter.put(to, change);
  }
}
