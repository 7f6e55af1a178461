package org.nearwatch.kafka;

import java.lang.reflect.Field;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids by which a consumer fetches its topics. One that is made anew has another, but the
 * consumer reads on from its old offset, and its API does not tell. See
 * journal/bug-kafka-new-topic-loses-start.md.
 */
record TopicIds(@Nullable Metadata metadata) {
  private static final Logger LOG = LoggerFactory.getLogger(TopicIds.class);

  static TopicIds of(Consumer<?, ?> consumer) {
    // Since Kafka 3.7 a consumer has a delegate.
    Object known = fieldOf(fieldOf(consumer, "delegate").orElse(consumer), "metadata").orElse(null);
    if (known instanceof Metadata metadata) {
      return new TopicIds(metadata);
    }
    LOG.warn("This worker hides the topics' ids, so reset the offsets if you make a topic anew");
    return new TopicIds(null);
  }

  private static Optional<Object> fieldOf(Object holder, String name) {
    try {
      Field field = holder.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return Optional.ofNullable(field.get(holder));
    } catch (ReflectiveOperationException e) {
      return Optional.empty();
    }
  }

  /** It is no older than any record that was polled. There is none while the topic is gone. */
  Optional<String> idOf(String topic) {
    return Optional.ofNullable(metadata).map(all -> all.topicIds().get(topic)).map(Uuid::toString);
  }
}
