package org.nearwatch.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Claim;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.kafka.TopicSources.Memory;
import org.nearwatch.kafka.TopicSources.Since;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a task whose offsets stand for writes that the cluster may no longer have. A {@link Mark}
 * is committed with each offset, so the task fails again until somebody sets the offsets, which
 * erases the marks. See journal/bug-kafka-reads-on-after-restore.md.
 *
 * <p>A restore or a forced recovery ends every claim. So no write follows one without a new claim,
 * and no claim is used without a check after it.
 *
 * <p>Old disks end no claim, but they bring a new leader. So writes count only once the log has
 * said that its leader is the one from before them, and the mark has the run of that answer. See
 * journal/bug-kafka-reads-on-after-old-disks.md.
 */
final class WrittenHistory {
  private static final Logger LOG = LoggerFactory.getLogger(WrittenHistory.class);

  /** A quiet topic would otherwise hide a restore until its next record. */
  static final Duration BETWEEN_LOOKS = Duration.ofSeconds(10);

  /**
   * A position and a run that the feed had reached, and a claim that the cluster had taken by then.
   */
  record Mark(long position, String source, long epoch, @Nullable String run) {}

  private final TopicSources sources;
  private final PartitionOwnership ownership;
  private final Duration betweenLooks;
  private long lookedNanos;

  WrittenHistory(TopicSources sources, PartitionOwnership ownership, Duration betweenLooks) {
    this.sources = sources;
    this.ownership = ownership;
    this.betweenLooks = betweenLooks;
    lookedNanos = System.nanoTime() - betweenLooks.toNanos();
  }

  /** New claims would hide that the old ones are missing. */
  void checkBeforeClaiming(Collection<TopicPartition> partitions) throws InterruptedException {
    checkClaims(partitions);
    for (TopicPartition each : partitions) {
      // One that comes of a tenure must outlast it.
      markOf(each).ifPresent(mark -> ownership.setMark(each, mark));
    }
    check(partitions);
  }

  /** An epoch never falls, so a lower one is another cluster's, or from old disks. */
  private void checkClaims(Collection<TopicPartition> partitions) throws InterruptedException {
    Map<String, Long> epochs = new HashMap<>();
    for (TopicPartition each : partitions) {
      Mark mark = markOf(each).orElse(null);
      if (mark != null) {
        if (!epochs.containsKey(mark.source())) {
          epochs.put(mark.source(), sources.epochOf(mark.source()));
        }
        if (epochs.getOrDefault(mark.source(), 0L) < mark.epoch()) {
          throw lost(each, "is another one, or was restored");
        }
      }
    }
  }

  void checkAfterClaiming(Map<TopicPartition, Claim> claims) throws InterruptedException {
    checkClaims(claims.keySet());
    Memory now = check(claims.keySet());
    claims.forEach(
        (each, claim) ->
            ownership.setMark(
                each, new Mark(now.to(), sources.of(each), claim.epoch(), now.run())));
  }

  /** Call it after writing records. If it throws, they must be written again. */
  void confirm() throws InterruptedException {
    if (!runsOf(ownership.partitions()).isEmpty() && moveOn().since() != Since.SAME_LEADER) {
      throw new RetriableException("the log has a new leader, which may lack the last writes");
    }
  }

  /** It also moves the marks on, so that they stay newer than the claims that the log forgets. */
  void checkIfDue() throws InterruptedException {
    if (System.nanoTime() - lookedNanos < betweenLooks.toNanos()
        || ownership.partitions().isEmpty()) {
      return;
    }
    try {
      checkClaims(ownership.partitions());
      moveOn();
    } catch (NearwatchException e) {
      // The writes do not depend on it, and say for themselves what is wrong.
      LOG.warn("The cluster has not said whether it was restored: {}", e.getMessage());
    }
    lookedNanos = System.nanoTime();
  }

  /** All of the task's marks move together, so that the next look needs only one call. */
  private Memory moveOn() throws InterruptedException {
    Memory now = check(ownership.partitions());
    for (TopicPartition each : ownership.partitions()) {
      markOf(each)
          .map(mark -> new Mark(now.to(), mark.source(), mark.epoch(), now.run()))
          .ifPresent(mark -> ownership.setMark(each, mark));
    }
    return now;
  }

  /** Gives how far the feed has come with no loss since the marks. */
  private Memory check(Collection<TopicPartition> partitions) throws InterruptedException {
    Map<String, Memory> byRun = new LinkedHashMap<>();
    for (String run : runsOf(partitions)) {
      byRun.put(run, sources.memory(run));
    }
    // The later answers vouch for the time of the first.
    Memory first = byRun.isEmpty() ? sources.memory(null) : byRun.values().iterator().next();
    Since worst = Since.SAME_LEADER;
    for (TopicPartition each : partitions) {
      long marked = markOf(each).map(Mark::position).orElse(first.to());
      Since since = markOf(each).map(Mark::run).map(byRun::get).map(Memory::since).orElse(worst);
      if (marked < first.from()) {
        throw lost(
            each,
            "was restored or recovered by force, or cannot tell after so many other sources'"
                + " claims");
      } else if (marked > first.to() || since == Since.LOST) {
        throw lost(each, "is another one, was restored, or has gone back to old disks");
      }
      worst = since == Since.NEW_LEADER ? since : worst;
    }
    return new Memory(first.from(), first.to(), first.run(), worst);
  }

  private List<String> runsOf(Collection<TopicPartition> partitions) {
    return partitions.stream()
        .flatMap(each -> markOf(each).map(Mark::run).stream())
        .distinct()
        .toList();
  }

  /** The offsets that 0.5.0 has committed have only a tenure, which is a claim too. */
  private Optional<Mark> markOf(TopicPartition partition) {
    return ownership
        .mark(partition)
        .or(
            () ->
                ownership.tenure(partition).stream()
                    .mapToObj(
                        epoch ->
                            new Mark(
                                epoch, sources.of(partition) + TopicSources.TENURE, epoch, null))
                    .findAny());
  }

  private static ConnectException lost(TopicPartition partition, String cause) {
    return new ConnectException(
        "the cluster may lack records of %s that were committed, since it %s; stop the connector, and reset its offsets or rewind them to before the writes that were lost"
            .formatted(partition, cause));
  }
}
