package org.nearwatch.bench.check;

import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.nearwatch.bench.report.Latencies;
import org.nearwatch.bench.report.Report;
import org.nearwatch.bench.report.Report.ClusterSample;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Atlas;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Lives;
import org.nearwatch.workload.Schedule;
import org.nearwatch.workload.Tidewell;

/**
 * The wait for each change of a checked subscription's true result: from the write's scheduled
 * send, or the time of the expiry, to the first result, end or progress at or past its position. A
 * result that the cluster skipped therefore still counts.
 */
public final class ChangeWaits {
  /** The classes that are reported. A wait counts in every class that describes it. */
  public enum Kind {
    /** Every wait but those of slow readers and of the flood. */
    ALL,
    /** Neither in the hotspot nor in the surge. */
    ORDINARY,
    /** The subscription stands within two standard deviations of the hotspot of that moment. */
    HOTSPOT,
    /** The subscription is one of the surge. */
    SURGE,
    /** Ordinary or in the hotspot. */
    OUTSIDE_SURGE,
    /**
     * The post was due before the subscription's first result, so the wait includes the opening.
     */
    JOINING,
    /** A migration finished, or the cluster was not healthy, within two seconds of the post. */
    MOVED_OR_FAILED_OVER,
    /**
     * The stream lost its connection during the wait, or took over from one that had none all that
     * time.
     */
    RECONNECTED,
    /** The stream kept its connection, so its gateway lived. */
    KEPT_CONNECTION,
    /** The stream was read slowly on purpose. Such a wait is in no other class. */
    SLOW_READERS,
    /** A new post. This and the next three are left empty where posts never leave. */
    POST,
    /** An edit took a post out of the result, put one in, or both. */
    EDIT,
    /** A withdrawal. */
    WITHDRAWAL,
    /** An expiry, from when it was due. */
    EXPIRY,
    /** The leaving of one of the dealer's posts, or of those among the crowd. */
    HEAP,
    /** Due within two seconds after a heap left, for a subscription that loses nothing by any. */
    BYSTANDERS,
    /** A post of the flood, from when it was first sent. Such a wait is in no other class. */
    FLOOD
  }

  /** The promised freshness: a move that is this near in time may have caused the wait. */
  private static final int DISTURBED_SECONDS = 2;

  private final Map<Kind, Latencies> waits = new EnumMap<>(Kind.class);
  private final BitSet disturbed = new BitSet();
  private final Atlas atlas;
  private final Lives lives;
  private final int runSeconds;
  private final int runMillis;
  private final int endMillis;
  private final Violations violations;

  ChangeWaits(Report first, Tidewell tidewell, Violations violations) {
    atlas = tidewell.atlas();
    lives = tidewell.lives();
    runSeconds = first.run().seconds();
    this.violations = violations;
    runMillis = first.times().runMillis();
    endMillis = first.times().endMillis();
    for (Kind kind : Kind.values()) {
      waits.put(kind, new Latencies());
    }
    List<ClusterSample> samples = first.cluster();
    for (int i = 0; i < samples.size(); i++) {
      ClusterSample sample = samples.get(i);
      if (!sample.healthy() || (i > 0 && sample.moves() > samples.get(i - 1).moves())) {
        disturbed.set(
            Math.max(0, sample.second() - DISTURBED_SECONDS), sample.second() + DISTURBED_SECONDS);
      }
    }
  }

  /** Returns the waits of one class, by the second after loading in which the post was due. */
  public Latencies of(Kind kind) {
    return Objects.requireNonNull(waits.get(kind));
  }

  /** Adds a subscription's waits. It has several watches if it was handed between streams. */
  void measure(TrueHistory truth, List<StreamView> watches) {
    if (watches.isEmpty()) {
      return;
    }
    int joinedMillis =
        watches.stream().mapToInt(watch -> watch.reachedMillis(0)).min().orElseThrow();
    boolean bystander = truth.changes.stream().noneMatch(PostEvent::leavesInHeap);
    for (PostEvent change : truth.changes) {
      if (change.dueMillis() < Math.max(runMillis, truth.checked.lateWatchMillis())
          || change.dueMillis() >= runMillis + 1000 * runSeconds
          || change.position() > truth.checked.watchedThrough()) {
        continue;
      }
      StreamView quickest =
          watches.stream()
              .min(Comparator.comparingInt(watch -> watch.reachedMillis(change.position())))
              .orElseThrow();
      int reachedMillis = quickest.reachedMillis(change.position());
      if (reachedMillis == StreamView.NEVER) {
        reachedMillis = endMillis;
        violations.add(
            Promise.COMPLETES,
            "%s was never shown position %d".formatted(ResultCheck.name(truth), change.position()));
      }
      int second = (change.dueMillis() - runMillis) / 1000;
      for (Kind kind : Kind.values()) {
        if (quickest.stream().slow()
            ? kind == Kind.SLOW_READERS
            : describes(
                kind,
                truth.subscription,
                change,
                bystander,
                joinedMillis,
                lostConnection(quickest, watches, change.dueMillis(), reachedMillis))) {
          of(kind).add(second, reachedMillis - change.dueMillis(), 1);
        }
      }
    }
  }

  /** A stream that began after the post stands in for earlier ones that were cut off throughout. */
  private static boolean lostConnection(
      StreamView quickest, List<StreamView> watches, int dueMillis, int reachedMillis) {
    boolean tookOver = watches.size() > 1 && quickest.reachedMillis(0) > dueMillis;
    return quickest.brokeBetween(dueMillis, reachedMillis)
        || (tookOver
            && watches.stream()
                .filter(watch -> !watch.equals(quickest))
                .allMatch(watch -> watch.wasBrokenThrough(dueMillis, reachedMillis)));
  }

  private boolean describes(
      Kind kind,
      GeneratedSubscription subscription,
      PostEvent change,
      boolean bystander,
      int joinedMillis,
      boolean broke) {
    if (change.cause() == PostEvent.Cause.FLOOD) {
      return kind == Kind.FLOOD;
    }
    int dueMillis = change.dueMillis();
    boolean surge = subscription.number() >= Schedule.FIRST_SURGE_SUBSCRIPTION;
    double seconds = (dueMillis - runMillis) / 1e3;
    return switch (kind) {
      case ALL -> true;
      case ORDINARY -> !surge && !inHotspot(subscription, seconds);
      case HOTSPOT -> !surge && inHotspot(subscription, seconds);
      case SURGE -> surge;
      case OUTSIDE_SURGE -> !surge;
      case JOINING -> dueMillis < joinedMillis;
      case MOVED_OR_FAILED_OVER -> disturbed.get((int) seconds);
      case RECONNECTED -> broke;
      case KEPT_CONNECTION -> !broke;
      case SLOW_READERS, FLOOD -> false;
      case POST -> change.cause() == PostEvent.Cause.POST && lives.postsLeave();
      case EDIT -> change.cause() == PostEvent.Cause.EDIT;
      case WITHDRAWAL -> change.cause() == PostEvent.Cause.WITHDRAWAL;
      case EXPIRY -> change.cause() == PostEvent.Cause.EXPIRY;
      case HEAP -> change.leavesInHeap();
      case BYSTANDERS -> bystander && followsHeap(seconds);
    };
  }

  private boolean followsHeap(double seconds) {
    return lives.heaps().stream()
        .anyMatch(
            heap ->
                heap.departuresBefore(seconds)
                    > heap.departuresBefore(seconds - DISTURBED_SECONDS));
  }

  private boolean inHotspot(GeneratedSubscription subscription, double seconds) {
    return atlas.inHotspot(atlas.hotspotCity(seconds), subscription.latE7(), subscription.lonE7());
  }
}
