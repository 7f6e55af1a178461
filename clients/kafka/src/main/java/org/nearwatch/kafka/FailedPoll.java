package org.nearwatch.kafka;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Makes up for three slips of Connect's {@code WorkerSinkTask}, when a partition is revoked while a
 * poll waits to be tried again. It drops records by the topic that a transformation gave them, so
 * it keeps some that are revoked, and loses some that are not. And it keeps the poll's end offsets,
 * which it commits after the next success, even an empty one.
 */
final class FailedPoll {
  private List<SinkRecord> unwritten = List.of();
  private final Set<SinkRecord> revoked = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<TopicPartition> overstated = new HashSet<>();

  /**
   * The records that are still the task's to write.
   *
   * @param rewound partitions that will be read again, so that only what is owed of them counts
   */
  List<SinkRecord> begin(Collection<SinkRecord> records, Set<TopicPartition> rewound) {
    List<SinkRecord> owed = unwritten.stream().filter(record -> !revoked.contains(record)).toList();
    List<SinkRecord> kept = records.stream().filter(revoked::contains).toList();
    revoked.clear();
    revoked.addAll(kept);
    Set<SinkRecord> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    unwritten =
        Stream.concat(
                owed.stream(),
                records.stream()
                    .filter(record -> !rewound.contains(PartitionOwnership.partitionOf(record))))
            .filter(record -> !revoked.contains(record) && seen.add(record))
            .toList();
    return unwritten;
  }

  void written() {
    unwritten.forEach(record -> overstated.remove(PartitionOwnership.partitionOf(record)));
    unwritten = List.of();
  }

  void revoke(Collection<TopicPartition> partitions) {
    for (SinkRecord record : unwritten) {
      if (partitions.contains(PartitionOwnership.partitionOf(record))) {
        revoked.add(record);
        overstated.add(PartitionOwnership.partitionOf(record));
      }
    }
  }

  /** Whether Connect's offset of a partition may lie past records that were never written. */
  boolean overstates(TopicPartition partition) {
    return overstated.contains(partition);
  }
}
