package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Receipt;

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

  /** Besides the place, a table needs one column from each of these lists. */
  List<List<String>> neededColumns() {
    return this == POST
        ? List.of(List.of("text", "keywords"))
        : List.of(List.of("keywords"), List.of("k"));
  }

  CompletableFuture<Receipt> send(Nearwatch client, ObjectNode fields) throws InterruptedException {
    return this == POST ? client.post(fields) : client.subscribe(fields);
  }
}
