package org.nearwatch.kafka;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;

/**
 * Returns from {@link #put} only once the cluster has acknowledged the records, so Connect commits
 * no offset before that. See journal/kafka-sink.md.
 */
public final class NearwatchSinkTask extends SinkTask {
  private @Nullable Nearwatch client;
  private @Nullable PostMapping fields;

  /**
   * The retry keys come from this. It stays while Connect repeats one batch, so a try that arrives
   * late changes nothing. A replay needs new keys, or it could redo a write and skip a later one.
   */
  private UUID batchName = UUID.randomUUID();

  @Override
  public void start(Map<String, String> given) {
    var settings = new SinkSettings(given);
    fields = settings.postFields();
    client = settings.connect();
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    batchName = UUID.randomUUID();
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    if (records.isEmpty()) {
      return;
    }
    try {
      new RecordBatchWriter(requireNonNull(client), requireNonNull(fields), batchName, this::report)
          .write(records);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(e);
    }
    batchName = UUID.randomUUID();
    // By default a crash would replay a minute, and bring that minute's sold items back for a
    // moment.
    context.requestCommit();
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
    reporter.report(record, failure);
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
