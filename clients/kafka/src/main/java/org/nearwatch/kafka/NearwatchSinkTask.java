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
import java.util.function.BiConsumer;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits an offset only once the cluster has acknowledged the records before it. See
 * journal/kafka-sink.md.
 */
public final class NearwatchSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(NearwatchSinkTask.class);

  /** The certificate is not trusted, which the client tries again at other gateways. */
  private static final int UNTRUSTED = 495;

  private static final int NO_ROOM = 429;

  /** Before a poll is tried again. It varies, so that two connectors of one topic take turns. */
  private static final int MOST_PAUSE_MILLIS = 2000;

  /** Connect must poll again long before Kafka gives the partitions to another task. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final Duration patience;
  private final Duration betweenLooks;
  private final FailedPoll poll = new FailedPoll();
  private final HeldPoll held = new HeldPoll(this::idOf);
  private @Nullable PartitionCounts counts;
  private @Nullable DeletedRecords deleted;
  private long refusedNanos;
  private @Nullable PartitionOwnership ownership;
  private final List<Future<Void>> deadLetters = new ArrayList<>();
  private @Nullable PartitionClaims claims;
  private @Nullable WrittenHistory history;
  private @Nullable Nearwatch client;
  private @Nullable PostMapping fields;

  /**
   * The retry keys come from this. It stays while Connect repeats one batch, so a try that arrives
   * late changes nothing. A replay needs new keys, or it could redo a write and skip a later one.
   */
  private UUID batchName = UUID.randomUUID();

  public NearwatchSinkTask() {
    this(PATIENCE, WrittenHistory.BETWEEN_LOOKS);
  }

  NearwatchSinkTask(Duration patience, Duration betweenLooks) {
    this.betweenLooks = betweenLooks;
    this.patience = patience;
  }

  @Override
  public void start(Map<String, String> given) {
    var settings = new SinkSettings(given);
    fields = settings.postFields();
    client = settings.connect(patience);
    ownership = PartitionOwnership.of(context);
    deleted = ownership.deletedRecords(Duration.ofMillis(settings.getLong(SinkSettings.RETENTION)));
    var sources = new TopicSources(client, settings.sourcePrefix());
    counts =
        settings.getBoolean(SinkSettings.CHECKS_PARTITIONS)
            ? ownership.counts(sources, settings.declaredCounts())
            : null;
    history = new WrittenHistory(sources, ownership, betweenLooks);
    claims = new PartitionClaims(sources, ownership, counts, history);
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    batchName = UUID.randomUUID();
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    requireNonNull(claims).drop(partitions);
    poll.revoke(partitions);
    held.revoke(partitions);
    requireNonNull(deleted).revoke(partitions);
    requireNonNull(ownership).revoke(partitions);
  }

  /**
   * Leaves Connect nothing to commit. Its commits would drop the tenure, and with {@code
   * group.protocol=consumer} they make a worker of 4.4 fail the task at the next rebalance.
   */
  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, Long> written = new HashMap<>();
    offsets.forEach(
        (partition, offset) ->
            written.put(partition, requireNonNull(deleted).pastGap(partition, offset.offset())));
    held.unwritten(List.of()).forEach(written::replace);
    written.keySet().retainAll(requireNonNull(ownership).partitions());
    written.keySet().removeIf(poll::overstates);
    try {
      ownership.commit(written.keySet(), each -> requireNonNull(written.get(each)));
    } catch (RetriableException e) {
      LOG.warn("The offsets were not committed", e);
    }
    return Map.of();
  }

  @Override
  public void put(Collection<SinkRecord> given) {
    Map<TopicPartition, String> madeAnew;
    try {
      madeAnew = requireNonNull(ownership).madeAnew();
    } catch (RetriableException e) {
      pollSoon();
      throw e;
    }
    List<SinkRecord> records = poll.begin(given, madeAnew.keySet());
    held.begin(records);
    try {
      requireNonNull(deleted).check(records);
      if (counts != null) {
        counts.check(records);
      }
      if (held.isHolding()) {
        readOn(records);
      } else {
        if (!findsRoom(records, records)) {
          held.hold(records);
        }
        held.end(records);
      }
      requireNonNull(history).checkIfDue();
    } catch (RetriableException e) {
      pollSoon();
      throw e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(e);
    }
    poll.written();
    madeAnew.forEach(this::readFromStart);
    if (!held.isHolding()) {
      deleted.written();
    }
    if (held.isHolding()) {
      pollSoon();
    }
  }

  private void readFromStart(TopicPartition partition, String topicId) {
    LOG.warn("The topic of {} was made anew, and is read from its start", partition);
    requireNonNull(ownership).setTopicId(partition, topicId);
    held.restart(partition);
    if (counts != null) {
      counts.forget(partition);
    }
    if (!held.isHolding()) {
      rewind(Map.of(partition, 0L));
    }
    context.requestCommit();
  }

  private void rewind(Map<TopicPartition, Long> offsets) {
    requireNonNull(deleted).rewind(offsets);
    context.offset(offsets);
  }

  private String idOf(SinkRecord record) {
    return requireNonNull(fields).idOf(record.key());
  }

  private void pollSoon() {
    context.timeout(ThreadLocalRandom.current().nextInt(MOST_PAUSE_MILLIS) + 1L);
  }

  /** Writes only a poll's tombstones. At most half of the time goes to tries of the held poll. */
  private void readOn(List<SinkRecord> records) throws InterruptedException {
    boolean canReadOn = held.canReadOn();
    if (canReadOn) {
      List<SinkRecord> tombstones =
          records.stream().filter(each -> requireNonNull(fields).withdraws(each.value())).toList();
      List<SinkRecord> good = new ArrayList<>(tombstones);
      write(tombstones, List.of(), records, (bad, cause) -> good.remove(bad));
      good.forEach(held::wroteEarly);
    }
    boolean isDue =
        !canReadOn || records.isEmpty() || System.nanoTime() - refusedNanos >= patience.toNanos();
    boolean isWritten = isDue && findsRoom(held.records(), records);
    if (!isWritten && !canReadOn) {
      throw new RetriableException("the cluster has no room, even after the tombstones ahead");
    }
    held.passOver(records);
    held.end(records);
    if (isWritten) {
      rewind(held.release());
    }
  }

  /** Writes the records, unless the cluster is full or too busy. */
  private boolean findsRoom(List<SinkRecord> records, List<SinkRecord> polled)
      throws InterruptedException {
    try {
      write(held.stillDue(records), held.overtaken(records), polled, this::report);
    } catch (RetriableException e) {
      if (e.getCause() instanceof NearwatchException refusal && refusal.status() == NO_ROOM) {
        LOG.warn("Only tombstones are written for now: {}", refusal.getMessage());
        refusedNanos = System.nanoTime();
        return false;
      }
      throw e;
    }
    if (!records.isEmpty() || !polled.isEmpty()) {
      batchName = UUID.randomUUID();
      // By default a crash would replay a minute, and bring its sold items back for a moment.
      context.requestCommit();
    }
    return true;
  }

  private void write(
      List<SinkRecord> records,
      List<SinkRecord> overtaken,
      List<SinkRecord> polled,
      BiConsumer<SinkRecord, RuntimeException> onBad)
      throws InterruptedException {
    deadLetters.clear();
    try {
      var claimOf = requireNonNull(claims).holdFor(held.unwritten(polled));
      try {
        new RecordBatchWriter(
                requireNonNull(client), claimOf, requireNonNull(fields), batchName, onBad)
            .write(records, overtaken);
      } catch (NearwatchException e) {
        // They are fenced, or a try is still under way, which the next claims will fence.
        claims.drop(records.stream().map(PartitionOwnership::partitionOf).toList());
        throw e;
      }
      if (!records.isEmpty()) {
        requireNonNull(history).confirm();
      }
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
