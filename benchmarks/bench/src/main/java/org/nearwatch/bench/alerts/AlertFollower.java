package org.nearwatch.bench.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nearwatch.bench.report.Violations.Promise;

/**
 * Reads one part of the alerts. It counts them all by their text, and parses only those of checked
 * searches, since a parser would take as long as the gateway does.
 */
final class AlertFollower extends EventConnection {
  private static final String POSITION = "\"position\":";
  private static final String ALERTS = ",\"alerts\":[";
  private static final String ROW = "\"row\":";

  /** An alert of a checked search, with its event's other fields. */
  record Heard(long search, JsonNode event, JsonNode alert) {
    long position() {
      return event.at("/post/position").asLong();
    }
  }

  final ArrivalTimes arrivals = new ArrivalTimes();
  final List<Heard> heard = new ArrayList<>();

  /** When each progress first came. */
  final NavigableMap<Long, Integer> progressMillis = new TreeMap<>();

  AlertFollower(AlertStage stage, EventLoop loop) {
    super(stage, loop);
  }

  @Override
  void onProgress() {
    progressMillis.putIfAbsent(progress, stage.millis());
  }

  @Override
  void onEvent(String type, String data) throws IOException {
    long position = numberAt(data, data.indexOf(POSITION) + POSITION.length());
    if (position <= progress) {
      stage.violations().add(Promise.ORDER, "alerts came after progress " + progress + ": " + data);
    }
    int alerts = data.indexOf(ALERTS);
    int count = 0;
    for (int at = data.indexOf(ROW, alerts); at >= 0; at = data.indexOf(ROW, at + 1), count++) {
      long search = numberAt(data, at + ROW.length());
      if (stage.cast().isChecked(search)) {
        String alert = data.substring(data.lastIndexOf("{\"id\"", at), data.indexOf("}}", at) + 2);
        heard.add(
            new Heard(
                search,
                AlertStage.JSON.readTree(data.substring(0, alerts) + "}"),
                AlertStage.JSON.readTree(alert)));
      }
    }
    arrivals.add(position, count, stage.millis());
  }

  private static long numberAt(String text, int from) {
    int to = from;
    while (Character.isDigit(text.charAt(to))) {
      to++;
    }
    return Long.parseLong(text, from, to, 10);
  }
}
