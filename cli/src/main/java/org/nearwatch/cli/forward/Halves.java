package org.nearwatch.cli.forward;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.client.Json;

/** Parts events into two batches with the same alerts, and with all data as it was spelled. */
final class Halves {
  private Halves() {}

  /** Empty if there is only one alert. */
  static List<List<String>> of(List<String> events) throws IOException {
    return events.size() > 1 ? split(events) : Json.parse(events.getFirst(), Halves::ofEvent);
  }

  private static List<List<String>> ofEvent(JsonParser parser) throws IOException {
    ObjectNode event = Json.MAPPER.createObjectNode();
    List<JsonNode> alerts = new ArrayList<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      if (name.equals("alerts")) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          alerts.add(Json.verbatim(parser));
        }
      } else {
        event.set(name, Json.verbatim(parser));
      }
    }
    List<List<String>> halves = new ArrayList<>();
    for (List<JsonNode> half : split(alerts)) {
      event.putArray("alerts").addAll(half);
      halves.add(List.of(event.toString()));
    }
    return halves;
  }

  private static <T> List<List<T>> split(List<T> all) {
    int middle = all.size() / 2;
    return middle == 0
        ? List.of()
        : List.of(all.subList(0, middle), all.subList(middle, all.size()));
  }
}
