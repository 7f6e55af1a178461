package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of the list of subscriptions.
 *
 * @param subscriptions by id, oldest first. A range in a {@code where} is a map, and {@code data} a
 *     {@link Json#tree tree}, of which all that is not edited is written as it was read
 * @param cursor where the next page begins, or null on the last
 */
public record SubscriptionPage(Map<String, Subscription> subscriptions, @Nullable String cursor) {
  static SubscriptionPage of(String answer) {
    try {
      JsonNode page = Json.parse(answer, SpelledTree::read);
      Map<String, Subscription> listed = new LinkedHashMap<>();
      for (JsonNode each : page.path("subscriptions")) {
        listed.put(each.path("id").asText(), searchOf(each));
      }
      return new SubscriptionPage(
          Collections.unmodifiableMap(listed), page.path("cursor").textValue());
    } catch (IOException e) {
      throw new NearwatchException(502, "an answer was malformed: " + e.getMessage());
    }
  }

  /** Bound from the tree, a number that no BigDecimal can hold stays a raw value. */
  private static Subscription searchOf(JsonNode listed) throws IOException {
    JsonNode data = listed instanceof ObjectNode fields ? fields.remove("data") : null;
    if (listed.path("area").path("bbox") instanceof ArrayNode box) {
      for (int side = 0; side < box.size(); side++) {
        box.set(side, Json.MAPPER.readValue(box.get(side).toString(), Double.class));
      }
    }
    Subscription search = Json.MAPPER.treeToValue(listed, Subscription.class);
    return data == null ? search : search.withData(data);
  }
}
