package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of the list of subscriptions.
 *
 * @param subscriptions by id, oldest first. A range in a {@code where} is a map, and {@code data} a
 *     {@link Json#tree tree}
 * @param cursor where the next page begins, or null on the last
 */
public record SubscriptionPage(Map<String, Subscription> subscriptions, @Nullable String cursor) {
  static SubscriptionPage of(String answer) {
    JsonNode page = Json.orMissing(answer);
    Map<String, Subscription> listed = new LinkedHashMap<>();
    for (JsonNode each : page.path("subscriptions")) {
      // It may hold numbers that Jackson cannot bind.
      JsonNode data = each instanceof ObjectNode fields ? fields.remove("data") : null;
      Subscription search = Json.answer(each.toString(), Subscription.class);
      listed.put(each.path("id").asText(), data == null ? search : search.withData(data));
    }
    return new SubscriptionPage(
        Collections.unmodifiableMap(listed), page.path("cursor").textValue());
  }
}
