package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls by which a writer claims a source. */
final class Claiming {
  static final String SOURCE = "[A-Za-z0-9][A-Za-z0-9._:-]{0,127}";

  /** A look that takes longer dates a job too late, so that the next one may be refused. */
  private static final long QUICK_MILLIS = 500;

  private Claiming() {}

  static String fence(String source, long position) {
    return source + "@" + position;
  }

  /**
   * The new epoch. It names the claim that it replaces, so a try that a proxy holds cannot take the
   * source from a later writer.
   */
  static long claim(Gateways gateways, String source) throws InterruptedException {
    return replace(gateways, source, bodyOf(positionOf(look(gateways, source)), null));
  }

  /**
   * The same, unless a job that began later has claimed the source. The answer's age was measured
   * before it was sent, and this job's is measured after it came, so no delay lets this one win.
   *
   * <p>That also makes a job's own claim look like a later job's. Only its {@code key} tells.
   */
  static long claim(Gateways gateways, String source, Instant began, @Nullable String key)
      throws InterruptedException {
    long calledNanos = System.nanoTime();
    var job = new JobClock(began);
    boolean hasLookedAgain = false;
    while (true) {
      long leastAge = job.leastAge();
      JsonNode seen = look(gateways, source);
      var look = new JobClock.Look(seen, leastAge, job.mostAge());
      if (!job.isNewer(look)) {
        if (job.isNewerByOwnClock(look) && !look.tellsTheTime()) {
          if (gateways.isOutOfPatience(calledNanos)) {
            throw NearwatchException.unsent(
                503, "the gateway has heard too few hosts' clocks to tell which job began last");
          }
          Thread.sleep(QUICK_MILLIS / 5);
          continue;
        } else if (key != null) {
          // It is fenced, unless the log knows the key.
          return replace(gateways, source, bodyOf(0, key).put("age_ms", job.leastAge()));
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
      if (look.tellsTheTime() && look.mostAge() - leastAge > QUICK_MILLIS && !hasLookedAgain) {
        hasLookedAgain = true;
        continue;
      }
      ObjectNode claim = bodyOf(positionOf(seen), key).put("age_ms", job.leastAge());
      if (look.tellsTheTime()) {
        claim.put("began_by_ms", job.beganBy(look));
      }
      try {
        return replace(gateways, source, claim);
      } catch (NearwatchException refusal) {
        if (!refusal.isFenced() || gateways.isOutOfPatience(calledNanos)) {
          throw refusal;
        }
      }
    }
  }

  private static JsonNode look(Gateways gateways, String source) throws InterruptedException {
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

  private static ObjectNode bodyOf(long since, @Nullable String key) {
    return Json.MAPPER
        .createObjectNode()
        .put("since", since)
        .put("key", key == null ? UUID.randomUUID().toString() : key);
  }

  private static long replace(Gateways gateways, String source, ObjectNode claim)
      throws InterruptedException {
    String body = claim.toString();
    return gateways.retried(gateway -> tryClaim(gateways, gateway, source, body));
  }

  static long tryClaim(Gateways gateways, int gateway, String source, String body)
      throws InterruptedException {
    return ask(gateways, gateway, "POST", source + "/claim", body, "epoch").path("epoch").asLong();
  }

  /** An answer that has the {@code wanted} number. */
  private static JsonNode ask(
      Gateways gateways, int gateway, String method, String path, String body, String wanted)
      throws InterruptedException {
    try {
      String text = Gateways.bodyOf(gateways.ask(gateway, method, "/v1/sources/" + path, body));
      JsonNode answer = Json.orMissing(text);
      if (!answer.path(wanted).isIntegralNumber()) {
        throw NearwatchException.foreignAnswer();
      }
      return answer;
    } catch (NearwatchException refusal) {
      throw refusal.isFromGateway() ? refusal : refusal.adding("the call was to /v1/sources/");
    }
  }
}
