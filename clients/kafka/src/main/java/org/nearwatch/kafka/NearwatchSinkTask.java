package org.nearwatch.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;

/**
 * Returns from {@link #put} only once the cluster has acknowledged the records, so Connect commits
 * no offset before that. See journal/kafka-sink.md.
 */
public final class NearwatchSinkTask extends SinkTask {
  /** The certificate is not trusted, which the client tries again at other gateways. */
  private static final int UNTRUSTED = 495;

  /** Before a poll is tried again. It varies, so that two connectors of one topic take turns. */
  private static final int MOST_PAUSE_MILLIS = 2000;

  /** Connect must poll again long before Kafka gives the partitions to another task. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Duration patience;
  private final FailedPoll poll = new FailedPoll();
  private final List<Future<Void>> deadLetters = new ArrayList<>();
  private @Nullable PartitionClaims claims;
  private @Nullable Nearwatch client;
  private @Nullable PostMapping fields;

  /**
   * The retry keys come from this. It stays while Connect repeats one batch, so a try that arrives
   * late changes nothing. A replay needs new keys, or it could redo a write and skip a later one.
   */
  private UUID batchName = UUID.randomUUID();

  public NearwatchSinkTask() {
    this(PATIENCE);
  }

  NearwatchSinkTask(Duration patience) {
    this.patience = patience;
  }

  @Override
  public void start(Map<String, String> given) {
    var settings = new SinkSettings(given);
    fields = settings.postFields();
    client = settings.connect(patience);
    claims = new PartitionClaims(client, PartitionOwnership.of(context));
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    batchName = UUID.randomUUID();
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    requireNonNull(claims).drop(partitions);
    poll.revoke(partitions);
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, OffsetAndMetadata> written = new HashMap<>(offsets);
    written.keySet().removeIf(poll::overstates);
    return written;
  }

  @Override
  public void put(Collection<SinkRecord> given) {
    List<SinkRecord> records = poll.begin(given);
    try {
      write(records);
    } catch (RetriableException e) {
      // They are fenced, or a try is still under way, which the next claims will fence.
      requireNonNull(claims).drop(records.stream().map(PartitionOwnership::partitionOf).toList());
      context.timeout(ThreadLocalRandom.current().nextInt(MOST_PAUSE_MILLIS) + 1L);
      throw e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(e);
    }
    poll.written();
    if (records.isEmpty()) {
      return;
    }
    batchName = UUID.randomUUID();
    // By default a crash would replay a minute, and bring that minute's sold items back for a
    // moment.
    context.requestCommit();
  }

  private void write(List<SinkRecord> records) throws InterruptedException {
    deadLetters.clear();
    try {
      var claimOf = requireNonNull(claims).holdFor(records);
      new RecordBatchWriter(claimOf, requireNonNull(fields), batchName, this::report)
          .write(records);
      // Connect waits for these before its own commits, but not before that of a claim.
      for (Future<Void> letter : deadLetters) {
        letter.get();
      }
    } catch (ExecutionException e) {
      throw new ConnectException("a dead letter could not be written", e);
    } catch (NearwatchException e) {
      throw mayPass(e)
          ? new RetriableException(e.getMessage(), e)
          : new ConnectException(e.getMessage(), e);
    }
  }

  /** A proxy answers 404 while it has no route, as during a deployment. */
  private static boolean mayPass(NearwatchException failure) {
    return (failure.isPassing() && failure.status() != UNTRUSTED)
        || failure.isFenced()
        || (failure.status() == 404 && !failure.isFromGateway());
  }

  private void report(SinkRecord record, RuntimeException cause) {
    var failure =
        new DataException(
            "%s-%d at offset %d: %s"
                .formatted(
                    record.originalTopic(),
                    record.originalKafkaPartition(),
                    record.originalKafkaOffset(),
                    cause.getMessage()),
            cause);
    ErrantRecordReporter reporter = context.errantRecordReporter();
    if (reporter == null) {
      throw failure;
    }
    deadLetters.add(reporter.report(record, failure));
  }

  @Override
  public void stop() {
    if (client != null) {
      client.close();
    }
  }

  @Override
  public String version() {
    return NearwatchSinkConnector.VERSION;
  }
}
