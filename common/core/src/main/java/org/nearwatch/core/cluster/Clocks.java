package org.nearwatch.core.cluster;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The times of day of the nodes that are up, all as of one moment. Each host has one vote, so no
 * one clock decides what time it is. See journal/time-by-most-hosts.md.
 */
public record Clocks(List<Reading> readings) {
  public static final Clocks NONE = new Clocks(List.of());

  /** A clock that is further off is wrong. It leaves an expiry the other half of its 2 s. */
  public static final long TOLERANCE_MILLIS = 1000;

  /** Before every expiry, and safe to reckon with. */
  static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** A node's clock shows at least this: it lacks the time that the news was on its way. */
  public record Reading(NodeSpec node, long millis) {}

  /**
   * It is no earlier than the one, and no later than the other. By most hosts, the two are far
   * apart only if the vote is tied.
   */
  public record Time(long earliestMillis, long latestMillis) {
    public boolean isTied() {
      return latestMillis - earliestMillis > TOLERANCE_MILLIS;
    }

    /** Lets one more clock break a tie. */
    public long nearestTo(long millis) {
      return Math.clamp(millis, earliestMillis, latestMillis);
    }

    /** A clock's own time if that can be right, and otherwise the nearest that can. */
    public long correct(long millis) {
      return Math.abs(millis - nearestTo(millis)) <= TOLERANCE_MILLIS ? millis : nearestTo(millis);
    }
  }

  /** Null unless there are two clocks to compare. */
  public @Nullable Time time() {
    return readings.size() < 2 ? null : median(votes(Clocks::median));
  }

  /**
   * The times to go by where being early cannot be undone. Every host but the slowest has passed
   * the one, and none but the fastest has passed the other. Those that decide must be two, and half
   * of the cluster's hosts. If fewer are heard, the earliest is {@link #LONG_AGO}.
   */
  public Time bounds(Collection<NodeSpec> cluster) {
    List<Time> votes = votes(nodes -> without(nodes.size() > 2 ? 1 : 0, nodes));
    long hosts =
        Stream.concat(cluster.stream(), readings.stream().map(Reading::node))
            .map(NodeSpec::host)
            .distinct()
            .count();
    long needed = hosts == 1 ? 1 : Math.max(2, Math.ceilDiv(hosts, 2));
    Time time = without(votes.size() > needed ? 1 : 0, votes);
    return votes.size() < needed ? new Time(LONG_AGO, time.latestMillis) : time;
  }

  private List<Time> votes(Function<List<Time>, Time> ofOneHost) {
    var byHost =
        readings.stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.node.host(),
                    Collectors.mapping(
                        each -> new Time(each.millis, each.millis), Collectors.toList())));
    return byHost.values().stream().map(ofOneHost).toList();
  }

  /** The same, but null too if only one host is heard, and the cluster has another. */
  public @Nullable Time timeOf(Collection<NodeSpec> cluster) {
    List<String> heard = readings.stream().map(each -> each.node.host()).distinct().toList();
    return heard.size() > 1 || cluster.stream().allMatch(node -> heard.contains(node.host()))
        ? time()
        : null;
  }

  /** The names of the nodes whose clocks show such a time. */
  public List<String> showing(LongPredicate millis) {
    return readings.stream()
        .filter(each -> millis.test(each.millis))
        .map(each -> each.node.name())
        .toList();
  }

  private static Time median(List<Time> votes) {
    return without((votes.size() - 1) / 2, votes);
  }

  /** The span of the votes, less so many at each end. */
  private static Time without(int outliers, List<Time> votes) {
    long[] earliest = votes.stream().mapToLong(Time::earliestMillis).sorted().toArray();
    long[] latest = votes.stream().mapToLong(Time::latestMillis).sorted().toArray();
    return new Time(earliest[outliers], latest[votes.size() - 1 - outliers]);
  }
}
