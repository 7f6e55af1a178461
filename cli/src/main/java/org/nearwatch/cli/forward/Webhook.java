package org.nearwatch.cli.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Posts events until they get a 2xx. Its notes quote neither the URL nor an answer's body, since
 * either may hold a secret.
 */
public final class Webhook implements Recipient {
  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  /** The JDK fails a 204 that announces a body, as Django's does, before any handler sees it. */
  private static final String FULL_204 = "unexpected content length header with 204 response";

  /** A status of 0 is no answer. */
  private record Outcome(int status, String words, Duration retryAfter) {
    Outcome(int status, String words) {
      this(status, words, Duration.ZERO);
    }

    static Outcome of(HttpResponse.ResponseInfo head) {
      int status = head.statusCode();
      String hint = status / 100 == 3 ? ", a redirect, which is not followed" : "";
      String retryAfter = head.headers().firstValue("Retry-After").orElse("");
      return new Outcome(
          status, "answered " + status + hint, RetryAfter.of(retryAfter, Instant.now()));
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NEVER)
          .build();
  private final URI url;
  private final WebhookSigner signer;
  private final Duration timeout;
  private final int requests;
  private final Consumer<String> notes;

  /** Under nginx's default limit at first, and under any length that has been refused. */
  private final AtomicInteger mostBytes = new AtomicInteger(1_000_000);

  public Webhook(
      String url, WebhookSigner signer, Duration timeout, int requests, Consumer<String> notes) {
    this.url = parse(url.strip());
    this.signer = signer;
    this.timeout = timeout;
    this.requests = requests;
    this.notes = notes;
  }

  private static URI parse(String text) {
    String rule = "--webhook must be a URL such as https://example.com/alerts";
    try {
      URI url = new URI(text);
      if (url.getHost() == null && String.valueOf(url.getRawAuthority()).contains("_")) {
        throw new IllegalArgumentException(
            rule + ", whose host has no underscore; give the host an alias, or use its address");
      } else if (!text.matches("(?i)https?://.+")
          || url.getHost() == null
          || url.getPort() > 65_535) {
        throw new IllegalArgumentException(rule);
      } else if (url.getRawUserInfo() != null) {
        throw new IllegalArgumentException(
            rule + ", with no user or password; the signature shows who is calling");
      }
      return url;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(rule + ": " + e.getReason());
    }
  }

  @Override
  public int deliveries() {
    return requests;
  }

  @Override
  public void deliver(List<String> events) throws IOException, InterruptedException {
    byte[] body = ("{\"events\":[" + String.join(",", events) + "]}").getBytes(UTF_8);
    if (body.length > mostBytes.get() && deliverHalves(Halves.of(events))) {
      return;
    }
    String id = idOf(body);
    long pauseMillis = FIRST_PAUSE_MILLIS;
    Outcome outcome = post(id, body);
    for (; outcome.status() / 100 != 2; outcome = post(id, body)) {
      List<List<String>> halves = outcome.status() == 413 ? Halves.of(events) : List.of();
      if (!halves.isEmpty()) {
        mostBytes.accumulateAndGet(body.length * 3 / 4, Math::min);
        notes.accept(
            "the webhook "
                + outcome.words()
                + " to "
                + body.length
                + " bytes; sending less at a time");
        deliverHalves(halves);
        return;
      }
      // Forwarders that have failed together should not return together.
      long drawn = ThreadLocalRandom.current().nextLong(pauseMillis * 3 / 4, pauseMillis);
      long millis = Math.max(drawn, outcome.retryAfter().toMillis());
      notes.accept(
          String.format(
              Locale.ROOT,
              "the webhook %s; trying again in %.1f s",
              outcome.words(),
              millis / 1e3));
      Thread.sleep(millis);
      pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }
    if (pauseMillis > FIRST_PAUSE_MILLIS) {
      notes.accept("the webhook takes alerts again");
    }
  }

  /** False if there are none. */
  private boolean deliverHalves(List<List<String>> halves)
      throws IOException, InterruptedException {
    for (List<String> half : halves) {
      deliver(half);
    }
    return !halves.isEmpty();
  }

  /** A restart forms other batches, and a receiver may drop any whose id it has seen. */
  private static String idOf(byte[] body) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(body);
      return "msg_" + HexFormat.of().formatHex(digest, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }

  private Outcome post(String id, byte[] body) throws InterruptedException {
    long now = Instant.now().getEpochSecond();
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .header("content-type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", Long.toString(now))
            .header("webhook-signature", signer.sign(id, now, body))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    var head = new CompletableFuture<Outcome>();
    // A request's own timeout would not cover the answer's body.
    var answer =
        http.sendAsync(
            request,
            info -> {
              head.complete(Outcome.of(info));
              return HttpResponse.BodySubscribers.discarding();
            });
    // The status counts whatever becomes of the body, which is awaited only for the webhook's sake.
    try {
      answer.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      head.complete(new Outcome(0, "did not answer within " + timeout.toSeconds() + " s"));
    } catch (ExecutionException e) {
      head.complete(outcomeOf(Objects.requireNonNull(e.getCause())));
    } finally {
      answer.cancel(true);
    }
    return head.join();
  }

  private Outcome outcomeOf(Throwable failure) {
    if (FULL_204.equals(failure.getMessage())) {
      return new Outcome(204, "answered 204");
    }
    return new Outcome(
        0,
        failure instanceof ConnectException
            ? "cannot be reached at " + url.getRawAuthority()
            : "gave no answer: " + failure);
  }
}
