package org.nearwatch.kafka;

import static org.nearwatch.kafka.PartitionOwnership.partitionOf;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Fails a task whose next records Kafka has deleted. The consumer jumps to the oldest that is left.
 * Compaction and transactions leave gaps too, but do not move a partition's start.
 */
final class DeletedRecords {
  private static final Duration WAIT = Duration.ofSeconds(15);

  /** The last record that was given ends at {@code given}, and none lies before {@code next}. */
  private record Reached(long given, long next) {}

  private final Consumer<?, ?> consumer;
  private final PartitionOwnership ownership;
  private final RemovedTombstones tombstones;
  private final Map<TopicPartition, Reached> reached = new HashMap<>();

  DeletedRecords(
      Consumer<?, ?> consumer, PartitionOwnership ownership, RemovedTombstones tombstones) {
    this.tombstones = tombstones;
    this.consumer = consumer;
    this.ownership = ownership;
  }

  /** For each poll, once the notes are read, and before anything is written or committed. */
  void check(List<SinkRecord> poll) {
    Map<TopicPartition, Long> firsts = new HashMap<>();
    Map<TopicPartition, Reached> after = new HashMap<>();
    for (SinkRecord record : poll) {
      long end = record.originalKafkaOffset() + 1;
      firsts.putIfAbsent(partitionOf(record), record.originalKafkaOffset());
      Reached before = after.put(partitionOf(record), new Reached(end, end));
      if (before != null && before.next() < record.originalKafkaOffset()) {
        tombstones.checkGap(partitionOf(record));
      }
    }
    Map<TopicPartition, Long> gaps = new HashMap<>();
    Map<TopicPartition, Long> starts;
    try {
      for (TopicPartition each : ownership.partitions()) {
        long first = firsts.computeIfAbsent(each, empty -> consumer.position(empty, WAIT));
        long resumed = ownership.resumedAt(each).orElse(first);
        Reached before = reached.computeIfAbsent(each, unused -> new Reached(resumed, resumed));
        if (first > before.next()) {
          gaps.put(each, before.next());
          after.putIfAbsent(each, new Reached(before.given(), first));
        }
      }
      starts = gaps.isEmpty() ? Map.of() : consumer.beginningOffsets(gaps.keySet(), WAIT);
    } catch (KafkaException e) {
      throw ownership.undescribed(e);
    }
    gaps.forEach(
        (each, next) -> {
          if (starts.getOrDefault(each, 0L) > next) {
            throw new ConnectException(
                "Kafka has deleted the offsets %d to %d of %s before they were written; send the live listings again, and a tombstone for every other id that may be live, then stop the connector and reset its offsets"
                    .formatted(next, starts.getOrDefault(each, 0L) - 1, each));
          }
          tombstones.checkGap(each);
        });
    reached.putAll(after);
  }

  /** All that was checked is written. */
  void written() {
    tombstones.wrote(each -> reached.getOrDefault(each, new Reached(0, 0)).next());
  }

  /** What to commit for Connect's offset, so that a transaction's last mark is no gap later. */
  long pastGap(TopicPartition partition, long offset) {
    Reached last = reached.get(partition);
    return last != null && last.given() == offset ? last.next() : offset;
  }

  void rewind(Map<TopicPartition, Long> offsets) {
    offsets.forEach((each, offset) -> reached.put(each, new Reached(offset, offset)));
    tombstones.forget(offsets.keySet());
  }

  void revoke(Collection<TopicPartition> partitions) {
    partitions.forEach(reached::remove);
    tombstones.forget(partitions);
  }
}
