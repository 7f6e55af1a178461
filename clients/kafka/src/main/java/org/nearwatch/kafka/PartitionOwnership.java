package org.nearwatch.kafka;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;
import org.nearwatch.kafka.WrittenHistory.Mark;

/**
 * Commits a task's offsets, and so learns whether it still owns its partitions. With each goes the
 * connector's {@linkplain PartitionClaims tenure}, its {@linkplain WrittenHistory mark}, and the
 * topic's {@linkplain PartitionCounts count of partitions} and {@linkplain TopicIds id}. Confined
 * to the task's thread.
 */
final class PartitionOwnership {
  private static final Duration WAIT = Duration.ofSeconds(15);
  private static final String TENURE = "nearwatch tenure ";
  private static final String NEWCOMER = "nearwatch began ";
  private static final String COUNT = ", partitions ";
  private static final Pattern COUNTED_NOTE = Pattern.compile("(.*)" + COUNT + "(\\d{1,9})");
  private static final String TOPIC = ", topic ";
  private static final String UP_TO_DATE = ", up to date ";
  private static final Pattern DATED_NOTE = Pattern.compile("(.*)" + UP_TO_DATE + "(\\d{1,18})");
  private static final String MARK = ", seen ";
  private static final Pattern MARKED_NOTE =
      Pattern.compile("(.*)" + MARK + "(\\d{1,18}) ([\\w:-]+)@(\\d{1,18})(?: in ([\\w-]+))?");
  private static final Pattern NEWCOMERS_NOTE = Pattern.compile(NEWCOMER + "(\\d{1,18}) (\\S+)");

  /** A connector with no tenure yet: when it began, and the key of all its tries to claim one. */
  record Newcomer(Instant began, String key) {}

  private final Consumer<?, ?> consumer;
  private final TopicIds presentIds;

  /** The metadata of each partition's commits. */
  private final Map<TopicPartition, String> notes = new HashMap<>();

  private final Map<TopicPartition, Integer> firstCounts = new HashMap<>();
  private final Map<TopicPartition, Mark> marks = new HashMap<>();

  private final Map<TopicPartition, Long> resumedAt = new HashMap<>();
  private final Map<TopicPartition, Instant> upToDate = new HashMap<>();

  /** The id of the topic to which each partition's offset belongs. */
  private final Map<TopicPartition, String> topicIds = new HashMap<>();

  /** Null once the task has had a tenure. It is new to a partition from then on as it meets it. */
  private @Nullable Instant started = Instant.now();

  private PartitionOwnership(Consumer<?, ?> consumer) {
    this.consumer = consumer;
    presentIds = TopicIds.of(consumer);
  }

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

  PartitionCounts counts(TopicSources sources, DeclaredCounts declared) {
    return new PartitionCounts(consumer, this, sources, declared);
  }

  DeletedRecords deletedRecords(Duration retention) {
    return new DeletedRecords(consumer, this, new RemovedTombstones(consumer, this, retention));
  }

  /** The offset that came with a partition's note. There is none if it was set by hand. */
  Optional<Long> resumedAt(TopicPartition partition) {
    return Optional.ofNullable(resumedAt.get(partition));
  }

  /** As far as the task has heard. */
  Set<TopicPartition> partitions() {
    return consumer.assignment();
  }

  /**
   * Commits the offsets at which the task stands, which Kafka lets only the partitions' owner do.
   *
   * @param unwritten the first offsets that were read, but must not be committed yet
   */
  void prove(Collection<TopicPartition> partitions, Map<TopicPartition, Long> unwritten) {
    commit(
        partitions,
        each -> unwritten.containsKey(each) ? unwritten.get(each) : consumer.position(each, WAIT));
  }

  /** Throws a {@link RetriableException} unless Kafka confirms it. */
  void commit(Collection<TopicPartition> partitions, ToLongFunction<TopicPartition> offsetOf) {
    try {
      readNotes(partitions);
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      for (TopicPartition each : partitions) {
        String note =
            notes.get(each)
                + mark(each).map(PartitionOwnership::noteOf).orElse("")
                + (firstCounts.containsKey(each) ? COUNT + firstCounts.get(each) : "")
                + (topicIds.containsKey(each) ? TOPIC + topicIds.get(each) : "")
                + UP_TO_DATE
                + upToDateAt(each).toEpochMilli();
        offsets.put(each, new OffsetAndMetadata(offsetOf.applyAsLong(each), note));
      }
      consumer.commitSync(offsets, WAIT);
    } catch (WakeupException e) {
      // It was meant for Connect's own loop, to pause or stop the task.
      try {
        commit(partitions, offsetOf);
      } finally {
        consumer.wakeup();
      }
    } catch (KafkaException e) {
      throw new RetriableException("Kafka has not confirmed that this task owns " + partitions, e);
    }
  }

  /** Takes up what was last committed for those that are new to the task. */
  void readNotes(Collection<TopicPartition> partitions) {
    Set<TopicPartition> unread = new HashSet<>(partitions);
    unread.removeAll(notes.keySet());
    Set<TopicPartition> asked = new HashSet<>(unread);
    unread.forEach(each -> asked.add(firstOf(each)));
    Map<TopicPartition, OffsetAndMetadata> last =
        asked.isEmpty() ? Map.of() : consumer.committed(asked, WAIT);
    for (TopicPartition each : unread) {
      Matcher dated = DATED_NOTE.matcher(metadataOf(last.get(each)));
      if (dated.matches()) {
        upToDate.put(each, Instant.ofEpochMilli(Long.parseLong(dated.group(2))));
      }
      String[] whole = partsOf(last.get(each));
      String note = whole[0];
      if (!note.isEmpty()) {
        resumedAt.put(each, requireNonNull(last.get(each)).offset());
      }
      if (whole.length > 1) {
        topicIds.put(each, whole[1]);
      }
      Matcher own = COUNTED_NOTE.matcher(note);
      // A partition that was added has no note, and its task may have no other partition.
      Matcher counted =
          own.matches() ? own : COUNTED_NOTE.matcher(partsOf(last.get(firstOf(each)))[0]);
      if (counted.matches()) {
        firstCounts.put(each, Integer.valueOf(counted.group(2)));
      }
      String uncounted = own.matches() ? own.group(1) : note;
      Matcher marked = MARKED_NOTE.matcher(uncounted);
      if (marked.matches()) {
        marks.put(
            each,
            new Mark(
                Long.parseLong(marked.group(2)),
                marked.group(3),
                Long.parseLong(marked.group(4)),
                marked.group(5)));
      }
      notes.put(each, noteAfter(marked.matches() ? marked.group(1) : uncounted));
    }
  }

  private static TopicPartition firstOf(TopicPartition partition) {
    return new TopicPartition(partition.topic(), 0);
  }

  /** A commit's note, and any topic's id after it. */
  private static String[] partsOf(@Nullable OffsetAndMetadata commit) {
    return DATED_NOTE.matcher(metadataOf(commit)).replaceFirst("$1").split(TOPIC, 2);
  }

  private static String metadataOf(@Nullable OffsetAndMetadata commit) {
    return commit == null ? "" : commit.metadata();
  }

  /**
   * Of a partition whose note was read: a time by which it had no record that is still unwritten,
   * or else when the connector began to read it.
   */
  Instant upToDateAt(TopicPartition partition) {
    return upToDate.computeIfAbsent(partition, unused -> Instant.now());
  }

  /** For the next commits. */
  void setUpToDateAt(TopicPartition partition, Instant time) {
    upToDate.put(partition, time);
  }

  /**
   * The partitions whose offsets are those of an earlier topic, with the present topic's id. Their
   * commits say so until {@link #setTopicId}, so whoever has them next goes back too.
   */
  Map<TopicPartition, String> madeAnew() {
    try {
      readNotes(partitions());
    } catch (KafkaException e) {
      throw undescribed(e);
    }
    Map<TopicPartition, String> changed = new HashMap<>();
    for (TopicPartition each : partitions()) {
      presentIds
          .idOf(each.topic())
          .filter(id -> !id.equals(topicIds.computeIfAbsent(each, unused -> id)))
          .ifPresent(id -> changed.put(each, id));
    }
    return changed;
  }

  /** For the next commits. */
  void setTopicId(TopicPartition partition, String id) {
    topicIds.put(partition, id);
  }

  /** What to throw when a question to Kafka has failed. */
  RetriableException undescribed(KafkaException failure) {
    if (failure instanceof WakeupException) {
      // It was meant for Connect's own loop.
      consumer.wakeup();
    }
    return new RetriableException("Kafka has not described " + partitions(), failure);
  }

  private static String noteOf(Mark mark) {
    return MARK
        + mark.position()
        + " "
        + mark.source()
        + "@"
        + mark.epoch()
        + (mark.run() == null ? "" : " in " + mark.run());
  }

  /** Of a partition whose note was read. There is none once somebody has set the offset by hand. */
  Optional<Mark> mark(TopicPartition partition) {
    return Optional.ofNullable(marks.get(partition));
  }

  /** For the next commits. */
  void setMark(TopicPartition partition, Mark mark) {
    marks.put(partition, mark);
  }

  /** Of a partition whose note was read: how many its topic had when the connector first looked. */
  int firstCount(TopicPartition partition, int present) {
    return firstCounts.computeIfAbsent(partition, unused -> present);
  }

  private String noteAfter(String last) {
    if (last.matches(TENURE + "\\d{1,18}")) {
      started = null;
      return last;
    }
    return NEWCOMERS_NOTE.matcher(last).matches()
        ? last
        : newcomersNote(started == null ? Instant.now() : started);
  }

  private static String newcomersNote(Instant began) {
    return NEWCOMER + began.toEpochMilli() + " " + UUID.randomUUID();
  }

  /** Of a partition that was proved, unless it has a tenure. */
  Optional<Newcomer> newcomer(TopicPartition partition) {
    Matcher note = NEWCOMERS_NOTE.matcher(notes.getOrDefault(partition, ""));
    return note.matches()
        ? Optional.of(
            new Newcomer(Instant.ofEpochMilli(Long.parseLong(note.group(1))), note.group(2)))
        : Optional.empty();
  }

  /** Of a partition that was proved. There is none once somebody has set the offset by hand. */
  OptionalLong tenure(TopicPartition partition) {
    String note = notes.getOrDefault(partition, "");
    return note.startsWith(TENURE)
        ? OptionalLong.of(Long.parseLong(note.substring(TENURE.length())))
        : OptionalLong.empty();
  }

  /** For the next commits. */
  void setTenure(TopicPartition partition, long epoch) {
    notes.put(partition, TENURE + epoch);
    started = null;
  }

  /** From the next commit on, the connector is one that has just begun. */
  void beginAnew(TopicPartition partition) {
    notes.put(partition, newcomersNote(Instant.now()));
  }

  void revoke(Collection<TopicPartition> partitions) {
    partitions.forEach(notes::remove);
    partitions.forEach(firstCounts::remove);
    partitions.forEach(marks::remove);
    partitions.forEach(upToDate::remove);
    partitions.forEach(resumedAt::remove);
    partitions.forEach(topicIds::remove);
  }
}
