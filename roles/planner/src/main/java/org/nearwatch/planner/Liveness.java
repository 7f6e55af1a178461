package org.nearwatch.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;

/**
 * Tells a dead node from a quiet one. Only silence that this planner has itself sat through counts,
 * so one that was frozen or cut off starts its clocks again.
 */
final class Liveness {
  /**
   * After a longer gap between rosters, a node may have been up unseen, so its wait starts again.
   */
  static final long LONGEST_GAP_MILLIS = 2_500;

  /** A pause or a quick restart then causes no repair. */
  private static final long PATIENCE_MILLIS = 3_000;

  /** For a node not seen since this planner began, or while a general restart may be going on. */
  static final long STARTING_PATIENCE_MILLIS = 20_000;

  /** When most are silent, they are likely to return together, and repairs would swamp the rest. */
  private static final long OUTAGE_PATIENCE_MILLIS = 60_000;

  /** Longer than a status can take to come here, through a log node, after the one before. */
  private static final long ENDED_MILLIS = 1_200;

  /** The matchers whose link to this planner has closed, and that have said nothing on another. */
  private final Set<String> unlinked = new HashSet<>();

  private final Map<String, Long> downSince = new HashMap<>();
  private final Map<String, Long> unreachedSince = new HashMap<>();
  private final Set<String> seenUp = new HashSet<>();
  private final Set<String> diskFailing = new HashSet<>();
  private final Set<String> crewed = new HashSet<>();
  private long now = Long.MIN_VALUE / 2;
  private long lastOutage = Long.MIN_VALUE / 2;
  private long oldestPosition = Long.MAX_VALUE;

  /** Takes a roster that a majority of log nodes has just vouched for. */
  void observe(Plan plan, Roster roster, long nowMillis) {
    if (nowMillis - now > LONGEST_GAP_MILLIS) {
      downSince.clear();
      unreachedSince.clear();
    }
    now = nowMillis;
    downSince.keySet().retainAll(plan.members().keySet());
    seenUp.retainAll(plan.members().keySet());
    unlinked.retainAll(plan.members().keySet());
    for (String name : plan.members().keySet()) {
      if (roster.isUp(name)) {
        seenUp.add(name);
        downSince.remove(name);
      } else {
        downSince.putIfAbsent(name, now);
      }
    }
    oldestPosition = roster.oldestPosition().orElse(Long.MAX_VALUE);
    List<Member> matchers = plan.withRole(Role.MATCHER);
    diskFailing.clear();
    for (String name : plan.members().keySet()) {
      Roster.Sighting sighting = roster.get(name);
      if (sighting != null && sighting.status().get(Signal.DISK_FAILING) > 0) {
        diskFailing.add(name);
      }
    }
    crewed.clear();
    roster
        .sightings()
        .forEach(
            (name, sighting) -> {
              if (sighting.status().get(Signal.ENGINE_THREADS) > 1) {
                crewed.add(name);
              }
            });
    if (2 * matchers.stream().filter(each -> !isUp(each.name())).count() > matchers.size()) {
      lastOutage = now;
    }
    List<String> unreached = unreached(plan, roster);
    unreachedSince.keySet().retainAll(unreached);
    unreached.forEach(name -> unreachedSince.putIfAbsent(name, now));
  }

  /** A gateway that does not reach most matchers is itself at fault, and has no say. */
  private List<String> unreached(Plan plan, Roster roster) {
    Map<String, List<String>> callers = roster.unreached();
    List<String> matchers = up(plan, Role.MATCHER).toList();
    callers.keySet().retainAll(matchers);
    List<String> witnesses =
        up(plan, Role.GATEWAY)
            .filter(
                gateway ->
                    2 * callers.values().stream().filter(each -> each.contains(gateway)).count()
                        < matchers.size())
            .toList();
    return callers.entrySet().stream()
        .filter(
            each ->
                2 * witnesses.stream().filter(each.getValue()::contains).count() > witnesses.size())
        .map(Map.Entry::getKey)
        .toList();
  }

  private Stream<String> up(Plan plan, Role role) {
    return plan.withRole(role).stream().map(Member::name).filter(this::isUp);
  }

  /** Whether most gateways have called a matcher in vain for longer than a start takes. */
  boolean isUnreached(String matcher) {
    return now - unreachedSince.getOrDefault(matcher, now) >= STARTING_PATIENCE_MILLIS;
  }

  void setLinked(String matcher, boolean isLinked) {
    if (isLinked) {
      unlinked.remove(matcher);
    } else {
      unlinked.add(matcher);
    }
  }

  boolean isLinked(String matcher) {
    return !unlinked.contains(matcher);
  }

  /** Whether a matcher's process is over. One that is frozen or cut off closes no link so soon. */
  boolean hasEnded(String matcher, Roster roster) {
    Roster.Sighting last = roster.get(matcher);
    return !isLinked(matcher)
        && seenUp.contains(matcher)
        && (last == null || last.ageMillis() >= ENDED_MILLIS);
  }

  boolean isUp(String name) {
    return !downSince.containsKey(name);
  }

  /** Whether it is down, and this planner has seen it up. */
  boolean wentDown(String name) {
    return !isUp(name) && seenUp.contains(name);
  }

  /** Whether a matcher or a store node last said that its disk takes no writes. */
  boolean isDiskFailing(String name) {
    return diskFailing.contains(name);
  }

  /** Whether a matcher can run two engines at once. */
  boolean hasCrew(String matcher) {
    return crewed.contains(matcher);
  }

  /** Some log node has the feed after this position; the greatest long if none has said. */
  long oldestPosition() {
    return oldestPosition;
  }

  long downMillis(String name) {
    return now - downSince.getOrDefault(name, now);
  }

  boolean isDead(String name) {
    long patience = seenUp.contains(name) ? PATIENCE_MILLIS : STARTING_PATIENCE_MILLIS;
    boolean outage = now - lastOutage < STARTING_PATIENCE_MILLIS;
    return downMillis(name) >= (outage ? OUTAGE_PATIENCE_MILLIS : patience);
  }
}
