package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;

/** A record of the feed, as a test states it. */
sealed interface Event {
  long position();

  record Place(int latE7, int lonE7) {}

  record Post(long position, Place place, List<String> fields) implements Event {}

  record Subscribe(long position, Place place, int k, List<String> keywords) implements Event {
    SubscriptionKey key() {
      return new SubscriptionKey(position, place.latE7, place.lonE7, -k, (int) position & 0xffff);
    }
  }

  record Unsubscribe(long position, long target) implements Event {}

  /** Decodes one feed. Like a router, it knows the phrases of all groups' subscribes so far. */
  final class Decoder {
    private final Phrases phrases = new Phrases();
    private final Map<Long, SubscriptionKey> keys = new HashMap<>();

    RecordBatch batch(List<? extends Event> events) {
      RecordBatch batch = new RecordBatch(phrases);
      for (Event event : events) {
        if (event instanceof Subscribe subscribe) {
          learnPhrases(subscribe);
          keys.put(subscribe.position, subscribe.key());
        }
        batch.add(event.position(), encode(event, keys));
      }
      return batch;
    }

    void learnPhrases(Subscribe subscribe) {
      subscribe.keywords.stream()
          .filter(keyword -> keyword.contains(" "))
          .forEach(phrase -> phrases.add(phrase.getBytes(UTF_8)));
    }
  }

  private static byte[] encode(Event event, Map<Long, SubscriptionKey> keys) {
    byte[] body = "body".getBytes(UTF_8);
    return switch (event) {
      case Post(long _, Place place, List<String> fields) ->
          Records.post(place.latE7, place.lonE7, words(fields), body);
      case Subscribe s -> {
        byte[] record =
            Records.subscribe(s.place.latE7, s.place.lonE7, s.k, words(s.keywords), body);
        Records.stamp(record, 0, s.key().anchor(), s.key().lane(), 7);
        yield record;
      }
      case Unsubscribe u ->
          Records.unsubscribe(
              keys.getOrDefault(u.target, new SubscriptionKey(u.target, 0, 0, 0, 0)));
    };
  }

  private static byte[] words(List<String> fields) {
    return String.join("\n", fields).getBytes(UTF_8);
  }
}
