package org.nearwatch.gateway;

/** Why a request, or one line of a batch, is refused. Its message is meant for the caller. */
public final class Problem extends RuntimeException {
  /** Enough to recognise a value, without sending a huge one back. */
  private static final int SHOWN_CHARS = 60;

  /** Ends a value that was cut short. */
  public static final String CUT = "…";

  private final int status;
  private final long position;
  private final String mark;
  private final long oldest;

  /** Refusals are routine under overload, so a problem has no stack trace. */
  public Problem(int status, String detail) {
    this(status, detail, 0);
  }

  public Problem(int status, String detail, long position) {
    this(status, detail, position, "", -1);
  }

  private Problem(int status, String detail, long position, String mark, long oldest) {
    super(detail, null, false, false);
    this.mark = mark;
    this.oldest = oldest;
    this.position = position;
    this.status = status;
  }

  public static Problem invalid(String detail) {
    return new Problem(400, detail);
  }

  /** A field's value breaks its rule, as in "k must be at most 20, got 50". */
  public static Problem invalid(String field, String rule, String got) {
    return invalid(field + " must be " + rule + ", got " + got);
  }

  /** Something is full. Nothing was stored. */
  public static Problem busy(String detail) {
    return new Problem(429, detail);
  }

  public static Problem unavailable(String detail) {
    return new Problem(503, detail);
  }

  /** A reader cannot go on from its position, but could after {@code oldest}. */
  public static Problem gone(String detail, long oldest) {
    return new Problem(410, detail, 0, "", oldest);
  }

  public static Problem neverIssued(String id) {
    return new Problem(404, "id " + quote(id) + " was never issued to a subscription");
  }

  /** A caller's text in quotes, cut short if it is long. */
  public static String quote(String text) {
    return '"' + shorten(text) + '"';
  }

  public static String shorten(String text) {
    return text.codePointCount(0, text.length()) <= SHOWN_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, SHOWN_CHARS)) + CUT;
  }

  /** The same problem in other words. */
  public Problem saying(String detail) {
    return new Problem(status, detail, position, mark, oldest);
  }

  /** The HTTP status that goes with it. */
  public int status() {
    return status;
  }

  /** The feed's end, if the caller needs it for its next try; otherwise 0. */
  public long position() {
    return position;
  }

  /** The same problem, with a member that is true in its document, by which programs know it. */
  public Problem marked(String member) {
    return new Problem(status, detail(), position, member, oldest);
  }

  /** See {@link #gone}; -1 for any other. */
  public long oldest() {
    return oldest;
  }

  /** Empty if it has none. */
  public String mark() {
    return mark;
  }

  public String detail() {
    return String.valueOf(getMessage());
  }
}
