package org.nearwatch.kafka;

import static org.nearwatch.kafka.PartitionOwnership.partitionOf;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * A poll for which the cluster has no room, while the task reads on for the tombstones that would
 * make some. It keeps nothing of the other records, which are read again. See
 * journal/bug-kafka-full-store.md.
 */
final class HeldPoll {
  /** Some 30 MB. With these, the task reads no further. */
  static final int MOST_TOMBSTONES = 200_000;

  private record Id(TopicPartition partition, String id) {}

  private final List<SinkRecord> held = new ArrayList<>();

  /** In each partition, the first offset that was passed over. */
  private final Map<TopicPartition, Long> passed = new HashMap<>();

  /** The offset that should come next. */
  private final Map<TopicPartition, Long> next = new HashMap<>();

  /** The offsets of the tombstones that were written ahead of their turn. */
  private final Map<Id, Long> early = new HashMap<>();

  private final Function<SinkRecord, String> ids;
  private boolean isHolding;

  HeldPoll(Function<SinkRecord, String> ids) {
    this.ids = ids;
  }

  boolean isHolding() {
    return isHolding;
  }

  boolean canReadOn() {
    return early.size() < MOST_TOMBSTONES;
  }

  /** For each poll. Connect has by now made any rewind that was asked for. */
  void begin(List<SinkRecord> poll) {
    if (!isHolding) {
      passed.clear();
    }
    for (SinkRecord record : poll) {
      TopicPartition partition = partitionOf(record);
      if (record.originalKafkaOffset() < next.getOrDefault(partition, 0L)) {
        // The topic was made anew or cut short.
        forgetOffsets(partition);
      }
    }
  }

  /** They now mean other records. */
  private void forgetOffsets(TopicPartition partition) {
    next.remove(partition);
    early.keySet().removeIf(id -> id.partition().equals(partition));
  }

  /** After a poll. All of a partition that was made anew counts as passed over. */
  void restart(TopicPartition partition) {
    forgetOffsets(partition);
    passed.put(partition, 0L);
  }

  /** For each poll that Connect will not repeat. */
  void end(List<SinkRecord> poll) {
    poll.forEach(record -> next.put(partitionOf(record), record.originalKafkaOffset() + 1));
    if (!isHolding && !poll.isEmpty()) {
      early
          .entrySet()
          .removeIf(each -> each.getValue() < next.getOrDefault(each.getKey().partition(), 0L));
    }
  }

  void hold(List<SinkRecord> poll) {
    held.addAll(poll);
    isHolding = true;
  }

  List<SinkRecord> records() {
    return List.copyOf(held);
  }

  /** Without the records that would bring back what a later tombstone has withdrawn. */
  List<SinkRecord> stillDue(List<SinkRecord> records) {
    return records.stream().filter(each -> early.isEmpty() || !isOvertaken(each)).toList();
  }

  List<SinkRecord> overtaken(List<SinkRecord> records) {
    return early.isEmpty() ? List.of() : records.stream().filter(this::isOvertaken).toList();
  }

  private boolean isOvertaken(SinkRecord record) {
    try {
      return record.originalKafkaOffset() <= early.getOrDefault(idOf(record), -1L);
    } catch (DataException e) {
      return false; // It has no id, and becomes a dead letter.
    }
  }

  void wroteEarly(SinkRecord tombstone) {
    early.merge(idOf(tombstone), tombstone.originalKafkaOffset(), Math::max);
  }

  private Id idOf(SinkRecord record) {
    return new Id(partitionOf(record), ids.apply(record));
  }

  void passOver(List<SinkRecord> poll) {
    addFirsts(poll, passed);
  }

  /** The held records are written. Gives the offsets to read on from. */
  Map<TopicPartition, Long> release() {
    isHolding = false;
    held.clear();
    next.putAll(passed);
    return Map.copyOf(passed);
  }

  /** Each partition's first offset that is not written, with this poll's. No commit may pass it. */
  Map<TopicPartition, Long> unwritten(List<SinkRecord> poll) {
    Map<TopicPartition, Long> firsts = new HashMap<>(passed);
    addFirsts(held, firsts);
    addFirsts(poll, firsts);
    return firsts;
  }

  private static void addFirsts(List<SinkRecord> records, Map<TopicPartition, Long> firsts) {
    records.forEach(each -> firsts.merge(partitionOf(each), each.originalKafkaOffset(), Math::min));
  }

  void revoke(Collection<TopicPartition> partitions) {
    held.removeIf(record -> partitions.contains(partitionOf(record)));
    passed.keySet().removeAll(partitions);
    next.keySet().removeAll(partitions);
    early.keySet().removeIf(id -> partitions.contains(id.partition()));
  }
}
