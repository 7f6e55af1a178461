package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.nearwatch.client.Claim;
import org.nearwatch.client.Nearwatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the tasks that had a partition before this one. See journal/kafka-fencing.md.
 *
 * <p>A claim is used only if Kafka confirms, after it was made, that the task owns the partition.
 * So every later owner claims later, and ends it. A task that was replaced can still claim, but
 * then writes nothing, and the owner only has to claim again.
 */
final class PartitionClaims {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionClaims.class);

  /** Each takes two calls, and Connect must poll again before Kafka takes the partitions away. */
  private static final int CLAIMS_A_POLL = 200;

  private final Nearwatch client;
  private final PartitionOwnership ownership;
  private final Map<TopicPartition, Claim> held = new HashMap<>();
  private boolean hasWarned;

  PartitionClaims(Nearwatch client, PartitionOwnership ownership) {
    this.client = client;
    this.ownership = ownership;
  }

  /** Claims all the task's partitions that it does not hold, and gives each record's claim. */
  Function<SinkRecord, Claim> holdFor(Collection<SinkRecord> records) throws InterruptedException {
    List<TopicPartition> wanted =
        ownership.partitions().stream()
            .filter(each -> !held.containsKey(each))
            .limit(CLAIMS_A_POLL)
            .toList();
    if (!wanted.isEmpty()) {
      // This one only keeps a task that is cut off from Kafka from disturbing its successor.
      ownership.prove(wanted, records);
      Map<TopicPartition, Claim> made = new HashMap<>();
      for (TopicPartition each : wanted) {
        Claim claim = client.claim(sourceOf(each));
        if (!claim.isEnforced()) {
          warnOnce();
          return record -> claim;
        }
        made.put(each, claim);
      }
      ownership.prove(wanted, records);
      held.putAll(made);
      hasWarned = false;
      LOG.info("Claimed {}, so no task that had them before can write", wanted);
    }
    if (!held.keySet().containsAll(ownership.partitions())) {
      throw new RetriableException("more partitions are still to be claimed");
    }
    return record -> requireNonNull(held.get(PartitionOwnership.partitionOf(record)));
  }

  void drop(Collection<TopicPartition> partitions) {
    partitions.forEach(held::remove);
  }

  /** It leaves out the connector's name, so a connector also fences one that it replaces. */
  private static String sourceOf(TopicPartition partition) {
    UUID topic = UUID.nameUUIDFromBytes(partition.topic().getBytes(UTF_8));
    return "kafka:" + topic + ":" + partition.partition();
  }

  private void warnOnce() {
    if (!hasWarned) {
      LOG.warn(
          "The sink is not fenced until the cluster's upgrade is finalized, so a worker that"
              + " freezes may write over newer versions");
    }
    hasWarned = true;
  }
}
