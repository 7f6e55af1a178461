package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * Tells whether a job began after the one that has its source. Every delay and every single wrong
 * clock counts against it. See journal/bug-newest-job-refused.md.
 */
final class JobClock {
  /**
   * A read of the source.
   *
   * @param leastAge the job's when it was sent
   * @param mostAge the job's when it was answered
   */
  record Look(JsonNode answer, long leastAge, long mostAge) {
    boolean tellsTheTime() {
      return answer.has("earliest_ms") && answer.has("latest_ms");
    }
  }

  private final long beganMillis;
  private final long calledNanos = System.nanoTime();
  private final long ageAtCall;

  JobClock(Instant began) {
    beganMillis = began.toEpochMilli();
    ageAtCall = ageByTimeOfDay();
  }

  /** The one clock stands still while the machine sleeps, and the other can be set. */
  long leastAge() {
    return Math.min(ageBySteadyClock(), ageByTimeOfDay());
  }

  long mostAge() {
    return Math.max(ageBySteadyClock(), ageByTimeOfDay());
  }

  private long ageBySteadyClock() {
    return ageAtCall + (System.nanoTime() - calledNanos) / 1_000_000;
  }

  private long ageByTimeOfDay() {
    return Math.max(0, System.currentTimeMillis() - beganMillis);
  }

  /**
   * The other's age leaves out its claim's delay, and outages of the log. Times of day do not, and
   * decide if this machine's clock and the cluster's both say so.
   */
  boolean isNewer(Look look) {
    JsonNode seen = look.answer();
    return seen.path("age_ms").asLong() >= look.mostAge()
        || (isNewerByOwnClock(look)
            && look.tellsTheTime()
            && seen.path("earliest_ms").asLong() - look.mostAge()
                > seen.path("began_by_ms").asLong());
  }

  boolean isNewerByOwnClock(Look look) {
    return beganMillis > look.answer().path("began_by_ms").asLong(Long.MAX_VALUE);
  }

  /** A time of day by which the job had begun, by both clocks, for a look that tells the time. */
  long beganBy(Look look) {
    return Math.max(beganMillis, look.answer().path("latest_ms").asLong() - look.leastAge());
  }
}
