package org.nearwatch.cli.user;

import java.util.List;

/** What a file's rows are. */
enum WriteKind {
  POST,
  SUBSCRIBE;

  String op() {
    return this == POST ? "post" : "subscribe";
  }

  List<String> fields() {
    return this == POST
        ? List.of("id", "lat", "lon", "text", "keywords", "data")
        : List.of("key", "lat", "lon", "keywords", "k");
  }

  /** The field by which the log knows a repeat. */
  String retryField() {
    return this == POST ? "id" : "key";
  }

  /** Besides the location, a table needs one column from each of these lists. */
  List<List<String>> neededColumns() {
    return this == POST
        ? List.of(List.of("text", "keywords"))
        : List.of(List.of("keywords"), List.of("k"));
  }
}
