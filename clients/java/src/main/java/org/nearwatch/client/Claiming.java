package org.nearwatch.client;

import static java.time.temporal.ChronoUnit.MILLIS;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls by which a writer claims a source. */
final class Claiming {
  static final String SOURCE = "[A-Za-z0-9][A-Za-z0-9._:-]{0,127}";

  private Claiming() {}

  static String fence(String source, long position) {
    return source + "@" + position;
  }

  /**
   * The new epoch, or none if the cluster cannot fence. It names the claim that it replaces, so a
   * try that a proxy holds cannot take the source from a later writer.
   */
  static OptionalLong claim(Gateways gateways, String source) throws InterruptedException {
    Optional<JsonNode> seen = look(gateways, source);
    return seen.isEmpty()
        ? OptionalLong.empty()
        : replace(gateways, source, positionOf(seen.get()), 0, null);
  }

  /**
   * The same, unless a job that began later has claimed the source. The answer's age was measured
   * before it was sent, and this job's is measured after it came, so no delay lets this one win.
   *
   * <p>That also makes a job's own claim look like a later job's. Only its {@code key} tells.
   */
  static OptionalLong claim(Gateways gateways, String source, Instant began, @Nullable String key)
      throws InterruptedException {
    long calledNanos = System.nanoTime();
    long ageAtCall = Math.max(0, began.until(Instant.now(), MILLIS));
    while (true) {
      Optional<JsonNode> seen = look(gateways, source);
      if (seen.isEmpty()) {
        return OptionalLong.empty();
      }
      // The one clock stands still while the machine sleeps, and the other can be set back.
      long age =
          Math.max(
              ageAtCall + (System.nanoTime() - calledNanos) / 1_000_000,
              began.until(Instant.now(), MILLIS));
      if (seen.get().path("age_ms").asLong() < age) {
        if (key != null) {
          // It is fenced, unless the log knows the key.
          return replace(gateways, source, 0, age, key);
        }
        throw NearwatchException.of(
            409,
            Json.MAPPER
                .createObjectNode()
                .put("type", "about:blank")
                .put("title", "Conflict")
                .put("status", 409)
                .put("fenced", true)
                .put(
                    "detail",
                    "a later job has claimed " + source + ", or the cluster was restored"));
      }
      try {
        return replace(gateways, source, positionOf(seen.get()), age, key);
      } catch (NearwatchException refusal) {
        if (!refusal.isFenced() || gateways.isOutOfPatience(calledNanos)) {
          throw refusal;
        }
      }
    }
  }

  private static Optional<JsonNode> look(Gateways gateways, String source)
      throws InterruptedException {
    if (!source.matches(SOURCE)) {
      throw new IllegalArgumentException(
          "a source is 1 to 128 of A-Z a-z 0-9 . _ : -, and begins with a letter or digit, got "
              + source);
    }
    return gateways.retried(gateway -> ask(gateways, gateway, "GET", source, "", "position"));
  }

  private static long positionOf(JsonNode seen) {
    return seen.path("position").asLong();
  }

  private static OptionalLong replace(
      Gateways gateways, String source, long since, long age, @Nullable String key)
      throws InterruptedException {
    String body =
        Json.MAPPER
            .createObjectNode()
            .put("since", since)
            .put("age_ms", age)
            .put("key", key == null ? UUID.randomUUID().toString() : key)
            .toString();
    return gateways.retried(gateway -> tryClaim(gateways, gateway, source, body));
  }

  static OptionalLong tryClaim(Gateways gateways, int gateway, String source, String body)
      throws InterruptedException {
    return ask(gateways, gateway, "POST", source + "/claim", body, "epoch").stream()
        .mapToLong(answer -> answer.path("epoch").asLong())
        .findAny();
  }

  /** An answer that has the {@code wanted} number, or none if the cluster cannot fence. */
  private static Optional<JsonNode> ask(
      Gateways gateways, int gateway, String method, String path, String body, String wanted)
      throws InterruptedException {
    try {
      String text = Gateways.bodyOf(gateways.ask(gateway, method, "/v1/sources/" + path, body));
      JsonNode answer = Json.orMissing(text);
      if (!answer.path(wanted).isIntegralNumber()) {
        throw NearwatchException.foreignAnswer();
      }
      return Optional.of(answer);
    } catch (NearwatchException refusal) {
      if (refusal.saysThatNothingIsFenced()) {
        return Optional.empty();
      }
      throw refusal.isFromGateway() ? refusal : refusal.adding("the call was to /v1/sources/");
    }
  }
}
