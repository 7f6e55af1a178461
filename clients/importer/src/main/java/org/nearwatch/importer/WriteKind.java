package org.nearwatch.importer;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What a file's rows are. */
public enum WriteKind {
  POST,
  PUT,
  SUBSCRIBE,
  RESUBSCRIBE;

  private static final List<String> OF_A_POST =
      List.of("id", "lat", "lon", "text", "keywords", "attributes", "expires_at", "data");

  private static final List<String> OF_A_SUBSCRIPTION =
      List.of(
          "key",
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
          "data");

  private static final List<String> OF_A_CHANGE =
      Stream.concat(Stream.of("id"), OF_A_SUBSCRIPTION.stream()).toList();

  private final String op = name().toLowerCase(Locale.ROOT);

  String op() {
    return op;
  }

  boolean isPost() {
    return this == POST || this == PUT;
  }

  List<String> fields() {
    return switch (this) {
      case POST, PUT -> OF_A_POST;
      case SUBSCRIBE -> OF_A_SUBSCRIPTION;
      case RESUBSCRIBE -> OF_A_CHANGE;
    };
  }

  /** The field by which a repeat is known. */
  String retryField() {
    return isPost() ? "id" : "key";
  }

  /** Besides the location, a table needs one column from each of these lists. */
  List<List<String>> neededColumns() {
    return switch (this) {
      case POST, PUT -> List.of(List.of("text", "keywords"));
      case SUBSCRIBE ->
          List.of(List.of("keywords", "where", "all", "within_m", "area"), List.of("k", "alert"));
      case RESUBSCRIBE ->
          Stream.concat(Stream.of(List.of("id")), SUBSCRIBE.neededColumns().stream()).toList();
    };
  }
}
