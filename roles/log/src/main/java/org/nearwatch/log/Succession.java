package org.nearwatch.log;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.PresenceBoard;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Loop;

/**
 * Says to whom a leader that is late should give way. All log nodes apply the same entries at about
 * the same time, so their times for that compare their machines, whatever the load is or has been.
 * So do their waits for their disks, since no write is committed before the leader has synced it.
 * See journal/log-slow-leader.md.
 */
final class Succession {
  /**
   * Several usual answers, and half of what {@link WriterCredit} lets writes wait in a full log.
   */
  static final long LATE_MILLIS = 150;

  /**
   * A hand-over pauses writes too. And one pause of the collector shows in the sums for so long.
   */
  static final long PATIENCE_MILLIS = 2000;

  /** Longer than a surge. What is slow may be a link or Raft's threads, which only leaders use. */
  static final long TRIAL_MILLIS = 10_000;

  /**
   * For so long a node that has given way reports no better a time than it had then. To lead is
   * more work, so in an overload it would otherwise seem quicker than its heir.
   */
  static final long REMEMBER_MILLIS = 300_000;

  /** Halfway to a machine that has half its time. */
  private static final double MUCH = 1.5;

  /** Between a sound disk and one that takes a tenth of a second for each sync. */
  private static final double MUCH_SYNC_MILLIS = 20;

  private static final long REVIEW_MILLIS = 100;

  /** What is left of the sums after a review, so that they cover about a second. */
  private static final double FADE = 0.9;

  private final Loop loop;
  private final PresenceBoard board;
  private final String self;
  private final List<String> others;
  private final BooleanSupplier leading;
  private final LongSupplier waitMillis;
  private double nanos;
  private double bytes;
  private double remembered;
  private long rememberedUntilMillis;

  /** For how long it has led and been late, or on time. One of them is 0. */
  private long lateMillis;

  private long onTimeMillis;

  /** For how long it has been late while another node was much quicker. */
  private long outpacedMillis;

  /** It has been on time as this leader, so the lateness is not one that it has inherited. */
  private boolean hasKeptUp;

  private long reviewedAtMillis;
  private List<String> heirs = List.of();

  /** {@code waitMillis} gives how long writes now wait for this node, if it leads. */
  Succession(
      Loop loop,
      PresenceBoard board,
      String self,
      List<String> others,
      BooleanSupplier leading,
      LongSupplier waitMillis) {
    this.loop = loop;
    this.board = board;
    this.self = self;
    this.others = others;
    this.leading = leading;
    this.waitMillis = waitMillis;
    reviewedAtMillis = loop.nowMillis();
    rememberedUntilMillis = reviewedAtMillis;
    loop.every(REVIEW_MILLIS, this::review);
  }

  void applied(int entryBytes, long tookNanos) {
    bytes += entryBytes;
    nanos += tookNanos;
  }

  /** The nodes that should lead in place of this one, if any should. */
  List<String> heirs() {
    return heirs;
  }

  void report(NodeStatus.Builder status) {
    double least = loop.nowMillis() < rememberedUntilMillis ? remembered : 0;
    status.figure(Signal.FEED_APPLY_NANOS_PER_BYTE, Math.max(least, nanosPerByte()));
  }

  private double nanosPerByte() {
    return nanos / Math.max(1, bytes);
  }

  private void review() {
    long now = loop.nowMillis();
    // One pause, however long, shows nothing.
    long step = Math.min(now - reviewedAtMillis, PATIENCE_MILLIS / 4);
    reviewedAtMillis = now;
    boolean leads = leading.getAsBoolean();
    boolean late = waitMillis.getAsLong() >= LATE_MILLIS;
    if (!leads && !heirs.isEmpty()) {
      remembered = nanosPerByte();
      rememberedUntilMillis = now + REMEMBER_MILLIS;
    }
    lateMillis = leads && late ? lateMillis + step : 0;
    onTimeMillis = leads && !late ? onTimeMillis + step : 0;
    hasKeptUp = leads && (hasKeptUp || onTimeMillis >= PATIENCE_MILLIS);
    List<String> quicker = lateMillis > 0 ? othersThat(this::isMuchQuicker) : List.of();
    outpacedMillis = quicker.isEmpty() ? 0 : outpacedMillis + step;
    heirs = outpacedMillis >= PATIENCE_MILLIS ? quicker : List.of();
    if (heirs.isEmpty() && hasKeptUp && lateMillis >= TRIAL_MILLIS) {
      heirs = othersThat(this::isNoSlower);
    }
    nanos *= FADE;
    bytes *= FADE;
  }

  private List<String> othersThat(Predicate<NodeStatus> wanted) {
    return others.stream()
        .filter(
            name -> {
              NodeStatus status = board.current(name);
              return status != null && status.ready() && wanted.test(status);
            })
        .toList();
  }

  private boolean isMuchQuicker(NodeStatus other) {
    double longerSync = longerSyncMillis(other);
    return longerSync < -MUCH_SYNC_MILLIS
        ? applies(other, MUCH)
        : longerSync <= MUCH_SYNC_MILLIS && applies(other, 1 / MUCH);
  }

  private boolean isNoSlower(NodeStatus other) {
    return longerSyncMillis(other) <= MUCH_SYNC_MILLIS && applies(other, 1);
  }

  /** Whether it takes at most this multiple of this node's time. */
  private boolean applies(NodeStatus other, double multiple) {
    return other.get(Signal.FEED_APPLY_NANOS_PER_BYTE, Double.POSITIVE_INFINITY)
        <= multiple * nanosPerByte();
  }

  private double longerSyncMillis(NodeStatus other) {
    NodeStatus own = board.last(self);
    return other.get(Signal.FEED_SYNC_WAIT_MILLIS)
        - (own == null ? 0 : own.get(Signal.FEED_SYNC_WAIT_MILLIS));
  }
}
