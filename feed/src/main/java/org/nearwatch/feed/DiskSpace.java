package org.nearwatch.feed;

import java.util.List;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Env;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says when the log must refuse writes for want of disk: when this node is short of room, or so
 * many others are that no majority has any. One follower's full disk stops only that follower.
 */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);
  private static final String SHORT_FIGURE = "feed_disk_short";
  private static final long MEASURE_MILLIS = 250;

  private final Env env;
  private final PresenceBoard board;
  private final List<NodeSpec> logs;
  private final long reserveBytes;
  private long freeBytes = Long.MAX_VALUE;
  private boolean majorityShort;

  DiskSpace(Env env, ClusterSpec spec, PresenceBoard board) {
    this.env = env;
    this.board = board;
    logs = spec.withRole(Role.LOG);
    reserveBytes = spec.settings().get(Setting.DISK_RESERVE_BYTES);
    measure();
  }

  boolean isShort() {
    return isShortHere() || majorityShort;
  }

  void report(NodeStatus.Builder status) {
    status.figure(SHORT_FIGURE, isShortHere() ? 1 : 0);
  }

  private boolean isShortHere() {
    return freeBytes < reserveBytes;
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
    majorityShort = 2 * logs.stream().filter(this::saysShort).count() > logs.size();
    env.loop().schedule(MEASURE_MILLIS, this::measure);
  }

  private boolean saysShort(NodeSpec log) {
    NodeStatus status = board.last(log.name());
    return status != null && status.figures().getOrDefault(SHORT_FIGURE, 0.0) > 0;
  }
}
