package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A stream about all subscriptions that outlives its connections. It resumes on any gateway until
 * it is closed, and keeps nothing but the position and run to do so from.
 */
public abstract sealed class FeedStream implements AutoCloseable permits Alerts, Changes {
  /** Takes each event but a progress. A {@link NearwatchException} ends the connection. */
  interface OwnEvents {
    void take(String event, String id, String json);
  }

  private record Progress(long position, @Nullable String run) {}

  private final ResumeListener listener;
  private final Duration patience;
  private final Events events = new Events();
  private final EventReader reader;
  final Pulse pulse;
  private final CompletableFuture<Void> placed = new CompletableFuture<>();
  private OptionalLong after;
  private @Nullable String run;

  /** {@code pace} is how much longer than usual it may be without progress. */
  FeedStream(
      Gateways gateways,
      Duration silence,
      Duration pace,
      OptionalLong after,
      @Nullable String run,
      ResumeListener listener) {
    this.after = after;
    this.run = run;
    this.listener = listener;
    patience = Collections.max(List.of(gateways.patience, gateways.answerWait));
    pulse = new Pulse(silence.plus(pace));
    reader = new EventReader(gateways, silence, pulse, events);
  }

  /** Follows {@code /v1/NAME?QUERY}. */
  final void start(String name, String query, OwnEvents own) {
    boolean isFromNow = after.isEmpty();
    events.path = "/v1/" + name + "?" + query;
    events.own = own;
    reader.start("nearwatch-" + name);
    if (isFromNow) {
      awaitPresent();
    }
  }

  /** Only a gateway knows the present's position, so the caller must not go on without it. */
  private void awaitPresent() {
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

  final void tell(Runnable call) {
    reader.tell(call);
  }

  /** The last run holds until another comes. */
  final void resumeFrom(long position, @Nullable String givenRun) {
    String newRun = givenRun == null ? run : givenRun;
    boolean hasMoved = !after.equals(OptionalLong.of(position)) || !Objects.equals(run, newRun);
    after = OptionalLong.of(position);
    run = newRun;
    placed.complete(null);
    if (hasMoved) {
      pulse.madeHeadway();
      tell(() -> listener.onResumable(position, newRun));
    }
  }

  private final class Events implements EventReader.Source {
    String path = "";
    OwnEvents own = (event, id, json) -> {};

    @Override
    public EventReader.Request request() {
      String place = run == null ? "" : "&run=" + URLEncoder.encode(run, UTF_8);
      place += after.isPresent() ? "&after=" + after.getAsLong() : "";
      return new EventReader.Request("GET", path + place, new byte[0]);
    }

    @Override
    public void take(String event, String id, String json) {
      if (event.equals("progress")) {
        Progress progress = Json.answer(json, Progress.class);
        resumeFrom(progress.position(), progress.run());
        pulse.progressed(progress.position());
        tell(() -> listener.onProgress(progress.position()));
      } else {
        own.take(event, id, json);
      }
    }

    @Override
    public void beginAfter(long position, @Nullable String inRun) {
      if (after.isEmpty()) {
        resumeFrom(position, inRun);
      }
    }

    @Override
    public void onInterruption(NearwatchException cause) {
      listener.onInterruption(cause);
    }
  }
}
