package org.nearwatch.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A stream of all changes that outlives its connections. It resumes from the id of its last event
 * until it is closed, and keeps nothing else.
 */
public final class Changes implements AutoCloseable {
  /** The data of either event. */
  private record Event(
      String id,
      long position,
      List<Long> order,
      List<Match> added,
      @Nullable String owner,
      @Nullable String run) {}

  private final ChangeListener listener;
  private final EventReader reader;
  final Pulse pulse;
  private final CompletableFuture<Void> placed = new CompletableFuture<>();
  private ChangeQuery query;

  Changes(Gateways gateways, Duration silence, ChangeQuery query, ChangeListener listener) {
    this.query = query;
    this.listener = listener;
    pulse = new Pulse(silence.plus(query.every()));
    reader = new EventReader(gateways, silence, pulse, new Events());
    reader.start("nearwatch-changes");
    if (query.after().isEmpty()) {
      awaitPresent(Collections.max(List.of(gateways.patience, gateways.answerWait)));
    }
  }

  /** Only a gateway knows the present's position, so the caller must not go on without it. */
  private void awaitPresent(Duration patience) {
    try {
      CompletableFuture.anyOf(placed, done())
          .get(TimeUnit.MILLISECONDS.convert(patience), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      // The caller has this from done().
    } catch (InterruptedException e) {
      done().completeExceptionally(e);
      close();
      Thread.currentThread().interrupt();
    } catch (TimeoutException e) {
      close();
      throw new NearwatchException(
          0, "no gateway has begun a stream from now within " + patience.toSeconds() + " s");
    }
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
        Event data = Json.answer(json, Event.class);
        var change =
            new Change(data.id(), data.position(), data.order(), data.added(), data.owner());
        reader.tell(() -> listener.onChange(change));
        if (id.matches("\\d{1,18}")) {
          resumeFrom(Long.parseLong(id), data.run());
        }
      } else if (event.equals("progress")) {
        Event data = Json.answer(json, Event.class);
        long position = data.position();
        resumeFrom(position, data.run());
        pulse.progressed(position);
        reader.tell(() -> listener.onProgress(position));
      }
    }

    @Override
    public void beginAfter(long position, @Nullable String run) {
      if (query.after().isEmpty()) {
        resumeFrom(position, run);
      }
    }

    private void resumeFrom(long position, @Nullable String run) {
      ChangeQuery before = query;
      query = (run == null ? query : query.inRun(run)).resumed(position);
      placed.complete(null);
      if (!query.equals(before)) {
        pulse.madeHeadway();
        reader.tell(() -> listener.onResumable(position, query.run()));
      }
    }

    @Override
    public void onInterruption(NearwatchException cause) {
      listener.onInterruption(cause);
    }
  }
}
