package org.nearwatch.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;

/**
 * Holds one stream open at a time for its caller, and notes its events.
 *
 * @param silence how long a stream may send nothing before it is dropped
 */
record Watcher(
    RandomGateways gateways,
    RunHistory history,
    ApiJson json,
    Duration silence,
    BooleanSupplier finishing,
    CompactResults holdings) {
  /** As in the project's clients. */
  static final Duration SILENCE = Duration.ofSeconds(8);

  private static final Duration STEP = Duration.ofMillis(100);

  enum Kind {
    SINGLE,
    FULL,
    DELTA,
    COMPACT,
    /** Deltas, for so long that it is closed early when the run is finishing. */
    LASTING,
    /** Deltas, until every subscription has been shown once. */
    ONCE
  }

  /** A stream, and what its client made of its silence. */
  private record Connection(
      URI gateway, long floor, long knownAt, List<Event> events, SilenceTimer quiet) {
    long position() {
      return events.isEmpty() ? floor : events.getLast().position();
    }
  }

  Watcher(
      RandomGateways gateways,
      RunHistory history,
      ApiJson json,
      Duration silence,
      BooleanSupplier finishing) {
    this(gateways, history, json, silence, finishing, new CompactResults());
  }

  /** Another client, which holds no result yet. */
  Watcher newcomer() {
    return new Watcher(gateways, history, json, silence, finishing);
  }

  /** The position of the last progress among some events, or else {@code before}. */
  static long knownAfter(List<Event> events, long before) {
    return events.stream()
        .filter(Event.Progress.class::isInstance)
        .mapToLong(Event::position)
        .max()
        .orElse(before);
  }

  List<Event> watch(Kind kind, List<String> ids, long floor, Duration life)
      throws InterruptedException {
    return watch(kind, ids, floor, 0, life);
  }

  /**
   * Returns when the time is up or the stream ends. A silent one is dropped and resumed, on another
   * gateway if there is one. The events are those of the last connection that had any.
   */
  List<Event> watch(Kind kind, List<String> ids, long floor, long knownAt, Duration life)
      throws InterruptedException {
    long openedNanos = System.nanoTime();
    BooleanSupplier wanted =
        () ->
            System.nanoTime() - openedNanos < life.toNanos()
                && !(kind == Kind.LASTING && finishing.getAsBoolean());
    List<Connection> all = new ArrayList<>();
    try {
      Connection last = follow(kind, ids, floor, knownAt, life, wanted);
      all.add(last);
      boolean resuming = last.quiet().wasTooLong();
      while (resuming && wanted.getAsBoolean()) {
        last =
            follow(
                kind,
                ids,
                last.position(),
                knownAfter(last.events(), last.knownAt()),
                life,
                wanted);
        all.add(last);
        resuming = last.quiet().wasTooLong() || last.events().isEmpty();
        if (last.events().isEmpty()) {
          Thread.sleep(ThreadLocalRandom.current().nextInt(50, 500));
        }
      }
    } finally {
      noteSilences(all, openedNanos);
    }
    return all.reversed().stream()
        .map(Connection::events)
        .filter(events -> !events.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private void noteSilences(List<Connection> all, long openedNanos) {
    for (Connection dropped : all) {
      if (dropped.quiet().wasTooLong()) {
        long untilNanos =
            all.stream()
                .flatMap(connection -> connection.events().stream())
                .filter(event -> event.atNanos() > dropped.quiet().droppedNanos())
                .filter(event -> event.position() > dropped.position())
                .mapToLong(Event::atNanos)
                .findFirst()
                .orElseGet(System::nanoTime);
        history.silences.add(
            new RunHistory.Silence(
                dropped.gateway(),
                openedNanos,
                dropped.position(),
                dropped.quiet().droppedNanos(),
                untilNanos,
                dropped.quiet().wasHealthy()));
      }
    }
  }

  private Connection follow(
      Kind kind, List<String> ids, long floor, long held, Duration life, BooleanSupplier wanted)
      throws InterruptedException {
    long knownAt = kind == Kind.SINGLE || kind == Kind.ONCE ? 0 : held;
    long sentNanos = System.nanoTime();
    URI gateway = gateways.pick();
    List<Event> events = new ArrayList<>();
    SilenceTimer quiet = new SilenceTimer(gateways, gateway, silence);
    AtomicBoolean over = new AtomicBoolean();
    Thread reading =
        Thread.startVirtualThread(
            () -> {
              try {
                read(kind, ids, open(gateway, kind, ids, floor, knownAt), events, quiet);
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
                  quiet.wasTooLong()
                      || (!over.get()
                          && kind != Kind.ONCE
                          && !events.isEmpty()
                          && ended < ids.size());
              history.streams.add(
                  new RunHistory.Stream(
                      gateway, ids, sentNanos, System.nanoTime(), floor, knownAt, events, broken));
            });
    boolean mayFallSilent = life.compareTo(silence) > 0;
    try {
      while (!reading.join(STEP) && wanted.getAsBoolean() && !(mayFallSilent && quiet.look())) {
        // It is still wanted.
      }
    } finally {
      over.set(true);
      reading.interrupt();
      reading.join();
    }
    if (quiet.wasTooLong()) {
      gateways.avoid(gateway);
    }
    return new Connection(gateway, floor, knownAt, events, quiet);
  }

  private HttpResponse<InputStream> open(
      URI gateway, Kind kind, List<String> ids, long floor, long knownAt)
      throws IOException, InterruptedException {
    var handler = HttpResponse.BodyHandlers.ofInputStream();
    if (kind == Kind.SINGLE) {
      Map<String, String> headers =
          floor == RunHistory.DEFAULT_FLOOR ? Map.of() : Map.of("Last-Event-ID", "" + floor);
      String path = "/v1/subscriptions/" + ids.getFirst() + "/events?progress_ms=100";
      return gateways.send(gateway, "GET", path, "", headers, handler);
    }
    ObjectNode body =
        ApiJson.object().put(kind == Kind.COMPACT ? "compact" : "delta", kind != Kind.FULL);
    ids.forEach(body.putArray("subscriptions")::add);
    if (floor != RunHistory.DEFAULT_FLOOR) {
      body.put("min_position", floor);
    }
    if (knownAt > 0) {
      body.put("known_at", knownAt);
    }
    return gateways.send(gateway, "POST", "/v1/watch", body.toString(), Map.of(), handler);
  }

  private void read(
      Kind kind,
      List<String> ids,
      HttpResponse<InputStream> answer,
      List<Event> events,
      SilenceTimer quiet)
      throws IOException {
    quiet.begin();
    try (var lines = new BufferedReader(new InputStreamReader(answer.body(), UTF_8))) {
      if (kind != Kind.SINGLE && RecordingWriter.isRefusal(answer)) {
        return;
      }
      if (answer.statusCode() != 200) {
        throw new IllegalStateException(kind + " got " + lines.readLine());
      }
      readEvents(
          kind,
          ids,
          lines,
          quiet::heardLine,
          event -> {
            events.add(event);
            quiet.heardEvent();
          });
    }
  }

  void readEvents(
      Kind kind, List<String> ids, BufferedReader lines, Runnable onLine, Consumer<Event> onEvent)
      throws IOException {
    for (var frame = Frame.next(lines, onLine); frame != null; frame = Frame.next(lines, onLine)) {
      if (kind == Kind.COMPACT && frame.name().equals("results")) {
        holdings.apply(frame.parse(), ids, json).forEach(onEvent);
        continue;
      }
      boolean delta = kind != Kind.SINGLE && kind != Kind.FULL;
      Event event = json.event(frame.name(), frame.parse(), delta, System.nanoTime());
      onEvent.accept(event);
      if (kind == Kind.ONCE && event instanceof Event.Progress) {
        return;
      }
    }
  }
}
