package org.nearwatch.log;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when the log must refuse writes for want of disk: when a majority is short of room, or this
 * node is and no majority with room is up. One full disk stops no writes, since a leader that has
 * it goes on in its reserve until it has handed over.
 *
 * <p>Half of the reserve is for unsubscribes, which make room on the matchers. The rest is for the
 * plan records that end the shortage.
 */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  /** The heaviest feed writes a tenth of the default reserve in this time. */
  private static final long MEASURE_MILLIS = 250;

  private static final long UNMEASURED = Long.MAX_VALUE;

  private final Env env;
  private final PresenceBoard board;
  private final String name;
  private final String host;
  private final List<NodeSpec> others;
  private final long reserveBytes;
  private final Supplier<Trimming.@Nullable Hold> hold;
  private final Level reserve;
  private final Level halfReserve;
  private long freeBytes = UNMEASURED;

  /** A store node on this host refuses posts unless so much more is free than the reserve. */
  private long mergeBytes;

  /** Why the feed takes so much room, if that is so and this node's disk is tight. */
  private Trimming.@Nullable Hold blamed;

  /** {@code hold} gives what keeps the feed longer than its retention, if anything does. */
  DiskSpace(
      Env env,
      ClusterSpec spec,
      NodeSpec self,
      PresenceBoard board,
      Supplier<Trimming.@Nullable Hold> hold) {
    this.env = env;
    this.board = board;
    this.hold = hold;
    name = self.name();
    host = self.host();
    others =
        spec.withRole(Role.LOG).stream().filter(log -> !log.name().equals(self.name())).toList();
    reserveBytes = spec.settings().get(Setting.DISK_RESERVE_BYTES);
    reserve = new Level(Signal.FEED_DISK_SHORT, reserveBytes);
    halfReserve = new Level(Signal.FEED_DISK_SPENT, reserveBytes / 2);
    measure();
  }

  boolean refusesPosts() {
    return reserve.stopsWrites();
  }

  boolean refusesUnsubscribes() {
    return halfReserve.stopsWrites();
  }

  /** The cause of a refusal, in words for its sender. */
  String refusal() {
    String cause = blamed == null ? null : blamed.cause();
    return "the log's disk is nearly full on "
        + String.join(", ", reserve.below)
        + (cause == null ? "" : ", since " + cause);
  }

  void report(NodeStatus.Builder status) {
    status.figure(reserve.figure, reserve.ownFigure());
    status.figure(halfReserve.figure, halfReserve.ownFigure());
    Trouble.Harm harm = refusesPosts() ? Trouble.Harm.NO_WRITES : Trouble.Harm.AT_RISK;
    if (isShortHere()) {
      status.trouble(
          harm,
          "its disk has less than disk_reserve_bytes free, "
              + (others.isEmpty()
                  ? "so posts and subscribes are refused"
                  : refusesPosts()
                      ? "and no %s log nodes that are up have more, so posts and subscribes may be refused"
                          .formatted(others.size() > 2 ? "three" : "two")
                      : "so it will not lead the log")
              + ": free space on that disk");
    }
    if (blamed != null && blamed.cause() != null && (isShortHere() || blamed.lasting())) {
      status.trouble(harm, "its disk is filling, since " + blamed.cause());
    }
  }

  boolean isShortHere() {
    return reserve.isBelowHere();
  }

  /** Whether it is short or soon will be, which leaves time to trim before writes are refused. */
  boolean isTightHere() {
    return (freeBytes - mergeBytes) / 2 < reserveBytes;
  }

  /**
   * What may still be filled with feed that nobody needs. It leaves the disk well short of tight.
   */
  double spareBytes() {
    return freeBytes == UNMEASURED ? 0 : freeBytes - mergeBytes - 3.0 * reserveBytes;
  }

  private void measure() {
    env.loop().offload(env.disk()::freeBytes, this::measured, _ -> measured(0));
  }

  private void measured(long free) {
    boolean was = isShortHere();
    freeBytes = free;
    mergeBytes = mergeBytesHere();
    if (isShortHere() && !was) {
      LOG.error("only {} bytes of disk are free, and {} are to be kept so", free, reserveBytes);
    } else if (was && !isShortHere()) {
      LOG.info("the disk has room again");
    }
    reserve.survey();
    halfReserve.survey();
    blamed = isTightHere() || refusesPosts() ? hold.get() : null;
    env.loop().schedule(MEASURE_MILLIS, this::measure);
  }

  /** Nodes of one host are taken to share its disk. */
  private long mergeBytesHere() {
    return (long)
        board.roster().sightings().values().stream()
            .map(Roster.Sighting::status)
            .filter(each -> each.node().host().equals(host))
            .mapToDouble(each -> each.get(Signal.DISK_MERGE_BYTES))
            .reduce(0, Math::max);
  }

  /** An amount of free space, and which log nodes have less. */
  private final class Level {
    private final Signal figure;
    private final long bytes;
    private List<String> below = List.of();
    private boolean majorityIsAbove;

    Level(Signal figure, long bytes) {
      this.figure = figure;
      this.bytes = bytes;
    }

    boolean stopsWrites() {
      return isMajority(below) || (isBelowHere() && !majorityIsAbove);
    }

    boolean isBelowHere() {
      return freeBytes < bytes;
    }

    int ownFigure() {
      return isBelowHere() ? 1 : 0;
    }

    void survey() {
      below = thoseThatSay(board::last, 1);
      majorityIsAbove = isMajority(thoseThatSay(board::current, 0));
    }

    /** This node counts as it is now, since its own status is older. */
    private List<String> thoseThatSay(
        Function<String, @Nullable NodeStatus> statuses, double value) {
      SortedSet<String> names = new TreeSet<>(ownFigure() == value ? List.of(name) : List.of());
      for (NodeSpec other : others) {
        NodeStatus status = statuses.apply(other.name());
        if (status != null && status.get(figure) == value) {
          names.add(other.name());
        }
      }
      return List.copyOf(names);
    }

    private boolean isMajority(List<String> names) {
      return 2 * names.size() > others.size() + 1;
    }
  }
}
