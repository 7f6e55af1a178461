package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.OptionalLong;

/** A call failed for good, or for longer than the client's patience. */
public final class NearwatchException extends RuntimeException {
  private static final JsonNode NO_PROBLEM = MissingNode.getInstance();

  private final int status;
  private final boolean passing;
  private final boolean inDoubt;

  /** The gateway's document. No other body says anything about the cluster. */
  private final JsonNode problem;

  private boolean ofOneWrite;

  NearwatchException(int status, String message) {
    this(status, message, mayPass(status), leavesDoubt(status), NO_PROBLEM);
  }

  private NearwatchException(
      int status, String message, boolean passing, boolean inDoubt, JsonNode problem) {
    super(message);
    this.status = status;
    this.passing = passing;
    this.inDoubt = inDoubt;
    this.problem = problem;
  }

  /**
   * For an answer that is no success. A proxy may give its own after it has passed a call on,
   * unless it wants a login or a shorter body.
   */
  static NearwatchException of(int status, JsonNode body) {
    if (body.path("status").asInt() == status && body.path("detail").isTextual()) {
      return new NearwatchException(
          status, body.path("detail").asText(), mayPass(status), leavesDoubt(status), body);
    }
    String hint = status == 404 || status == 410 ? ", which is not a gateway's answer" : "";
    if (status == 413) {
      hint = ": too long for a proxy; in nginx, raise client_max_body_size";
    } else if (status / 100 == 3) {
      hint = ": a redirect, which no gateway sends; give the client the gateway's own URL";
    }
    return new NearwatchException(
        status,
        "HTTP status " + status + hint,
        mayPass(status),
        status != 401 && status != 413,
        NO_PROBLEM);
  }

  /** For a success that lacks what a gateway would have sent. */
  static NearwatchException foreignAnswer() {
    return new NearwatchException(502, "the answer was not a gateway's; check the URL and proxies");
  }

  /** The request was never sent, and another gateway may take it. */
  static NearwatchException unsent(int status, String message) {
    return new NearwatchException(status, message, true, false, NO_PROBLEM);
  }

  static NearwatchException forgotten() {
    return new NearwatchException(412, "the feed has moved on too far for a retry to be safe");
  }

  private static boolean mayPass(int status) {
    return status == 412 || status == 429 || leavesDoubt(status);
  }

  private static boolean leavesDoubt(int status) {
    return status == 0 || status == 408 || status >= 500;
  }

  /** Whether the request that failed may have taken effect. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** Whether a gateway has refused a request for its old date. */
  boolean isLate() {
    return status == 412 && problem.has("position");
  }

  /** The feed's end, if the request was late or fenced. */
  long position() {
    return problem.path("position").asLong();
  }

  NearwatchException adding(String remark) {
    return new NearwatchException(status, getMessage() + "; " + remark, passing, inDoubt, problem);
  }

  /** This failure, as that of a batch which it has kept from being sent. */
  NearwatchException beforeSending() {
    return new NearwatchException(status, String.valueOf(getMessage()), passing, false, problem);
  }

  /** This failure, as the outcome of a write of which some try may have taken effect. */
  NearwatchException afterDoubt() {
    String message = getMessage() + "; an earlier try may have stored the write";
    return inDoubt && passing ? this : new NearwatchException(status, message, true, true, problem);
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

  /** Whether the status came with a problem document, as a gateway's do and a proxy's do not. */
  public boolean isFromGateway() {
    return problem.isObject();
  }

  /** Whether the cluster says that it has nothing under the id. A 404 alone may be of the path. */
  public boolean isUnknownId() {
    return status == 404
        && problem
            .path("detail")
            .asText()
            .matches("(?s)no post with id .* is live|id .* was never issued to a subscription");
  }

  /** Whether a later claim, a restore or a forced recovery has ended a {@link Claim}. */
  public boolean isFenced() {
    return problem.path("fenced").asBoolean();
  }

  /** If alerts can no longer be read from where they were asked for: after which they can be. */
  public OptionalLong oldest() {
    return status == 410 && problem.path("oldest").isIntegralNumber()
        ? OptionalLong.of(problem.path("oldest").asLong())
        : OptionalLong.empty();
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
