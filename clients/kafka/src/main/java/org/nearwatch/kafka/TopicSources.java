package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import org.nearwatch.client.Nearwatch;

/** The sources by which the cluster remembers who has read a topic. */
record TopicSources(Nearwatch client, String prefix) {
  /** It leaves out the connector's name, so a connector also fences one that it replaces. */
  String of(String topic, Object part) {
    return "kafka:" + UUID.nameUUIDFromBytes((prefix + topic).getBytes(UTF_8)) + ":" + part;
  }

  long epochOf(String source) throws InterruptedException {
    return client.call("GET", "/v1/sources/" + source).required("epoch").asLong();
  }

  /** Whether it is the epoch of a source that nobody has claimed, as far as the log remembers. */
  boolean isForgotten(long epoch) throws InterruptedException {
    return epoch <= epochOf("kafka:none");
  }

  /** Claims a source that nobody writes under, so tasks that do so at once need not take turns. */
  void note(String source) throws InterruptedException {
    client.call("POST", "/v1/sources/" + source + "/claim");
  }
}
