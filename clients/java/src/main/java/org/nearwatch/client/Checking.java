package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Has a gateway judge puts without storing them. They need no order, so they join no queue. */
final class Checking {
  /** A line has over 20 bytes, so a batch is also within the limit on lines. */
  private static final int BATCH_CHARS = 128 << 10;

  private Checking() {}

  static SortedMap<Integer, NearwatchException> faultsOf(Gateways gateways, List<ObjectNode> puts)
      throws InterruptedException {
    SortedMap<Integer, NearwatchException> faults = new TreeMap<>();
    for (int next = 0; next < puts.size(); ) {
      var lines = new StringBuilder();
      List<Integer> sent = new ArrayList<>();
      for (; next < puts.size() && lines.length() < BATCH_CHARS; next++) {
        ObjectNode line = Json.MAPPER.createObjectNode().setAll(puts.get(next));
        try {
          byte[] json = WriteBatcher.checked(line.put("op", "check"), null).json;
          lines.append(new String(json, UTF_8)).append('\n');
          sent.add(next);
        } catch (NearwatchException bad) {
          faults.put(next, bad.ofOneWrite());
        }
      }
      if (!sent.isEmpty()) {
        faults.putAll(gateways.retried(gateway -> ask(gateways, gateway, lines.toString(), sent)));
      }
    }
    return faults;
  }

  private static SortedMap<Integer, NearwatchException> ask(
      Gateways gateways, int gateway, String lines, List<Integer> sent)
      throws InterruptedException {
    String text = Gateways.bodyOf(gateways.ask(gateway, "POST", "/v1/batch", lines));
    List<JsonNode> answers = text.lines().map(Json::orMissing).toList();
    if (answers.size() != sent.size()) {
      throw NearwatchException.foreignAnswer();
    }
    SortedMap<Integer, NearwatchException> faults = new TreeMap<>();
    for (int i = 0; i < answers.size(); i++) {
      JsonNode error = answers.get(i).path("error");
      if (error.path("status").isInt()) {
        var refusal = NearwatchException.of(error.path("status").asInt(), error).ofOneWrite();
        if (!refusal.isBadWrite()) {
          throw refusal;
        }
        faults.put(sent.get(i), refusal);
      } else if (!answers.get(i).path("checked").asBoolean()) {
        throw NearwatchException.foreignAnswer();
      }
    }
    return faults;
  }
}
