package org.nearwatch.log;

import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Env;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when the log must refuse writes for want of disk: when a majority is short of room, or this
 * node is and no majority with room is up. One full disk stops no writes, since a leader that has
 * it goes on in its reserve until it has handed over.
 */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final String SHORT_FIGURE = "feed_disk_short";

  /** The heaviest feed writes a tenth of the default reserve in this time. */
  private static final long MEASURE_MILLIS = 250;

  private final Env env;
  private final PresenceBoard board;
  private final String name;
  private final List<NodeSpec> others;
  private final long reserveBytes;
  private long freeBytes = Long.MAX_VALUE;
  private List<String> shortOnes = List.of();
  private boolean majorityHasRoom;

  DiskSpace(Env env, ClusterSpec spec, NodeSpec self, PresenceBoard board) {
    this.env = env;
    this.board = board;
    name = self.name();
    others =
        spec.withRole(Role.LOG).stream().filter(log -> !log.name().equals(self.name())).toList();
    reserveBytes = spec.settings().get(Setting.DISK_RESERVE_BYTES);
    measure();
  }

  boolean isShort() {
    return isMajority(shortOnes) || (isShortHere() && !majorityHasRoom);
  }

  /** The names of the log nodes that are short of room, for a refusal. */
  String shortNodes() {
    return String.join(", ", shortOnes);
  }

  void report(NodeStatus.Builder status) {
    status.figure(SHORT_FIGURE, figure());
    if (isShortHere()) {
      status.trouble(
          isShort() ? Trouble.Harm.NO_WRITES : Trouble.Harm.AT_RISK,
          "its disk has less than disk_reserve_bytes free, "
              + (isShort()
                  ? "and no two log nodes that are up have more, so posts and subscribes may be"
                      + " refused"
                  : "so it will not lead the log")
              + ": free space on that disk");
    }
  }

  boolean isShortHere() {
    return freeBytes < reserveBytes;
  }

  /** Whether it is short or soon will be, which leaves time to trim before writes are refused. */
  boolean isTightHere() {
    return freeBytes / 2 < reserveBytes;
  }

  private void measure() {
    env.loop().offload(env.disk()::freeBytes, this::measured, _ -> measured(0));
  }

  private void measured(long free) {
    boolean was = isShortHere();
    freeBytes = free;
    if (isShortHere() && !was) {
      LOG.error("only {} bytes of disk are free, and {} are to be kept so", free, reserveBytes);
    } else if (was && !isShortHere()) {
      LOG.info("the disk has room again");
    }
    shortOnes = thoseThatSay(board::last, 1);
    majorityHasRoom = isMajority(thoseThatSay(board::current, 0));
    env.loop().schedule(MEASURE_MILLIS, this::measure);
  }

  /** This node counts as it is now, since its own status is older. */
  private List<String> thoseThatSay(
      Function<String, @Nullable NodeStatus> statuses, double figure) {
    SortedSet<String> names = new TreeSet<>(figure() == figure ? List.of(name) : List.of());
    for (NodeSpec other : others) {
      NodeStatus status = statuses.apply(other.name());
      if (status != null && status.figures().getOrDefault(SHORT_FIGURE, 0.0) == figure) {
        names.add(other.name());
      }
    }
    return List.copyOf(names);
  }

  private boolean isMajority(List<String> names) {
    return 2 * names.size() > others.size() + 1;
  }

  private int figure() {
    return isShortHere() ? 1 : 0;
  }
}
