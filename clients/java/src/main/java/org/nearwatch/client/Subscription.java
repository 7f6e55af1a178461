package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to make. Without a key, the client gives it a random one for its own retries.
 *
 * @param where for each attribute's name: a value, a list of values, or a {@link Range}
 */
public record Subscription(
    @Nullable String key,
    double lat,
    double lon,
    List<String> keywords,
    int k,
    @JsonProperty("within_m") @Nullable Double withinMeters,
    @Nullable Map<String, ?> where,
    @Nullable List<String> all,
    @Nullable List<String> none,
    @Nullable Boolean existing,
    @Nullable String owner) {

  /** The numbers between two ends, which are included. Either may be left out. */
  public record Range(@Nullable Number min, @Nullable Number max) {}

  public Subscription(@Nullable String key, double lat, double lon, List<String> keywords, int k) {
    this(key, lat, lon, keywords, k, null, null, null, null, null, null);
  }

  public static Subscription of(double lat, double lon, int k, String... keywords) {
    return new Subscription(null, lat, lon, List.of(keywords), k);
  }

  public Subscription within(double meters) {
    return new Subscription(key, lat, lon, keywords, k, meters, where, all, none, existing, owner);
  }

  public Subscription where(Map<String, ?> conditions) {
    return new Subscription(
        key, lat, lon, keywords, k, withinMeters, conditions, all, none, existing, owner);
  }

  public Subscription withAll(String... words) {
    return new Subscription(
        key, lat, lon, keywords, k, withinMeters, where, List.of(words), none, existing, owner);
  }

  public Subscription withNone(String... words) {
    return new Subscription(
        key, lat, lon, keywords, k, withinMeters, where, all, List.of(words), existing, owner);
  }

  /** Live posts from before the subscribe count too. */
  public Subscription withExisting() {
    return new Subscription(
        key, lat, lon, keywords, k, withinMeters, where, all, none, true, owner);
  }

  public Subscription ownedBy(String label) {
    return new Subscription(
        key, lat, lon, keywords, k, withinMeters, where, all, none, existing, label);
  }
}
