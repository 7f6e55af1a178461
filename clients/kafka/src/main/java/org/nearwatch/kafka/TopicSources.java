package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;

/** The sources by which the cluster remembers who has read a topic. */
record TopicSources(Nearwatch client, String prefix) {
  /** It follows a partition's source, to name that of its {@linkplain PartitionClaims tenure}. */
  static final String TENURE = ":tenure";

  private static final String UNCLAIMED = "kafka:none";

  /**
   * How far the log can vouch for its claims.
   *
   * @param from the last restore or forced recovery, or the newest claim that it has forgotten
   * @param to a position that the feed has reached
   * @param run names the feed's history so far. A cluster gives none before format level 4
   */
  record Memory(long from, long to, @Nullable String run, Since since) {}

  /** What has happened to the log since it gave an earlier run. */
  enum Since {
    SAME_LEADER,
    NEW_LEADER,
    LOST
  }

  String of(TopicPartition partition) {
    return of(partition.topic(), partition.partition());
  }

  /** It leaves out the connector's name, so a connector also fences one that it replaces. */
  String of(String topic, Object part) {
    return "kafka:" + UUID.nameUUIDFromBytes((prefix + topic).getBytes(UTF_8)) + ":" + part;
  }

  long epochOf(String source) throws InterruptedException {
    return lookAt(source).required("epoch").asLong();
  }

  Memory memory(@Nullable String earlierRun) throws InterruptedException {
    JsonNode unclaimed = lookAt(earlierRun == null ? UNCLAIMED : UNCLAIMED + "?run=" + earlierRun);
    return new Memory(
        unclaimed.required("epoch").asLong(),
        unclaimed.required("position").asLong(),
        unclaimed.path("run").textValue(),
        earlierRun == null
            ? Since.SAME_LEADER
            : Since.valueOf(unclaimed.required("since_run").asText().toUpperCase(Locale.ROOT)));
  }

  private JsonNode lookAt(String source) throws InterruptedException {
    return client.call("GET", "/v1/sources/" + source);
  }

  /** Whether it is the epoch of a source that nobody has claimed, as far as the log remembers. */
  boolean isForgotten(long epoch) throws InterruptedException {
    return epoch <= memory(null).from();
  }

  /** Claims a source that nobody writes under, so tasks that do so at once need not take turns. */
  void note(String source) throws InterruptedException {
    client.call("POST", "/v1/sources/" + source + "/claim");
  }
}
