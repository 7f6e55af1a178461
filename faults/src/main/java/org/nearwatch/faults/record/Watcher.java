package org.nearwatch.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.History;

/** Holds one stream open at a time for its caller, and notes its events. */
record Watcher(Gateways gateways, History history, Json json, BooleanSupplier finishing) {
  private static final Duration STEP = Duration.ofMillis(100);

  enum Kind {
    SINGLE,
    FULL,
    DELTA,
    /** Deltas, for so long that it is closed early when the run is finishing. */
    LASTING,
    /** Deltas, until every subscription has been shown once. */
    ONCE
  }

  /** Returns when the time is up or the stream ends. A stream that never began has no events. */
  List<Event> watch(Kind kind, List<String> ids, long floor, Duration life)
      throws InterruptedException {
    long sentNanos = System.nanoTime();
    List<Event> events = new ArrayList<>();
    AtomicBoolean over = new AtomicBoolean();
    Thread reading =
        Thread.startVirtualThread(
            () -> {
              try {
                read(kind, open(kind, ids, floor), events);
              } catch (IOException | InterruptedException _) {
                // The events so far stand, whoever ended the stream.
              } catch (RuntimeException e) {
                history.surprises.add("a stream: " + e);
              }
              long ended = events.stream().filter(Event.End.class::isInstance).count();
              if (events.isEmpty() && !over.get()) {
                history.failedReads.add("a stream of kind " + kind + " did not begin");
              }
              boolean broken =
                  !over.get() && kind != Kind.ONCE && !events.isEmpty() && ended < ids.size();
              history.streams.add(
                  new History.Stream(ids, sentNanos, System.nanoTime(), floor, events, broken));
            });
    try {
      while (!reading.join(STEP)
          && System.nanoTime() - sentNanos < life.toNanos()
          && !(kind == Kind.LASTING && finishing.getAsBoolean())) {
        // It is still wanted.
      }
    } finally {
      over.set(true);
      reading.interrupt();
      reading.join();
    }
    return events;
  }

  private HttpResponse<InputStream> open(Kind kind, List<String> ids, long floor)
      throws IOException, InterruptedException {
    var handler = HttpResponse.BodyHandlers.ofInputStream();
    if (kind == Kind.SINGLE) {
      Map<String, String> headers =
          floor == History.DEFAULT_FLOOR ? Map.of() : Map.of("Last-Event-ID", "" + floor);
      String path = "/v1/subscriptions/" + ids.getFirst() + "/events?progress_ms=100";
      return gateways.send("GET", path, "", headers, handler);
    }
    ObjectNode body = Json.object().put("delta", kind != Kind.FULL);
    ids.forEach(body.putArray("subscriptions")::add);
    if (floor != History.DEFAULT_FLOOR) {
      body.put("min_position", floor);
    }
    return gateways.send("POST", "/v1/watch", body.toString(), Map.of(), handler);
  }

  private void read(Kind kind, HttpResponse<InputStream> answer, List<Event> events)
      throws IOException {
    try (var lines = new BufferedReader(new InputStreamReader(answer.body(), UTF_8))) {
      if (kind != Kind.SINGLE && Writer.isRefusal(answer)) {
        return;
      }
      if (answer.statusCode() != 200) {
        throw new IllegalStateException(kind + " got " + lines.readLine());
      }
      Map<String, String> fields = new HashMap<>();
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (!line.isEmpty()) {
          String[] field = line.split(": ?", 2);
          fields.put(field[0], field[field.length - 1]);
        } else if (fields.containsKey("data")) {
          events.add(event(kind, fields));
          fields.clear();
          if (kind == Kind.ONCE && events.getLast() instanceof Event.Progress) {
            return;
          }
        }
      }
    }
  }

  private Event event(Kind kind, Map<String, String> fields) {
    Event event =
        json.event(
            fields.getOrDefault("event", ""),
            Json.parse(fields.getOrDefault("data", "")),
            kind != Kind.SINGLE && kind != Kind.FULL,
            System.nanoTime());
    if (!Long.toString(event.position()).equals(fields.get("id"))) {
      throw new IllegalStateException("an event's id is not its position: " + fields);
    }
    return event;
  }
}
