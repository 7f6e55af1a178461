package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;

/** Calls a test's gateway, and holds what it hears to the OpenAPI file. */
final class Client implements AutoCloseable {
  record Answer(int status, HttpHeaders headers, String body) {
    JsonNode json() {
      return OpenApi.parse(body);
    }

    List<JsonNode> lines() {
      return body.lines().map(OpenApi::parse).toList();
    }

    String header(String name) {
      return headers.firstValue(name).orElse(null);
    }

    Answer expect(int wanted) {
      assertThat(status).as(body).isEqualTo(wanted);
      return this;
    }
  }

  record Stream(HttpHeaders headers, InputStream bytes, BufferedReader lines)
      implements AutoCloseable {
    /** The data of the next event of this name, or null if the stream ends first. */
    JsonNode next(String name) throws IOException {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.equals("event: " + name)) {
          String id = lines.readLine();
          String data = lines.readLine().substring("data: ".length());
          OpenApi.checkEvent(name, data);
          JsonNode json = OpenApi.parse(data);
          if (name.equals("change")) {
            assertThat(Long.parseLong(id.substring("id: ".length())))
                .isLessThan(json.get("position").asLong());
          } else {
            assertThat(id).isEqualTo("id: " + json.get("position"));
          }
          return json;
        }
      }
      return null;
    }

    @Override
    public void close() throws IOException {
      bytes.close();
    }
  }

  private final HttpClient http;
  private final String base;
  private final int port;
  private final SocketFactory sockets;

  /** Takes what to trust, or null for plain HTTP. */
  Client(TestCluster cluster, SSLContext tls) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (tls == null ? builder : builder.sslContext(tls)).build();
    sockets = tls == null ? SocketFactory.getDefault() : tls.getSocketFactory();
    port = cluster.front.port();
    base = (tls == null ? "http" : "https") + "://127.0.0.1:" + port;
  }

  Answer get(String target, String... headers) {
    return call("GET", target, "", headers);
  }

  Answer post(String target, String body, String... headers) {
    return call("POST", target, body, headers);
  }

  /** Subscribes at 0, 0 and gives the id. */
  String subscribe(String keyword, int k, String... headers) {
    String body = "{\"lat\":0,\"lon\":0,\"keywords\":[\"%s\"],\"k\":%d}".formatted(keyword, k);
    return post("/v1/subscriptions", body, headers).expect(201).json().get("id").asText();
  }

  /** Posts on the equator and gives the position. */
  long postAt(double lon, String text, String... headers) {
    String body = "{\"lat\":0,\"lon\":%s,\"text\":\"%s\"}".formatted(lon, text);
    return post("/v1/posts", body, headers).expect(201).json().get("position").asLong();
  }

  /** The gateway's own figure, as it last reported it. */
  long figure(String name) {
    return get("/v1/cluster").json().at("/nodes/0/" + name).asLong();
  }

  Answer call(String method, String target, String body, String... headers) {
    HttpResponse<String> response =
        send(method, target, body, headers, HttpResponse.BodyHandlers.ofString());
    var answer = new Answer(response.statusCode(), response.headers(), response.body());
    for (Endpoint endpoint : Endpoint.ALL) {
      if (endpoint.method.equals(method) && endpoint.match(response.uri().getPath()) != null) {
        OpenApi.check(
            endpoint, body, answer.status(), answer.header("content-type"), answer.body());
      }
    }
    return answer;
  }

  Stream stream(String method, String target, String body, String... headers) {
    HttpResponse<InputStream> response =
        send(method, target, body, headers, HttpResponse.BodyHandlers.ofInputStream());
    assertThat(response.statusCode()).isEqualTo(200);
    var lines = new BufferedReader(new InputStreamReader(response.body(), UTF_8));
    return new Stream(response.headers(), response.body(), lines);
  }

  /** Opens a connection with a small receive buffer, and sends these very bytes. */
  Socket raw(String request) throws IOException {
    Socket socket = sockets.createSocket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  /** All that the gateway says to these bytes before it closes the connection. */
  String rawAnswer(String request) throws IOException {
    try (Socket socket = raw(request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private <T> HttpResponse<T> send(
      String method, String target, String body, String[] headers, HttpResponse.BodyHandler<T> as) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(base + target))
            .timeout(Duration.ofSeconds(60))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    try {
      return http.send((headers.length == 0 ? request : request.headers(headers)).build(), as);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
