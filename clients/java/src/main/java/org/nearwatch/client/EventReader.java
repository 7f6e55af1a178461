package org.nearwatch.client;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/** Reads server-sent events on a thread of its own, and connects again until it is closed. */
final class EventReader {
  record Request(String method, String path, byte[] body) {}

  /** What is being read. It is called on the reader's thread. */
  interface Source {
    /** For the next connection. */
    Request request();

    /**
     * A connection's stream begins.
     *
     * @param afresh the gateway has set the request's positions aside, so lower ones may follow
     */
    default void begin(boolean afresh, @Nullable String run) {}

    /** The gateway says after which position it does so. */
    default void beginAfter(long position, @Nullable String run) {}

    /** A {@link NearwatchException} ends the connection. */
    void take(String event, String id, String json);

    default boolean wantsMore() {
      return true;
    }

    default void onHeldUp() {}

    void onInterruption(NearwatchException cause);
  }

  private final Gateways gateways;
  private final Duration silence;
  private final Pulse pulse;
  private final Source source;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final Thread thread = new Thread(this::run);
  private final Upload upload = new Upload();
  private Patience patience = Patience.endless();

  EventReader(Gateways gateways, Duration silence, Pulse pulse, Source source) {
    this.gateways = gateways;
    this.silence = silence;
    this.pulse = pulse;
    this.source = source;
  }

  void start(String name) {
    thread.setName(name);
    thread.setDaemon(true);
    thread.start();
  }

  CompletableFuture<Void> done() {
    return done;
  }

  /** A listener that closes is not interrupted, since the reader sees the end when it returns. */
  void close() {
    done.complete(null);
    if (!thread.equals(Thread.currentThread())) {
      thread.interrupt();
    }
  }

  /** Whatever a listener throws ends the stream, and is never taken for a gateway's failure. */
  void tell(Runnable call) {
    try {
      if (!done.isDone()) {
        call.run();
      }
    } catch (Throwable e) { // Other languages throw checked exceptions freely.
      done.completeExceptionally(e);
    }
  }

  private boolean goesOn() {
    return source.wantsMore() && !done.isDone();
  }

  private void run() {
    try {
      while (goesOn()) {
        int gateway = gateways.current();
        try {
          follow(gateway);
        } catch (NearwatchException failure) {
          gateways.leave(gateway);
          patience.waitOut(failure);
          tell(() -> source.onInterruption(failure));
        }
      }
      done.complete(null);
    } catch (InterruptedException | RuntimeException | Error e) {
      done.completeExceptionally(e);
    }
  }

  private void follow(int gateway) throws InterruptedException {
    upload.begin(source.request());
    while (goesOn() && !readAnswer(gateway, upload.next())) {}
  }

  private HttpResponse<Flow.Publisher<List<ByteBuffer>>> send(int gateway, Request request)
      throws InterruptedException {
    long askedNanos = System.nanoTime();
    try {
      return gateways.send(
          gateway,
          upload.waitFor(request, gateways.answerWait),
          request.method(),
          request.path(),
          request.body(),
          HttpResponse.BodyHandlers.ofPublisher());
    } finally {
      upload.took(Duration.ofNanos(System.nanoTime() - askedNanos));
    }
  }

  /** False if the gateway waits for more of the request. */
  private boolean readAnswer(int gateway, Request request) throws InterruptedException {
    var answer = send(gateway, request);
    try (StreamLines lines =
        StreamLines.of(answer.body(), () -> gateways.lookout.checkStream(gateway))) {
      if (answer.statusCode() == 202) {
        upload.heard(Json.orMissing(String.valueOf(lines.next(silence))));
        return false;
      } else if (answer.statusCode() != 200) {
        String problem = String.valueOf(lines.next(silence));
        var refusal = NearwatchException.of(answer.statusCode(), Json.orMissing(problem));
        upload.refused(refusal, answer.headers().firstValue("Nearwatch-Whole").isPresent());
        return false;
      }
      String event = "";
      String id = "";
      String data = "";
      upload.streamBegan();
      pulse.connected();
      String run = answer.headers().firstValue("Nearwatch-Run").orElse(null);
      source.begin(answer.headers().firstValue("Nearwatch-Afresh").isPresent(), run);
      answer
          .headers()
          .firstValueAsLong("Nearwatch-After")
          .ifPresent(position -> source.beginAfter(position, run));
      while (goesOn()) {
        long askedNanos = System.nanoTime();
        String line = lines.next(silence);
        if (line == null) {
          throw new NearwatchException(0, "the stream was closed");
        }
        if (pulse.waited(System.nanoTime() - askedNanos)) {
          tell(source::onHeldUp);
        }
        if (line.startsWith("event:")) {
          event = line.substring("event:".length()).strip();
        } else if (line.startsWith("id:")) {
          id = line.substring("id:".length()).strip();
        } else if (line.startsWith("data:")) {
          data = line.substring("data:".length());
        } else if (line.isBlank() && !data.isEmpty()) {
          source.take(event, id, data);
          id = "";
          data = "";
          patience = Patience.endless();
          pulse.heardEvent();
        }
      }
      return true;
    }
  }
}
