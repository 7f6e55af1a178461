package org.nearwatch.gateway.json;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.gateway.Problem;

/** A kind of write, and the fields of its body. */
public enum Op {
  POST("id", "lat", "lon", "text", "keywords", "data", "attributes", "expires_at"),
  PUT("id", "key", "lat", "lon", "text", "keywords", "data", "attributes", "expires_at"),
  WITHDRAW("id", "key"),
  SUBSCRIBE(searchFields("key")),
  RESUBSCRIBE(searchFields("id", "key")),
  UNSUBSCRIBE("id");

  static final String NAMES = "post, put, withdraw, check, subscribe, resubscribe or unsubscribe";

  /**
   * What a line of a batch may have, before its {@code op} is known. Any kind may have the first
   * two.
   */
  static final List<String> LINE_FIELDS =
      Stream.concat(Stream.of("op", "fence"), Stream.of(values()).flatMap(op -> op.fields.stream()))
          .distinct()
          .toList();

  private static final int[] FOREIGN = Stream.of(values()).mapToInt(Op::findForeign).toArray();

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<String> fields;

  Op(String... fields) {
    this.fields = List.of(fields);
  }

  private static String[] searchFields(String... names) {
    return Stream.concat(
            Stream.of(names),
            Stream.of(
                "lat",
                "lon",
                "keywords",
                "k",
                "within_m",
                "area",
                "where",
                "all",
                "none",
                "language",
                "existing",
                "owner",
                "alert",
                "paused",
                "expires_at",
                "data"))
        .toArray(String[]::new);
  }

  /** A bit for each of {@link #LINE_FIELDS} that a line of this kind may not have. */
  int foreignLineFields() {
    return FOREIGN[ordinal()];
  }

  private int findForeign() {
    return IntStream.range(2, LINE_FIELDS.size())
        .map(i -> fields.contains(LINE_FIELDS.get(i)) ? 0 : 1 << i)
        .sum();
  }

  /** The longest that a write of this kind may be. */
  public int mostBytes() {
    return hasSearch() ? Limits.SEARCH_BYTES : Limits.WRITE_BYTES;
  }

  /** The problem with a longer one. */
  public Problem tooLong(String got) {
    return Problem.invalid(
        hasSearch() ? "a subscription" : "a write",
        "at most " + (mostBytes() >> 10) + " KiB (" + mostBytes() + " bytes)",
        got);
  }

  public boolean hasSearch() {
    return this == SUBSCRIBE || this == RESUBSCRIBE;
  }

  public boolean addsPost() {
    return this == POST || this == PUT;
  }

  public boolean concernsPost() {
    return addsPost() || this == WITHDRAW;
  }
}
