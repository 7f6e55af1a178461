package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;

/** A call failed for good, or for longer than the client's patience. */
public final class NearwatchException extends RuntimeException {
  private final int status;
  private final boolean passing;
  private final boolean inDoubt;
  private boolean ofOneWrite;

  NearwatchException(int status, String message) {
    this(
        status,
        message,
        status == 412 || status == 429 || leavesDoubt(status),
        leavesDoubt(status));
  }

  private NearwatchException(int status, String message, boolean passing, boolean inDoubt) {
    super(message);
    this.status = status;
    this.passing = passing;
    this.inDoubt = inDoubt;
  }

  static NearwatchException of(int status, JsonNode problem) {
    String hint =
        status == 413 ? ": too long for a proxy; in nginx, raise client_max_body_size" : "";
    return new NearwatchException(
        status, problem.path("detail").asText("HTTP status " + status + hint));
  }

  /** The request was never sent, and another gateway may take it. */
  static NearwatchException unsent(int status, String message) {
    return new NearwatchException(status, message, true, false);
  }

  private static boolean leavesDoubt(int status) {
    return status == 0 || status == 408 || status >= 500;
  }

  /** Whether the request that failed may have taken effect. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** This failure, as the outcome of a write of which some try may have taken effect. */
  NearwatchException afterDoubt() {
    String message = getMessage() + "; an earlier try may have stored the write";
    return inDoubt ? this : new NearwatchException(status, message, true, true);
  }

  /** Notes that this was said of one write, and not of its whole batch. */
  NearwatchException ofOneWrite() {
    ofOneWrite = true;
    return this;
  }

  /**
   * Whether the write itself breaks a rule. A proxy's refusal of its whole batch does not count.
   */
  public boolean isBadWrite() {
    return ofOneWrite && (status == 400 || status == 413);
  }

  /** The HTTP status, or 0 if no gateway answered. */
  public int status() {
    return status;
  }

  /** Whether a later try may succeed. The outcome of such a write is unknown. */
  public boolean isPassing() {
    return passing;
  }
}
