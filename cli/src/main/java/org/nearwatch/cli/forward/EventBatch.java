package org.nearwatch.cli.forward;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.AlertQuery;
import org.nearwatch.client.Json;

/** Events that are delivered together. Its {@link Outbox} guards it. */
final class EventBatch {
  static final int MOST_EVENTS = 500;

  /** A webhook parts a batch that is too long for it. */
  static final int MOST_CHARS = 900_000;

  private static final Long SEVERAL = -1L;

  enum Stage {
    WAITING,
    UNDER_WAY,
    TAKEN
  }

  /** An event's data, with its post's id and position. */
  record Event(String json, String postId, long position) {
    /** Reads no further than it must. */
    static Event of(String json) {
      try (JsonParser parser = Json.MAPPER.createParser(json)) {
        String id = null;
        long position = 0;
        parser.nextToken();
        while (parser.nextValue() != null && !"post".equals(parser.currentName())) {
          parser.skipChildren();
        }
        while ((id == null || position == 0) && parser.nextFieldName() != null) {
          parser.nextToken();
          switch (parser.currentName()) {
            case "id" -> id = parser.getText();
            case "position" -> position = parser.getLongValue();
            default -> parser.skipChildren();
          }
        }
        return new Event(json, String.valueOf(id), position);
      } catch (IOException e) {
        throw new UncheckedIOException(new IOException("an event is not a gateway's JSON", e));
      }
    }
  }

  final List<String> events = new ArrayList<>();
  int chars;
  Stage stage = Stage.WAITING;

  /** The last place that came before the next batch's first event. */
  @Nullable AlertQuery then;

  /** For each post's id, the position that its events have. */
  private final Map<String, Long> positions = new HashMap<>();

  boolean hasRoomFor(Event event) {
    return stage == Stage.WAITING
        && events.size() < MOST_EVENTS
        && chars + event.json().length() <= MOST_CHARS;
  }

  void add(Event event) {
    events.add(event.json());
    chars += event.json().length();
    positions.merge(event.postId(), event.position(), (a, b) -> a.equals(b) ? a : SEVERAL);
  }

  /** A listing's second price drop must not overtake its first. */
  boolean mayOvertake(EventBatch earlier) {
    return positions.entrySet().stream()
        .allMatch(
            own -> {
              Long other = earlier.positions.get(own.getKey());
              return other == null || (other.equals(own.getValue()) && !other.equals(SEVERAL));
            });
  }
}
