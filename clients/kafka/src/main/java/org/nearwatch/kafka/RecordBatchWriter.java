package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.nearwatch.client.Claim;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;

/**
 * Writes the last good record of each id in a batch, so a batch that is repeated changes nothing.
 */
record RecordBatchWriter(
    Nearwatch client,
    Function<SinkRecord, Claim> claimOf,
    PostMapping fields,
    UUID name,
    BiConsumer<SinkRecord, RuntimeException> onBad) {
  /** The last of these records of one id is under way. */
  private record Sent(String id, Deque<SinkRecord> records, CompletableFuture<Receipt> receipt) {}

  /** The {@code overtaken} records are only judged. Later tombstones have been written already. */
  void write(Collection<SinkRecord> records, List<SinkRecord> overtaken)
      throws InterruptedException {
    Queue<Sent> sent = new ArrayDeque<>();
    List<SinkRecord> replaced = new ArrayList<>(overtaken);
    try {
      for (Map.Entry<String, Deque<SinkRecord>> each : byId(records).entrySet()) {
        sent.add(sendLast(each.getKey(), each.getValue()));
      }
      for (Sent next = sent.poll(); next != null; next = sent.poll()) {
        try {
          next.receipt().get();
          next.records().removeLast();
          replaced.addAll(next.records());
        } catch (ExecutionException e) {
          onBad.accept(next.records().removeLast(), faultOfTheRecord(e));
          if (!next.records().isEmpty()) {
            sent.add(sendLast(next.id(), next.records()));
          }
        }
      }
    } finally {
      // The partitions may go to another task next, which no write of this one may follow.
      sent.forEach(each -> each.receipt().handle((receipt, failure) -> true).join());
    }
    reportBad(replaced);
  }

  /** For records that are not stored, since later ones have replaced them. */
  private void reportBad(List<SinkRecord> replaced) throws InterruptedException {
    List<SinkRecord> mapped = new ArrayList<>();
    List<ObjectNode> posts = new ArrayList<>();
    for (SinkRecord record : replaced) {
      try {
        String id = fields.idOf(record.key());
        ObjectNode post = fields.postOf(id, record.value()).orElse(null);
        if (post != null) {
          posts.add(post.put("id", id));
          mapped.add(record);
        }
      } catch (DataException e) {
        onBad.accept(record, e);
      }
    }
    client.check(posts).forEach((index, fault) -> onBad.accept(mapped.get(index), fault));
  }

  private Map<String, Deque<SinkRecord>> byId(Collection<SinkRecord> records) {
    Map<String, Deque<SinkRecord>> byId = new LinkedHashMap<>();
    for (SinkRecord record : records) {
      try {
        byId.computeIfAbsent(fields.idOf(record.key()), id -> new ArrayDeque<>(1)).add(record);
      } catch (DataException e) {
        onBad.accept(record, e);
      }
    }
    return byId;
  }

  private Sent sendLast(String id, Deque<SinkRecord> records) throws InterruptedException {
    SinkRecord record = records.getLast();
    String place =
        name
            + " "
            + record.originalTopic()
            + " "
            + record.originalKafkaPartition()
            + " "
            + record.originalKafkaOffset();
    String key = UUID.nameUUIDFromBytes(place.getBytes(UTF_8)).toString();
    Claim claim = claimOf.apply(record);
    try {
      ObjectNode post = fields.postOf(id, record.value()).orElse(null);
      return new Sent(
          id,
          records,
          post == null ? claim.withdraw(id, key) : claim.put(post.put("id", id).put("key", key)));
    } catch (DataException e) {
      return new Sent(id, records, CompletableFuture.failedFuture(e));
    }
  }

  /**
   * Throws if the fault is the cluster's or the settings', since no record may be skipped for that.
   */
  private static RuntimeException faultOfTheRecord(ExecutionException failure) {
    if (failure.getCause() instanceof DataException bad) {
      return bad;
    } else if (!(failure.getCause() instanceof NearwatchException refusal)) {
      throw new ConnectException(failure);
    } else if (refusal.isBadWrite()) {
      return refusal;
    } else {
      throw refusal;
    }
  }
}
