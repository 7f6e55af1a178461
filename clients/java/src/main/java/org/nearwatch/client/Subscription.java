package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to make. Without a key, the client gives it a random one for its own retries.
 *
 * @param keywords may be empty if it has {@code withinMeters}, {@code area}, {@code where} or
 *     {@code all}
 * @param k may be 0 if it has an {@code alert}. Its result is then always empty
 * @param where for each attribute's name: a value, a list of values, a {@link Range}, an {@link
 *     AllOf} or a {@link NoneOf}
 * @param all each a keyword that a match must mention, or a list of which it must mention one
 * @param expiresAt an RFC 3339 time, at which it ends
 * @param data anything that Jackson can write, in up to 1 KiB. It comes back in reads and alerts
 */
public record Subscription(
    @Nullable String key,
    double lat,
    double lon,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> keywords,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int k,
    @JsonProperty("within_m") @Nullable Double withinMeters,
    @Nullable Map<String, ?> where,
    @Nullable List<?> all,
    @Nullable List<String> none,
    @Nullable Boolean existing,
    @Nullable String owner,
    @Nullable Alerting alert,
    @Nullable Boolean paused,
    @Nullable Object data,
    @Nullable SearchArea area,
    @JsonProperty("expires_at") @Nullable String expiresAt,
    @Nullable String language) {
  /** The numbers between two ends, which are included. Either may be left out. */
  public record Range(@Nullable Number min, @Nullable Number max) {}

  /** A list that has each of these values. */
  public record AllOf(List<?> all) {}

  /** No such attribute, or one that has none of these values. */
  public record NoneOf(@JsonProperty("not") List<?> values) {}

  /** Every new match alerts, and so does a match whose attribute {@code drop} has fallen. */
  public record Alerting(@Nullable String drop) {}

  public Subscription {
    keywords = Objects.requireNonNullElse(keywords, List.of());
  }

  /** With no alerts, data, area, expiry or language. */
  public Subscription(
      @Nullable String key,
      double lat,
      double lon,
      List<String> keywords,
      int k,
      @Nullable Double withinMeters,
      @Nullable Map<String, ?> where,
      @Nullable List<String> all,
      @Nullable List<String> none,
      @Nullable Boolean existing,
      @Nullable String owner) {
    this(
        key,
        lat,
        lon,
        keywords,
        k,
        withinMeters,
        where,
        all,
        none,
        existing,
        owner,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  public Subscription(@Nullable String key, double lat, double lon, List<String> keywords, int k) {
    this(key, lat, lon, keywords, k, null, null, null, null, null, null);
  }

  public static Subscription of(double lat, double lon, int k, String... keywords) {
    return new Subscription(null, lat, lon, List.of(keywords), k);
  }

  /** One that only alerts. */
  public static Subscription alerting(double lat, double lon, String... keywords) {
    return of(lat, lon, 0, keywords).withAlert(null);
  }

  public Subscription within(double meters) {
    return with(options -> options.withinMeters = meters);
  }

  public Subscription inside(SearchArea place) {
    return with(options -> options.area = place);
  }

  public Subscription where(Map<String, ?> conditions) {
    return with(options -> options.where = conditions);
  }

  /** It keeps the lists of {@link #withOneOf}. */
  public Subscription withAll(String... words) {
    return withEntries(Stream.concat(Stream.of(words), entries().filter(List.class::isInstance)));
  }

  /** A match must also mention one of these. Each call adds an entry to {@code all}. */
  public Subscription withOneOf(String... words) {
    return withEntries(Stream.concat(entries(), Stream.of(List.of(words))));
  }

  private Stream<?> entries() {
    return all == null ? Stream.empty() : all.stream();
  }

  private Subscription withEntries(Stream<?> entries) {
    return with(options -> options.all = entries.toList());
  }

  public Subscription withNone(String... words) {
    return with(options -> options.none = List.of(words));
  }

  /** Its keywords find their singulars and plurals too. The code is one such as "en". */
  public Subscription inLanguage(String code) {
    return with(options -> options.language = code);
  }

  /** Live posts from before the subscribe count too. */
  public Subscription withExisting() {
    return with(options -> options.existing = true);
  }

  public Subscription ownedBy(String label) {
    return with(options -> options.owner = label);
  }

  /** See {@link Alerting}. */
  public Subscription withAlert(@Nullable String drop) {
    return with(options -> options.alert = new Alerting(drop));
  }

  public Subscription withPaused(boolean isPaused) {
    return with(options -> options.paused = isPaused);
  }

  public Subscription withData(Object value) {
    return with(options -> options.data = value);
  }

  public Subscription expiringAt(Instant time) {
    return with(options -> options.expiresAt = time.toString());
  }

  private Subscription with(Consumer<Options> change) {
    var options = new Options();
    change.accept(options);
    return options.toSubscription();
  }

  /** A copy of the optional fields, to be changed. */
  private final class Options {
    @Nullable Double withinMeters = withinMeters();
    @Nullable Map<String, ?> where = where();
    @Nullable List<?> all = all();
    @Nullable List<String> none = none();
    @Nullable Boolean existing = existing();
    @Nullable String owner = owner();
    @Nullable Alerting alert = alert();
    @Nullable Boolean paused = paused();
    @Nullable Object data = data();
    @Nullable SearchArea area = area();
    @Nullable String expiresAt = expiresAt();
    @Nullable String language = language();

    Subscription toSubscription() {
      return new Subscription(
          key,
          lat,
          lon,
          keywords,
          k,
          withinMeters,
          where,
          all,
          none,
          existing,
          owner,
          alert,
          paused,
          data,
          area,
          expiresAt,
          language);
    }
  }
}
