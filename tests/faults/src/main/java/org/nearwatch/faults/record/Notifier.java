package org.nearwatch.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;

/**
 * A backend that follows one part of all changes. It often leaves, and resumes on any gateway from
 * its last progress, or now and then from any earlier position.
 *
 * @param tag in the id of each of this run's posts. Changes without it are other people's
 */
record Notifier(Watcher watcher, String tag, int part, int parts, long start, AtomicLong progress) {
  private static final int LONGEST_STAY_MILLIS = 15_000;
  private static final int LONGEST_ABSENCE_MILLIS = 1000;
  private static final int RESUMES_PER_REWIND = 8;

  /** Catching up reads every match from a file, and gives no progress until it is done. */
  private static final Duration LAST_STAY = Duration.ofMinutes(1);

  /** One connection, and the absence after it. */
  void follow() throws InterruptedException {
    var random = ThreadLocalRandom.current();
    long after =
        random.nextInt(RESUMES_PER_REWIND) == 0
            ? random.nextLong(start, progress.get() + 1)
            : progress.get();
    stay(after, Long.MAX_VALUE, Duration.ofMillis(random.nextInt(LONGEST_STAY_MILLIS)));
    Thread.sleep(random.nextInt(LONGEST_ABSENCE_MILLIS));
  }

  void catchUp(long goal) throws InterruptedException {
    while (progress.get() < goal) {
      stay(progress.get(), goal, LAST_STAY);
      Thread.sleep(200);
    }
  }

  private void stay(long after, long goal, Duration life) throws InterruptedException {
    List<Event> events = new ArrayList<>();
    Thread reading = Thread.startVirtualThread(() -> read(after, goal, events));
    try {
      reading.join(life);
    } finally {
      reading.interrupt();
      reading.join();
      watcher.history().changes.add(new RunHistory.Changes(part, after, events));
    }
  }

  private void read(long after, long goal, List<Event> events) {
    RandomGateways gateways = watcher.gateways();
    String path = "/v1/changes?after=%d&part=%d/%d&every_ms=200".formatted(after, part, parts);
    var handler = HttpResponse.BodyHandlers.ofInputStream();
    try {
      var answer = gateways.send(gateways.pick(), "GET", path, "", Map.of(), handler);
      try (var lines = new BufferedReader(new InputStreamReader(answer.body(), UTF_8))) {
        if (answer.statusCode() == 200) {
          readUntil(goal, lines, events);
        } else if (!RecordingWriter.isRefusal(answer)) {
          throw new IllegalStateException(lines.readLine());
        }
      }
    } catch (IOException | InterruptedException _) {
      // The events so far stand, whoever ended the stream.
    } catch (RuntimeException e) {
      watcher.history().surprises.add("a stream of changes: " + e);
    }
  }

  private void readUntil(long goal, BufferedReader lines, List<Event> events) throws IOException {
    while (progress.get() < goal) {
      Frame frame = Frame.next(lines, () -> {});
      if (frame == null) {
        return;
      }
      if (!frame.name().equals("change") || frame.data().contains(tag)) {
        Event event =
            watcher.json().event(frame.name(), frame.parse(), /* delta= */ true, System.nanoTime());
        events.add(event);
        if (event instanceof Event.Progress) {
          progress.accumulateAndGet(event.position(), Math::max);
        }
      }
    }
  }
}
