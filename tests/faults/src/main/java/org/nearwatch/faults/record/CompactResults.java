package org.nearwatch.faults.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.Event.Match;

/**
 * The results that one client of the compact form holds, from one connection to the next. It takes
 * the steps of the API's manual, so what is judged is what such a client would show.
 */
final class CompactResults {
  private final Map<String, List<Match>> held = new HashMap<>();

  /** Applies a {@code results} event, and returns each result that it changed. */
  List<Event> apply(JsonNode data, List<String> ids, ApiJson json) {
    long atNanos = System.nanoTime();
    List<Event> results = new ArrayList<>();
    for (JsonNode change : data.required("changes")) {
      String id = ids.get(change.required(0).intValue());
      List<Match> matches = new ArrayList<>(held.getOrDefault(id, List.of()));
      List<Match> added = new ArrayList<>();
      for (int at = 2; at < change.size(); at += 3) {
        JsonNode post = data.required("posts").required(change.required(at + 1).intValue());
        Match match = json.match(post, change.required(at + 2).doubleValue());
        matches.removeIf(had -> had.position() == match.position());
        added.add(match);
      }
      for (int i = 0; i < added.size(); i++) {
        matches.add(change.required(2 + 3 * i).intValue(), added.get(i));
      }
      List<Match> result = List.copyOf(matches.subList(0, change.required(1).intValue()));
      held.put(id, result);
      results.add(new Event.Result(atNanos, ApiJson.position(data), id, result));
    }
    return results;
  }
}
