package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of the list of subscriptions.
 *
 * @param subscriptions by id, oldest first. A range in a {@code where} is a map
 * @param cursor where the next page begins, or null on the last
 */
public record SubscriptionPage(Map<String, Subscription> subscriptions, @Nullable String cursor) {
  static SubscriptionPage of(String answer) {
    JsonNode page = Json.answer(answer, JsonNode.class);
    Map<String, Subscription> listed = new LinkedHashMap<>();
    for (JsonNode each : page.path("subscriptions")) {
      listed.put(each.path("id").asText(), Json.answer(each.toString(), Subscription.class));
    }
    return new SubscriptionPage(
        Collections.unmodifiableMap(listed), page.path("cursor").textValue());
  }
}
