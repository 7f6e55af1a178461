package org.nearwatch.bench.http;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.nearwatch.bench.http.TargetGateways.Gateway;

/** The occasional calls that may block their thread: the cluster's status, the clock, the feed. */
public final class BlockingClient implements AutoCloseable {
  /** Longer than the 5 s after which a gateway answers a read with 503. */
  private static final Duration TIMEOUT = Duration.ofSeconds(7);

  /** These calls are not timed, so they need not press a cluster that is recovering. */
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final TargetGateways gateways;
  private final HttpClient client;

  /** Makes a client of the gateways. */
  public BlockingClient(TargetGateways gateways) {
    this.gateways = gateways;
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(gateways.jdkTls())
            .build();
  }

  /** Asks one gateway, once: a GET if the body is empty, and otherwise a POST. */
  public HttpResponse<String> ask(Gateway gateway, String path, String body)
      throws IOException, InterruptedException {
    return ask(gateway, path, body, "");
  }

  private HttpResponse<String> ask(Gateway gateway, String path, String body, String seen)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(gateway.url().resolve(path)).timeout(TIMEOUT);
    if (!seen.isEmpty()) {
      request.header("Nearwatch-Seen", seen);
    }
    String authorization = gateways.authorization();
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    if (!body.isEmpty()) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    try {
      return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException("no answer from " + gateway.url() + " (" + e + ")", e);
    }
  }

  /**
   * Asks any gateway until the answer is not a passing failure, or patience runs out. It dates a
   * write if told to.
   */
  public HttpResponse<String> insist(String path, String body, Duration patience)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    String seen = "";
    while (true) {
      try {
        HttpResponse<String> answer = ask(gateways.pick(), path, body, seen);
        if (answer.statusCode() == 428 && seen.isEmpty()) {
          seen = new ObjectMapper().readTree(answer.body()).path("position").asText("0");
          continue;
        }
        if (answer.statusCode() == 429 || answer.statusCode() >= 500) {
          throw failure(answer);
        }
        return answer;
      } catch (IOException e) {
        if (System.nanoTime() - startNanos >= patience.toNanos()) {
          throw e;
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  /** Returns the body of a 2xx answer, and throws for any other. */
  public static String bodyOf(HttpResponse<String> answer) throws IOException {
    if (answer.statusCode() / 100 != 2) {
      throw failure(answer);
    }
    return answer.body();
  }

  private static IOException failure(HttpResponse<String> answer) {
    return new IOException(
        "%s answered %d: %.300s"
            .formatted(answer.uri(), answer.statusCode(), answer.body().strip()));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
