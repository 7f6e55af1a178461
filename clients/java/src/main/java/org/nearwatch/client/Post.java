package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A post to send. It needs text, keywords or attributes. Without an id, the client gives it a
 * random one.
 *
 * @param attributes numbers, booleans, strings, and lists of numbers and strings, on which
 *     subscriptions can filter
 */
public record Post(
    @Nullable String id,
    double lat,
    double lon,
    @Nullable String text,
    @Nullable List<String> keywords,
    @Nullable JsonNode data,
    @Nullable Map<String, ?> attributes,
    @JsonProperty("expires_at") @JsonSerialize(using = ToStringSerializer.class)
        @Nullable Instant expiresAt) {

  public Post(
      @Nullable String id,
      double lat,
      double lon,
      @Nullable String text,
      @Nullable List<String> keywords,
      @Nullable JsonNode data) {
    this(id, lat, lon, text, keywords, data, null, null);
  }

  public static Post of(double lat, double lon, String text) {
    return new Post(null, lat, lon, text, null, null);
  }

  public Post withId(String value) {
    return new Post(value, lat, lon, text, keywords, data, attributes, expiresAt);
  }

  public Post withAttributes(Map<String, ?> values) {
    return new Post(id, lat, lon, text, keywords, data, values, expiresAt);
  }

  public Post expiringAt(Instant time) {
    return new Post(id, lat, lon, text, keywords, data, attributes, time);
  }
}
