package org.nearwatch.kafka;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Refuses records from before one topic was given more partitions, if no connector saw that. Their
 * keys have moved, so a later record of one may have been written already. Kafka keeps no history
 * of the count, but a partition's keys show it. See journal/bug-kafka-grown-topic.md.
 */
final class TopicGrowth {
  private static final Duration WAIT = Duration.ofSeconds(15);

  /** A sign counts if chance gives it once in two to this power. Each key brings at least one. */
  private static final int PROOF_BITS = 40;

  /** A way in which producers have placed keys. */
  private record Layout(KeyHash hash, int count) {
    boolean puts(byte[] key, int partition) {
      return hash.of(key) % count == partition;
    }
  }

  /** The first keys that the task has read in a partition, and the layouts that put all there. */
  private record Sample(Set<ByteBuffer> keys, List<Layout> fits) {}

  private final Consumer<?, ?> consumer;
  private final String topic;
  private final Map<Integer, Sample> samples = new HashMap<>();

  /** The partitions of the sampled keys' ids. */
  private final Map<String, Integer> homes = new HashMap<>();

  private final Set<Layout> proven = new HashSet<>();

  /** The latest time of partition 0's sampled records, which a producer may date in any order. */
  private long latestSampled = -1;

  /** That time, if no layout fits and that is yet to be judged. */
  private long unexplainedAt = -1;

  TopicGrowth(Consumer<?, ?> consumer, String topic) {
    this.consumer = consumer;
    this.topic = topic;
  }

  /** For a poll's records of this topic, before any is written. */
  void check(Collection<SinkRecord> poll, int count) {
    List<SinkRecord> keyed = poll.stream().filter(record -> record.key() != null).toList();
    keyed.forEach(record -> sample(record, count));
    int former = formerCount(keyed, count);
    if (former < count) {
      throw refusal(
          "%s has %d partitions, but these records seem placed among %d (if it has never grown, set %s=%2$d)"
              .formatted(topic, count, former, SinkSettings.PARTITIONS));
    }
  }

  private void sample(SinkRecord record, int count) {
    int partition = record.originalKafkaPartition();
    Sample sample = samples.computeIfAbsent(partition, unused -> emptySample(count));
    refuseSecondHome(record, sample.keys().size() < PROOF_BITS);
    if (sample.keys().size() == PROOF_BITS) {
      return;
    }
    byte[] key = KeyHash.bytesOf(record.key());
    sample.keys().add(ByteBuffer.wrap(key));
    if (partition == 0 && record.timestamp() != null) {
      latestSampled = Math.max(latestSampled, record.timestamp());
    }
    sample.fits().removeIf(layout -> !layout.puts(key, partition));
    if (sample.fits().isEmpty()) {
      // A broker gives a whole batch one time, so some partition's batch is always the first.
      if (partition == 0
          && sample.keys().size() == PROOF_BITS
          && record.timestampType() == TimestampType.CREATE_TIME) {
        unexplainedAt = latestSampled;
      }
    } else if (Math.pow(sample.fits().get(0).count(), sample.keys().size())
        >= Math.pow(2, PROOF_BITS)) {
      // A count's divisors may fit too, so only the greatest is believed.
      sample.fits().subList(1, sample.fits().size()).clear();
      proven.addAll(sample.fits());
    }
  }

  /** This needs neither many keys nor a known hash, but one task must read both partitions. */
  private void refuseSecondHome(SinkRecord record, boolean isSampled) {
    String id;
    try {
      id = PostMapping.idOf(record.key());
    } catch (DataException e) {
      return; // It becomes a dead letter.
    }
    int partition = record.originalKafkaPartition();
    Integer home = isSampled ? homes.putIfAbsent(id, partition) : homes.get(id);
    if (home != null && home != partition) {
      throw refusal(
          "%s has the key %s in partitions %d and %d".formatted(topic, id, home, partition));
    }
  }

  /** For any sign that the records of a key may be in two partitions. */
  static ConnectException refusal(String sign) {
    return new ConnectException(
        "%s, so its records could undo later ones and bring withdrawn listings back; read a new topic, with the live listings and a tombstone for every other id, or set %s=false to take the risk"
            .formatted(sign, SinkSettings.CHECKS_PARTITIONS));
  }

  private static Sample emptySample(int most) {
    List<Layout> all = new ArrayList<>();
    for (int count = most; count > 1; count--) {
      for (KeyHash hash : KeyHash.values()) {
        all.add(new Layout(hash, count));
      }
    }
    return new Sample(new HashSet<>(), all);
  }

  /**
   * The present count, unless a record has moved. None has while the added partitions are unused.
   */
  private int formerCount(List<SinkRecord> records, int count) {
    for (Layout old : proven) {
      if (old.count() < count
          && records.stream().anyMatch(record -> hasMoved(record, old, count))
          && consumer.endOffsets(partitions(old.count(), count), WAIT).values().stream()
              .anyMatch(end -> end > 0)) {
        return old.count();
      }
    }
    boolean wasAlone = unexplainedAt >= 0 && count > 1 && othersBeganAfter(unexplainedAt, count);
    unexplainedAt = -1;
    return wasAlone ? 1 : count;
  }

  private static boolean hasMoved(SinkRecord record, Layout old, int count) {
    byte[] key = KeyHash.bytesOf(record.key());
    int partition = record.originalKafkaPartition();
    return old.puts(key, partition) && !new Layout(old.hash(), count).puts(key, partition);
  }

  /** One partition takes every key, so it shows only in this. Compaction can feign a late start. */
  private boolean othersBeganAfter(long timestamp, int count) {
    Map<TopicPartition, Long> since = new HashMap<>();
    partitions(1, count).forEach(each -> since.put(each, 0L));
    List<OffsetAndTimestamp> firsts =
        consumer.offsetsForTimes(since, WAIT).values().stream().filter(Objects::nonNull).toList();
    return firsts.stream().allMatch(first -> first.timestamp() > timestamp)
        && firsts.stream().anyMatch(first -> first.offset() == 0);
  }

  private List<TopicPartition> partitions(int from, int to) {
    return IntStream.range(from, to).mapToObj(each -> new TopicPartition(topic, each)).toList();
  }
}
