package org.nearwatch.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.nearwatch.client.Claim;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.kafka.TopicSources.Memory;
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
 * <p>Old disks end no claim, but they lack the later ones. So writes are followed by a claim that
 * only serves as their <em>witness</em>, and that goes into the marks. Two sources take turns, and
 * the last witness is checked after the next is made, so no new one can hide a loss.
 */
final class WrittenHistory {
  private static final Logger LOG = LoggerFactory.getLogger(WrittenHistory.class);

  /** A quiet topic would otherwise hide a restore until its next record. */
  static final Duration BETWEEN_LOOKS = Duration.ofSeconds(10);

  /** One takes three trips to the log, so a busy task does not make one for each poll. */
  private static final int WITNESSES_A_LOOK = 10;

  /** A position that the feed had reached, and a claim that the cluster had taken by then. */
  record Mark(long position, String source, long epoch) {}

  private final TopicSources sources;
  private final PartitionOwnership ownership;
  private final Duration betweenLooks;
  private final Runnable onWitnessed;
  private final String witnesses = "kafka:" + UUID.randomUUID() + ":witness:";
  private int turn;
  private boolean isWitnessOwed;
  private long lookedNanos;

  WrittenHistory(
      TopicSources sources,
      PartitionOwnership ownership,
      Duration betweenLooks,
      Runnable onWitnessed) {
    this.onWitnessed = onWitnessed;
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
    long position = check(claims.keySet());
    claims.forEach(
        (each, claim) ->
            ownership.setMark(each, new Mark(position, sources.of(each), claim.epoch())));
  }

  /** It also moves the marks on, so that they stay newer than the claims that the log forgets. */
  void checkIfDue(boolean hasWritten) throws InterruptedException {
    isWitnessOwed |= hasWritten;
    long due = betweenLooks.toNanos() / (isWitnessOwed ? WITNESSES_A_LOOK : 1);
    if (System.nanoTime() - lookedNanos < due || ownership.partitions().isEmpty()) {
      return;
    }
    try {
      String witness = witnesses + turn;
      Long epoch = isWitnessOwed ? sources.note(witness) : null;
      checkClaims(ownership.partitions());
      long position = check(ownership.partitions());
      for (TopicPartition each : ownership.partitions()) {
        markOf(each)
            .map(
                mark ->
                    epoch == null
                        ? new Mark(position, mark.source(), mark.epoch())
                        : new Mark(position, witness, epoch))
            .ifPresent(mark -> ownership.setMark(each, mark));
      }
      if (isWitnessOwed) {
        turn = 1 - turn;
        isWitnessOwed = false;
        onWitnessed.run();
      }
    } catch (NearwatchException e) {
      // The writes do not depend on it, and say for themselves what is wrong.
      LOG.warn("The cluster has not said whether it was restored: {}", e.getMessage());
    }
    lookedNanos = System.nanoTime();
  }

  boolean isWitnessOwed() {
    return isWitnessOwed;
  }

  /** Gives a position that the feed has reached with no loss since the marks. */
  private long check(Collection<TopicPartition> partitions) throws InterruptedException {
    Memory memory = sources.memory();
    for (TopicPartition each : partitions) {
      long marked = markOf(each).map(Mark::position).orElse(memory.to());
      if (marked < memory.from()) {
        throw lost(
            each,
            "was restored or recovered by force, or cannot tell after so many other sources'"
                + " claims");
      } else if (marked > memory.to()) {
        throw lost(each, "is another one, or was restored");
      }
    }
    return memory.to();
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
                            new Mark(epoch, sources.of(partition) + TopicSources.TENURE, epoch))
                    .findAny());
  }

  private static ConnectException lost(TopicPartition partition, String cause) {
    return new ConnectException(
        "the cluster may lack records of %s that were committed, since it %s; stop the connector, and reset its offsets or rewind them to before the writes that were lost"
            .formatted(partition, cause));
  }
}
