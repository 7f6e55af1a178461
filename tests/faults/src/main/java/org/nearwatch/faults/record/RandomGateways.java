package org.nearwatch.faults.record;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends each request to a random gateway, and avoids for a while one that did not answer. */
public final class RandomGateways implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration AVOID = Duration.ofSeconds(2);

  private final List<URI> urls;
  private final @Nullable String token;
  private final HttpClient http;
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();

  public RandomGateways(List<URI> urls, @Nullable String token, @Nullable Path authority)
      throws IOException, GeneralSecurityException {
    this.urls = new CopyOnWriteArrayList<>(urls);
    this.token = token;
    var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (authority != null) {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trusting(authority).getTrustManagers(), null);
      client.sslContext(tls);
    }
    http = client.connectTimeout(Duration.ofSeconds(3)).build();
  }

  /** Trusts one PEM certificate and nothing else. */
  public static TrustManagerFactory trusting(Path authority)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    return trust;
  }

  /** Sends a gateway no new request, as a load balancer does with one that is not ready. */
  public void leaveOut(URI url) {
    urls.remove(url);
  }

  public void takeBack(URI url) {
    urls.add(url);
  }

  /** A write that must be dated is sent again with the date that it is told. */
  public HttpResponse<String> call(String method, String path, String body)
      throws IOException, InterruptedException {
    URI gateway = pick();
    try {
      var text = HttpResponse.BodyHandlers.ofString();
      HttpResponse<String> answer = send(gateway, method, path, body, Map.of(), text);
      if (answer.statusCode() != 428) {
        return answer;
      }
      String end = ApiJson.parse(answer.body()).path("position").asText("0");
      return send(gateway, method, path, body, Map.of("Nearwatch-Seen", end), text);
    } catch (IOException e) {
      // It was left out before this thread got as far as connecting, so nothing has been sent.
      if (!urls.contains(gateway)
          && e.getCause() instanceof ExecutionException failure
          && failure.getCause() instanceof ConnectException) {
        return call(method, path, body);
      }
      throw e;
    }
  }

  /** For an answer that does not end. Close its body. */
  public HttpResponse<Stream<String>> open(String method, String path, String body)
      throws IOException, InterruptedException {
    return send(pick(), method, path, body, Map.of(), HttpResponse.BodyHandlers.ofLines());
  }

  <T> HttpResponse<T> send(
      URI gateway,
      String method,
      String path,
      String body,
      Map<String, String> headers,
      HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    try {
      return exchange(gateway, method, path, body, headers, handler, PATIENCE);
    } catch (IOException e) {
      avoid(gateway);
      throw e;
    }
  }

  /** Whether this very gateway says so, and in time. */
  boolean saysHealthy(URI gateway, Duration patience) throws InterruptedException {
    try {
      var handler = HttpResponse.BodyHandlers.ofString();
      var answer = exchange(gateway, "GET", "/v1/cluster", "", Map.of(), handler, patience);
      return answer.statusCode() == 200 && ApiJson.parse(answer.body()).path("healthy").asBoolean();
    } catch (IOException _) {
      return false;
    }
  }

  void avoid(URI gateway) {
    failedAtNanos.put(gateway, System.nanoTime());
  }

  private <T> HttpResponse<T> exchange(
      URI gateway,
      String method,
      String path,
      String body,
      Map<String, String> headers,
      HttpResponse.BodyHandler<T> handler,
      Duration patience)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(gateway.resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    headers.forEach(request::header);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    var answer = http.sendAsync(request.build(), handler);
    try {
      return answer.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(gateway + ": " + e, e);
    } finally {
      answer.cancel(true);
    }
  }

  URI pick() {
    long now = System.nanoTime();
    failedAtNanos.values().removeIf(at -> now - at > AVOID.toNanos());
    List<URI> sound = urls.stream().filter(url -> !failedAtNanos.containsKey(url)).toList();
    List<URI> choices = sound.isEmpty() ? List.copyOf(urls) : sound;
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
