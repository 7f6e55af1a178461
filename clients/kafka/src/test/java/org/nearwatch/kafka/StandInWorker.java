package org.nearwatch.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** What a task sees of a worker that has given it one partition. */
final class StandInWorker implements SinkTaskContext {
  final List<Long> badOffsets = new ArrayList<>();
  final List<Long> committed = new ArrayList<>();

  /** What Kafka keeps for the connector. */
  final Map<TopicPartition, OffsetAndMetadata> group = new HashMap<>();

  final Map<TopicPartition, Long> rewinds = new HashMap<>();
  volatile KafkaException commitFailure;
  int listings;
  Uuid topicId = Uuid.randomUuid();

  final MockConsumer<byte[], byte[]> consumer =
      new MockConsumer<>("earliest") {
        @SuppressWarnings("unused") // The task reads it by its name.
        private final Metadata metadata =
            new Metadata(0, 0, 0, new LogContext(), new ClusterResourceListeners()) {
              @Override
              public Map<String, Uuid> topicIds() {
                return Map.of("ads", topicId);
              }
            };

        @Override
        public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration wait) {
          if (commitFailure != null) {
            KafkaException failure = commitFailure;
            commitFailure = failure instanceof WakeupException ? null : failure;
            throw failure;
          }
          offsets.values().forEach(each -> committed.add(each.offset()));
          group.putAll(offsets);
        }

        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
            Set<TopicPartition> partitions, Duration wait) {
          var asked = new HashMap<>(group);
          asked.keySet().retainAll(partitions);
          return asked;
        }

        @Override
        public Map<String, List<PartitionInfo>> listTopics(Duration wait) {
          listings++;
          return listTopics();
        }
      };

  StandInWorker(TopicPartition partition) {
    consumer.assign(Set.of(partition));
    consumer.seek(partition, 10);
    describe(partition.topic(), 1, 0);
  }

  /** The topic now has so many partitions, which each end at an offset. */
  void describe(String topic, int count, long end) {
    List<PartitionInfo> all = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      all.add(new PartitionInfo(topic, i, null, null, null));
      consumer.updateBeginningOffsets(Map.of(new TopicPartition(topic, i), 0L));
      consumer.updateEndOffsets(Map.of(new TopicPartition(topic, i), end));
    }
    consumer.updatePartitions(topic, all);
  }

  @Override
  public ErrantRecordReporter errantRecordReporter() {
    return (record, cause) -> {
      badOffsets.add(record.kafkaOffset());
      return CompletableFuture.completedFuture(null);
    };
  }

  @Override
  public Set<TopicPartition> assignment() {
    return consumer.assignment();
  }

  @Override
  public Map<String, String> configs() {
    return Map.of();
  }

  @Override
  public PluginMetrics pluginMetrics() {
    return null;
  }

  @Override
  public void offset(Map<TopicPartition, Long> offsets) {
    rewinds.putAll(offsets);
  }

  @Override
  public void offset(TopicPartition partition, long offset) {}

  @Override
  public void timeout(long millis) {}

  @Override
  public void pause(TopicPartition... partitions) {}

  @Override
  public void resume(TopicPartition... partitions) {}

  @Override
  public void requestCommit() {}
}
