package org.nearwatch.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Terms;

/**
 * Decides which router a matcher uses: the planned one if it has the feed, otherwise any that does.
 *
 * <p>Changing routers costs a copy of every summary, so a silent one is kept while another is
 * tried, and is left only for one that has shown newer or equal feed for a while. An election in
 * the log silences all routers at once, and so moves nobody. A router that is behind the failed one
 * is waited for only once all the others have been tried, since the groups' other copies may be on
 * that very router.
 *
 * <p>A router whose ticks arrive old is left for one that is well ahead of it. The clocks only
 * prompt the trial, and tick numbers decide it. Ticks also arrive old at a matcher that is too busy
 * to read them, and a change would only add to its work. So only a calm matcher finds a router
 * slow.
 *
 * <p>Where groups have other copies, those serve meanwhile, and each matcher waits for a time of
 * its own. Otherwise all the matchers of a slow branch of routers would land at once on the few
 * that are well, and make those slow too.
 */
final class RouterChoice {
  /**
   * The trial begins early, so that its proof is done by the time the silent router is given up.
   */
  private static final long DOUBT_MILLIS = 300;

  private static final long SILENCE_MILLIS = 600;
  private static final long PROOF_MILLIS = 200;
  private static final long RETURN_PROOF_MILLIS = 1000;
  private static final long TRIAL_SILENCE_MILLIS = 1000;
  private static final long TRIAL_MILLIS = 4000;
  private static final long RETURN_EVERY_MILLIS = 1000;
  private static final long SLOW_MILLIS = 700;
  private static final int SLOW_LAG_TICKS = 50;

  /** A matcher is calm once its reviews have come no further apart than this, for that long. */
  private static final long PUNCTUAL_MILLIS = 100;

  private static final long CALM_MILLIS = 300;

  private static final long LEAST_PATIENCE_MILLIS = 5_000;
  private static final long PATIENCE_SPREAD_MILLIS = 25_000;

  /** A router that was slow under load keeps up once it is left, so that is no ground to return. */
  private static final long RETURN_AFTER_SLOW_MILLIS = 30_000;

  private final ClusterSpec cluster;
  private final String matcher;
  private final Function<Address, RouterLink> dial;
  private @Nullable Address planned;
  private List<Address> routers = List.of();
  private @Nullable RouterLink current;
  private @Nullable RouterLink trial;
  private int turn;
  private long reviewedAtMillis;
  private long lateAtMillis;
  private long promptAtMillis;
  private long patienceMillis;
  private long returnAtMillis = Long.MIN_VALUE;
  private long compareAtMillis = Long.MIN_VALUE;

  RouterChoice(ClusterSpec cluster, String matcher, Function<Address, RouterLink> dial) {
    this.cluster = cluster;
    this.matcher = matcher;
    this.dial = dial;
    follow(Plan.EMPTY);
  }

  /** Each matcher has its own order of fall-backs, so that a lost router's work is spread. */
  void follow(Plan plan) {
    SortedMap<String, Address> byName = new TreeMap<>();
    for (NodeSpec node : cluster.withRole(Role.ROUTER)) {
      byName.put(node.name(), node.address());
    }
    plan.withRole(Role.ROUTER).forEach(each -> byName.put(each.name(), each.node().address()));
    Member self = plan.members().get(matcher);
    planned = self == null ? null : byName.remove(self.upstream());
    List<Address> order = new ArrayList<>(byName.values());
    Collections.rotate(order, matcher.hashCode());
    if (planned != null) {
      order.addFirst(planned);
    }
    routers = order;
    long own = Math.floorMod(Terms.mix(matcher.hashCode()), PATIENCE_SPREAD_MILLIS);
    patienceMillis = plan.copies() > 1 ? LEAST_PATIENCE_MILLIS + own : 0;
  }

  @Nullable RouterLink current() {
    return current;
  }

  static boolean isFailing(@Nullable RouterLink link, long now) {
    return isSilentFor(SILENCE_MILLIS, link, now);
  }

  private static boolean isSilentFor(long millis, @Nullable RouterLink link, long now) {
    return link == null || link.isClosed() || now - link.heardAtMillis >= millis;
  }

  /** May change {@link #current}. The link that it replaces is the caller's to close. */
  void review(long now) {
    if (now - reviewedAtMillis > PUNCTUAL_MILLIS || (current != null && current.backlog.isLong())) {
      lateAtMillis = now;
    }
    reviewedAtMillis = now;
    boolean calm = now - lateAtMillis >= CALM_MILLIS;
    boolean failing = isFailing(current, now);
    boolean doubted = failing || (calm && isSilentFor(DOUBT_MILLIS, current, now));
    if (current == null || current.lagMillis < SLOW_MILLIS) {
      promptAtMillis = now;
    }
    boolean slow = calm && !failing && now - promptAtMillis > patienceMillis;
    if (trial != null
        && (isHopeless(trial, doubted || slow, now) || (doubted && isPassedOver(trial)))) {
      trial.close();
      trial = null;
      returnAtMillis = Math.max(returnAtMillis, now + RETURN_EVERY_MILLIS);
      compareAtMillis = now + RETURN_EVERY_MILLIS;
    }
    if (!doubted && !slow) {
      turn = 0;
    }
    if (trial == null) {
      boolean seeks = doubted || (slow && now >= compareAtMillis);
      Address back = !slow && now >= returnAtMillis ? wantedInstead() : null;
      Address next = seeks ? nextInTurn() : back;
      trial = next == null ? null : dial.apply(next);
    } else if (isBetter(trial, failing, now) || (slow && isWellAhead(trial))) {
      if (slow && !trial.address.equals(planned)) {
        returnAtMillis = now + RETURN_AFTER_SLOW_MILLIS;
      }
      current = trial;
      trial = null;
    }
  }

  private boolean isWellAhead(RouterLink tried) {
    return current != null
        && tried.hasSpoken()
        && tried.heardAtMillis - tried.firstHeardAtMillis >= PROOF_MILLIS
        && tried.newestTick >= current.newestTick + SLOW_LAG_TICKS;
  }

  private @Nullable Address wantedInstead() {
    return current != null && current.address.equals(planned) ? null : planned;
  }

  /** A router that has fallen silent comes last. One that hung up may well answer a new link. */
  private @Nullable Address nextInTurn() {
    List<Address> order = new ArrayList<>(routers);
    if (current != null && !current.isClosed() && order.remove(current.address)) {
      order.add(current.address);
    }
    return order.isEmpty() ? null : order.get(Math.floorMod(turn++, order.size()));
  }

  private boolean isHopeless(RouterLink tried, boolean seeking, long now) {
    return tried.isClosed()
        || now - tried.heardAtMillis >= TRIAL_SILENCE_MILLIS
        || now - tried.dialledAtMillis >= TRIAL_MILLIS
        || (!seeking && !tried.address.equals(wantedInstead()));
  }

  private boolean isPassedOver(RouterLink tried) {
    if (current == null || !tried.hasSpoken()) {
      return false;
    }
    int untried = routers.size() - turn - (current.isClosed() ? 0 : 1);
    boolean proven = tried.heardAtMillis - tried.firstHeardAtMillis >= PROOF_MILLIS;
    return untried > 0
        && (proven ? tried.newestTick < current.newestTick : !tried.keepsUpWith(current));
  }

  private boolean isBetter(RouterLink tried, boolean failing, long now) {
    if (!tried.hasSpoken() || isFailing(tried, now)) {
      return false;
    }
    if (current == null || current.isClosed()) {
      return true;
    }
    long proven = tried.heardAtMillis - tried.firstHeardAtMillis;
    return failing
        ? proven >= PROOF_MILLIS && tried.newestPosition >= current.newestPosition
        : proven >= RETURN_PROOF_MILLIS
            && tried.address.equals(wantedInstead())
            && tried.keepsUpWith(current);
  }
}
