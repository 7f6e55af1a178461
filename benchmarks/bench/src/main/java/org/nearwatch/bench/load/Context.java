package org.nearwatch.bench.load;

import org.nearwatch.bench.http.TargetGateways;
import org.nearwatch.bench.report.RunOptions;
import org.nearwatch.workload.Lives;
import org.nearwatch.workload.Tidewell;

/**
 * The fixed facts of one share of a run.
 *
 * @param runId starts every id and key, so that a run is no retry of an earlier one
 */
record Context(
    String runId,
    Share share,
    Tidewell tidewell,
    RunOptions options,
    TargetGateways gateways,
    RunClock clock) {
  private static final long NOT_OURS = -1;

  /** Returns when a post expires, in milliseconds since 1970, or {@link Lives#NEVER}. */
  long expiresAt(long number, int runMillis) {
    long millis = tidewell.schedule().expiryMillis(tidewell.lives().listingOf(number), runMillis);
    return millis == Lives.NEVER ? millis : clock.epochMillis() + millis;
  }

  /** Returns the number of the post that has this id, or a negative one if this run has none. */
  long postNumber(String id) {
    String digits = id.startsWith(runId + "p") ? id.substring(runId.length() + 1) : "";
    boolean number =
        !digits.isEmpty()
            && digits.length() < 16
            && digits.chars().allMatch(c -> c >= '0' && c <= '9');
    return number ? Long.parseLong(digits) : NOT_OURS;
  }
}
