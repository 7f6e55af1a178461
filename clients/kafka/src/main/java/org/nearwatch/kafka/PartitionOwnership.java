package org.nearwatch.kafka;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Asks Kafka whether a task still owns its partitions. Confined to the task's thread. */
record PartitionOwnership(Consumer<?, ?> consumer) {
  private static final Duration WAIT = Duration.ofSeconds(15);

  /** Connect's API tells a task neither its generation nor whether a commit has succeeded. */
  static PartitionOwnership of(SinkTaskContext context) {
    try {
      Field consumer = context.getClass().getDeclaredField("consumer");
      consumer.setAccessible(true);
      return new PartitionOwnership((Consumer<?, ?>) consumer.get(context));
    } catch (ReflectiveOperationException e) {
      throw new ConnectException(
          "this worker hides the task's consumer, which the sink needs in order to fence the task"
              + " that it replaces; use a worker of Apache Kafka 3.6 to 4.4",
          e);
    }
  }

  /** Where the record was read, whatever a transformation has made of it. */
  static TopicPartition partitionOf(SinkRecord record) {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }

  /** As far as the task has heard. */
  Set<TopicPartition> partitions() {
    return consumer.assignment();
  }

  /**
   * Commits the offsets at which the task stands, which Kafka lets only the partitions' owner do.
   *
   * @param unwritten the records that were read, but must not be committed yet
   */
  void prove(Collection<TopicPartition> partitions, Collection<SinkRecord> unwritten) {
    Map<TopicPartition, Long> firsts = new HashMap<>();
    unwritten.forEach(each -> firsts.putIfAbsent(partitionOf(each), each.originalKafkaOffset()));
    try {
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      for (TopicPartition each : partitions) {
        long offset = firsts.computeIfAbsent(each, idle -> consumer.position(idle, WAIT));
        offsets.put(each, new OffsetAndMetadata(offset));
      }
      consumer.commitSync(offsets, WAIT);
    } catch (KafkaException e) {
      if (e instanceof WakeupException) {
        consumer.wakeup(); // It was meant for Connect's own loop, to pause or stop the task.
      }
      throw new RetriableException("Kafka has not confirmed that this task owns " + partitions, e);
    }
  }
}
