package org.nearwatch.cli.user;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import org.nearwatch.client.Json;

/** NDJSON: one object a line, in the API's form. */
record JsonRows(BufferedReader in, WriteKind kind) implements Rows {
  private static final ObjectReader STRICT =
      Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  @Override
  public void readInto(Sink sink) throws IOException, InterruptedException {
    long number = 0;
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      number++;
      String json = Typed.trim(line);
      if (!json.isEmpty()) {
        take(number, json, sink);
      }
    }
  }

  private void take(long number, String json, Sink sink) throws InterruptedException {
    try {
      if (!(STRICT.readTree(json) instanceof ObjectNode fields)) {
        sink.reject(number, "each line must be one JSON object");
      } else if (!fields.path("op").asText(kind.op()).equals(kind.op())) {
        sink.reject(
            number, "op must be \"%s\" here, got %s".formatted(kind.op(), fields.get("op")));
      } else {
        sink.accept(number, fields);
      }
    } catch (JsonProcessingException e) {
      sink.reject(number, "each line must be one whole JSON object: " + e.getOriginalMessage());
    }
  }
}
