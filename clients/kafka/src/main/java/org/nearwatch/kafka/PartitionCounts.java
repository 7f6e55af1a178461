package org.nearwatch.kafka;

import static java.util.Objects.requireNonNull;
import static org.nearwatch.kafka.PartitionOwnership.partitionOf;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Refuses a topic whose count of partitions has changed, since that moves keys and ends their
 * order. Kafka keeps no history of the count, so the operator must declare the first. Lest that be
 * raised along with the topic, it is also kept with the connector's offsets, which outlast a
 * restore, and in the cluster, which outlasts a rewind. See journal/bug-kafka-grown-topic.md.
 */
final class PartitionCounts {
  private static final Duration WAIT = Duration.ofSeconds(15);

  /** A listing has all topics, so a task that keeps up must not ask for one at each poll. */
  private static final Duration BETWEEN_LISTINGS = Duration.ofMillis(200);

  /** Offsets yet to be read, whose records were all there before the count was last asked for. */
  private record Counted(long from, long to) {}

  private final Consumer<?, ?> consumer;
  private final PartitionOwnership ownership;
  private final TopicSources sources;
  private final DeclaredCounts declared;

  private final Map<String, Integer> counts = new HashMap<>();
  private final Map<TopicPartition, Counted> counted = new HashMap<>();
  private long nextListingNanos = System.nanoTime();

  PartitionCounts(
      Consumer<?, ?> consumer,
      PartitionOwnership ownership,
      TopicSources sources,
      DeclaredCounts declared) {
    this.declared = declared;
    this.consumer = consumer;
    this.ownership = ownership;
    this.sources = sources;
  }

  /** For each poll, before any of it is written. */
  void check(List<SinkRecord> poll) throws InterruptedException {
    try {
      boolean isCounted =
          ownership.partitions().stream().allMatch(each -> counts.containsKey(each.topic()))
              && poll.stream().allMatch(this::isCounted);
      if (!isCounted) {
        recount(poll);
      }
      for (SinkRecord record : poll) {
        counted.computeIfPresent(
            partitionOf(record),
            (unused, span) -> new Counted(record.originalKafkaOffset() + 1, span.to()));
      }
      ownership.readNotes(ownership.partitions());
      for (TopicPartition each : ownership.partitions()) {
        int count = countOf(each.topic());
        if (declared.of(each.topic()) != count) {
          throw refusal(
              "%s has %d partitions, but by %s it was made with %d (correct that setting only if the topic has always had %2$d)"
                  .formatted(
                      each.topic(), count, SinkSettings.PARTITIONS, declared.of(each.topic())));
        } else if (ownership.firstCount(each, count) != count) {
          throw changed(each.topic());
        }
      }
    } catch (ConnectException e) {
      throw e;
    } catch (KafkaException e) {
      throw ownership.undescribed(e);
    }
  }

  /** Its topic was made anew. */
  void forget(TopicPartition partition) {
    counted.remove(partition);
  }

  private boolean isCounted(SinkRecord record) {
    Counted span = counted.getOrDefault(partitionOf(record), new Counted(0, 0));
    return span.from() <= record.originalKafkaOffset() && record.originalKafkaOffset() < span.to();
  }

  /** Only a listing is sure to ask a broker. What the consumer knows can be five minutes old. */
  private void recount(List<SinkRecord> poll) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nextListingNanos - System.nanoTime());
    Map<TopicPartition, Long> ends =
        consumer.endOffsets(
            poll.stream().map(PartitionOwnership::partitionOf).distinct().toList(), WAIT);
    Map<String, List<PartitionInfo>> all = consumer.listTopics(WAIT);
    nextListingNanos = System.nanoTime() + BETWEEN_LISTINGS.toNanos();
    counts.clear();
    for (TopicPartition each : ownership.partitions()) {
      List<PartitionInfo> partitions = all.getOrDefault(each.topic(), List.of());
      if (!partitions.isEmpty()) {
        counts.put(each.topic(), partitions.size());
      }
    }
    ends.forEach((partition, end) -> counted.put(partition, new Counted(0, end)));
  }

  private int countOf(String topic) {
    if (!counts.containsKey(topic)) {
      throw new RetriableException("Kafka does not list the topic " + topic);
    }
    return requireNonNull(counts.get(topic));
  }

  /**
   * For a topic that was checked, whenever the task claims any of it. One source says that a count
   * was noted, and another's name says which.
   */
  void compareWithCluster(String topic) throws InterruptedException {
    String any = sources.of(topic, "partitions");
    String present = any + ":" + countOf(topic);
    if (sources.isForgotten(sources.epochOf(any))) {
      // First, for the tasks that look meanwhile. And last, since the log forgets oldest first.
      for (String source : List.of(present, any, present)) {
        sources.note(source);
      }
    } else if (sources.isForgotten(sources.epochOf(present))
        && !sources.isForgotten(sources.epochOf(any))) {
      throw changed(topic);
    }
  }

  private static ConnectException refusal(String fact) {
    return new ConnectException(
        fact
            + "; adding partitions moves keys, so an old version could be written last and bring a"
            + " withdrawn listing back; read a new topic, with the live listings and a tombstone"
            + " for every other id, or take that risk with "
            + SinkSettings.CHECKS_PARTITIONS
            + "=false");
  }

  private ConnectException changed(String topic) {
    return refusal(
        "%s has %d partitions, and had another count when it was first read (if it was made anew, reset the offsets and set a new %s)"
            .formatted(topic, countOf(topic), SinkSettings.SOURCE));
  }
}
