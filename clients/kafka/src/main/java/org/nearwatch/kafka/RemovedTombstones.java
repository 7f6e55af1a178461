package org.nearwatch.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a task that may have missed a tombstone. Compaction removes one after a while, and leaves a
 * gap like any other. So each commit says when the task was last known to be up to date, and a gap
 * is trusted only within that while.
 */
final class RemovedTombstones {
  private static final Logger LOG = LoggerFactory.getLogger(RemovedTombstones.class);
  private static final Duration WAIT = Duration.ofSeconds(15);
  private static final int LOOKS_A_RETENTION = 100;

  /** Where a partition ended, at a time or later. */
  private record End(Instant at, long offset) {}

  private final Consumer<?, ?> consumer;
  private final PartitionOwnership ownership;
  private final Duration retention;
  private final Map<TopicPartition, End> ahead = new HashMap<>();

  RemovedTombstones(Consumer<?, ?> consumer, PartitionOwnership ownership, Duration retention) {
    this.consumer = consumer;
    this.ownership = ownership;
    this.retention = retention;
  }

  void checkGap(TopicPartition partition) {
    if (ageOf(partition).compareTo(retention) > 0) {
      throw new ConnectException(
          "%s has a gap, and was last read to its end at %s, so compaction may have removed a tombstone; if the topic keeps them for longer, or is not compacted, raise %s; otherwise send a tombstone for every id that may be live and should not, then stop the connector and reset its offsets"
              .formatted(partition, ownership.upToDateAt(partition), SinkSettings.RETENTION));
    }
  }

  private Duration ageOf(TopicPartition partition) {
    return Duration.between(ownership.upToDateAt(partition), Instant.now());
  }

  /** Every record before these offsets is written. */
  void wrote(ToLongFunction<TopicPartition> next) {
    List<TopicPartition> due =
        ownership.partitions().stream()
            .filter(each -> !ahead.containsKey(each))
            .filter(each -> ageOf(each).compareTo(retention.dividedBy(LOOKS_A_RETENTION)) > 0)
            .toList();
    try {
      Instant now = Instant.now();
      if (!due.isEmpty()) {
        consumer.endOffsets(due, WAIT).forEach((each, end) -> ahead.put(each, new End(now, end)));
      }
    } catch (KafkaException e) {
      LOG.warn("The partitions' ends are not known", ownership.undescribed(e));
    }
    for (TopicPartition each : ownership.partitions()) {
      End end = ahead.get(each);
      if (end != null && next.applyAsLong(each) >= end.offset()) {
        ownership.setUpToDateAt(each, end.at());
        ahead.remove(each);
      }
    }
  }

  /** They were revoked, or their offsets now mean other records. */
  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(ahead::remove);
  }
}
