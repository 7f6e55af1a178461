package org.nearwatch.cli.forward;

import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;

/** The header in which a webhook says when to come again: as seconds, or as a date. */
final class RetryAfter {
  /** Alerts are kept only so long, so no slip of a webhook's may hold them for hours. */
  static final Duration LONGEST = Duration.ofMinutes(10);

  private RetryAfter() {}

  /** No time if it cannot be read. */
  static Duration of(String header, Instant now) {
    try {
      long seconds =
          header.matches("\\d+")
              ? (long) Double.parseDouble(header)
              : DateTimeFormatter.RFC_1123_DATE_TIME.parse(header, Instant::from).getEpochSecond()
                  - now.getEpochSecond();
      return Duration.ofSeconds(Math.clamp(seconds, 0, LONGEST.toSeconds()));
    } catch (DateTimeParseException _) {
      return Duration.ZERO;
    }
  }
}
