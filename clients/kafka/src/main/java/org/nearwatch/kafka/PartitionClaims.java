package org.nearwatch.kafka;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Claim;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the tasks that had a partition before this one. See journal/kafka-fencing.md.
 *
 * <p>A claim is used only if Kafka confirms, after it was made, that the task owns the partition.
 * So every later owner claims later, and ends it. A task that was replaced can still claim, but
 * then writes nothing, and the owner only has to claim again.
 *
 * <p>Kafka orders only the tasks of one connector. So a connector that is new to a partition also
 * claims a second source, once, and that epoch is its <em>tenure</em>. A claim is used only if the
 * tenure still held after it was made. A tenure is refused if a connector that began later has one.
 */
final class PartitionClaims {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionClaims.class);

  /**
   * Each takes up to six calls, and Connect must poll again before Kafka takes the partitions away.
   */
  private static final int CLAIMS_A_POLL = 200;

  private final Nearwatch client;
  private final PartitionOwnership ownership;
  private final Map<TopicPartition, Claim> held = new HashMap<>();
  private final TopicSources sources;
  private final @Nullable PartitionCounts counts;
  private final WrittenHistory history;

  PartitionClaims(
      TopicSources sources,
      PartitionOwnership ownership,
      @Nullable PartitionCounts counts,
      WrittenHistory history) {
    this.history = history;
    this.sources = sources;
    this.counts = counts;
    client = sources.client();
    this.ownership = ownership;
  }

  /** Claims all the task's partitions that it does not hold, and gives each record's claim. */
  Function<SinkRecord, Claim> holdFor(Map<TopicPartition, Long> unwritten)
      throws InterruptedException {
    List<TopicPartition> wanted =
        ownership.partitions().stream()
            .filter(each -> !held.containsKey(each))
            .limit(CLAIMS_A_POLL)
            .toList();
    if (!wanted.isEmpty()) {
      // This one keeps a task that is cut off from Kafka from disturbing its successor.
      ownership.prove(wanted, unwritten);
      history.checkBeforeClaiming(wanted);
      Map<TopicPartition, Claim> made = new HashMap<>();
      for (TopicPartition each : wanted) {
        made.put(each, claim(each, unwritten));
      }
      history.checkAfterClaiming(made);
      ownership.prove(wanted, unwritten);
      if (counts != null) {
        for (String topic : wanted.stream().map(TopicPartition::topic).distinct().toList()) {
          counts.compareWithCluster(topic);
        }
      }
      // A tenure that the log has forgotten is claimed anew only now that Kafka has too.
      made.keySet().removeIf(each -> ownership.tenure(each).isEmpty());
      held.putAll(made);
      LOG.info("Claimed {}, so no task that had them before can write", made.keySet());
    }
    if (!held.keySet().containsAll(ownership.partitions())) {
      throw new RetriableException("more partitions are still to be claimed");
    }
    return record -> requireNonNull(held.get(PartitionOwnership.partitionOf(record)));
  }

  private Claim claim(TopicPartition partition, Map<TopicPartition, Long> unwritten)
      throws InterruptedException {
    String source = sources.of(partition);
    var newcomer = ownership.newcomer(partition).orElse(null);
    if (newcomer != null) {
      Claim tenure;
      try {
        tenure =
            client.claim(source + TopicSources.TENURE, newcomer.began(), newcomer.key() + source);
      } catch (NearwatchException e) {
        if (e.isFenced()) {
          if (!sources.isForgotten(sources.epochOf(source + TopicSources.TENURE))) {
            throw replaced(partition, unwritten);
          }
          ownership.beginAnew(partition);
        }
        throw e;
      }
      ownership.setTenure(partition, tenure.epoch());
    }
    Claim claim = client.claim(source);
    long newest = sources.epochOf(source + TopicSources.TENURE);
    long own = ownership.tenure(partition).orElseThrow();
    if (newest == own) {
      return claim;
    } else if (newest < own || sources.isForgotten(newest)) {
      // Nobody has come later: the source was renamed, or the log has forgotten it.
      ownership.beginAnew(partition);
      return claim;
    }
    throw replaced(partition, unwritten);
  }

  private ConnectException replaced(TopicPartition partition, Map<TopicPartition, Long> unwritten) {
    // A task that has lost the partition may only have seen the tenure of its own successor.
    ownership.prove(List.of(partition), unwritten);
    return new ConnectException(
        "a newer connector has taken over %s, and this one would undo its writes; delete this one, or reset its offsets to take the topic back, or give each its own %s if their ids differ"
            .formatted(partition, SinkSettings.SOURCE));
  }

  void drop(Collection<TopicPartition> partitions) {
    partitions.forEach(held::remove);
  }
}
