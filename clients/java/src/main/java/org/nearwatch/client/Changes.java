package org.nearwatch.client;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * A stream of all changes that outlives its connections. It resumes from the id of its last event
 * until it is closed, and keeps nothing else.
 */
public final class Changes implements AutoCloseable {
  private record Progress(long position) {}

  private final ChangeListener listener;
  private final EventReader reader;
  final Pulse pulse;
  private ChangeQuery query;

  Changes(Gateways gateways, Duration silence, ChangeQuery query, ChangeListener listener) {
    this.query = query;
    this.listener = listener;
    pulse = new Pulse(silence.plus(query.every()));
    reader = new EventReader(gateways, silence, pulse, new Events());
    reader.start("nearwatch-changes");
  }

  /**
   * Completes when it is closed. It fails if a gateway refuses for good, or the listener throws.
   */
  public CompletableFuture<Void> done() {
    return reader.done();
  }

  @Override
  public void close() {
    reader.close();
  }

  private final class Events implements EventReader.Source {
    @Override
    public EventReader.Request request() {
      return new EventReader.Request("GET", query.path(), new byte[0]);
    }

    @Override
    public void take(String event, String id, String json) {
      if (event.equals("change")) {
        Change change = Json.answer(json, Change.class);
        reader.tell(() -> listener.onChange(change));
        if (id.matches("\\d{1,18}")) {
          resumeFrom(Long.parseLong(id));
        }
      } else if (event.equals("progress")) {
        long position = Json.answer(json, Progress.class).position();
        resumeFrom(position);
        pulse.progressed(position);
        reader.tell(() -> listener.onProgress(position));
      }
    }

    private void resumeFrom(long position) {
      if (!query.after().equals(OptionalLong.of(position))) {
        query = query.resumed(position);
        pulse.madeHeadway();
        reader.tell(() -> listener.onResumable(position));
      }
    }

    @Override
    public void onInterruption(NearwatchException cause) {
      listener.onInterruption(cause);
    }
  }
}
