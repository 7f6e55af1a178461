package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays the cases in both-clients.txt, and compares what happened with them. */
@Timeout(120)
class BothClientsTest {
  private final Queue<String> script = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<String>> happened = new CopyOnWriteArrayList<>();
  private volatile Nearwatch client;

  static Stream<Named<List<String>>> cases() throws IOException {
    try (var in = BothClientsTest.class.getResourceAsStream("/both-clients.txt")) {
      return Stream.of(new String(in.readAllBytes(), UTF_8).split("\n== ", -1))
          .skip(1)
          .map(each -> each.strip().lines().toList())
          .map(lines -> Named.of(lines.get(0), lines));
    }
  }

  @ParameterizedTest
  @MethodSource("cases")
  void theJavaClientDoesWhatTheCaseSays(List<String> lines) throws IOException {
    List<String> expected = lines.subList(1, lines.size());
    script.addAll(expected);
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    try (Nearwatch connected =
        Nearwatch.at("http://127.0.0.1:" + server.getAddress().getPort())
            .patience(Duration.ofMinutes(lines.get(0).startsWith("impatient:") ? 0 : 1))
            .connect()) {
      client = connected;
      while (!script.isEmpty() && !script.element().startsWith(">")) {
        begin(script.remove());
        for (int i = 0; i < happened.size(); i++) {
          happened.get(i).join();
        }
      }
    } finally {
      server.stop(0);
    }
    assertThat(happened).map(CompletableFuture::join).containsExactlyElementsOf(expected);
  }

  private void begin(String line) {
    String call = line.substring(0, line.indexOf(" -> "));
    String[] words = call.replace("& ", "").split(" ", -1);
    var told = new CompletableFuture<String>();
    happened.add(told);
    CompletableFuture<String> outcome;
    try {
      outcome = call(words[0], words[1]);
    } catch (InterruptedException | RuntimeException e) {
      outcome = CompletableFuture.failedFuture(e);
    }
    var unused =
        outcome
            .exceptionally(BothClientsTest::describe)
            .thenAccept(text -> told.complete(call + " -> " + text));
  }

  private CompletableFuture<String> call(String name, String id) throws InterruptedException {
    Object found;
    switch (name) {
      case "livePost" -> found = client.livePost(id).orElse(null);
      case "read" -> found = client.read(id);
      case "list" -> found = client.subscriptions(id, null);
      case "alerts" -> {
        return CompletableFuture.completedFuture(hearAlerts(id));
      }
      case "dataOf" -> {
        Subscription listed = client.subscriptions(id, null).subscriptions().get("s");
        return CompletableFuture.completedFuture(String.valueOf(listed.data()));
      }
      case "call" -> found = client.call("GET", id);
      default -> {
        return write(name, id).thenApply(receipt -> "stored");
      }
    }
    return CompletableFuture.completedFuture(found == null ? "none" : "found");
  }

  /** {@code from} is "now" or POSITION.RUN. */
  private String hearAlerts(String from) {
    List<String> heard = new CopyOnWriteArrayList<>();
    var listener =
        new AlertListener() {
          @Override
          public void onAlerts(PostAlerts event) {
            String was = event.previous() == null ? null : event.previous().attributes().toString();
            heard.add(present("post", event.post().position(), event.post().dataJson(), was));
            for (PostAlerts.Alert each : event.alerts()) {
              heard.add(
                  present(
                      each.id(),
                      each.cause(),
                      each.distanceMeters(),
                      each.owner(),
                      each.dataJson()));
            }
          }

          @Override
          public void onResumable(long position, String run) {
            heard.add(present("at", position, run));
          }
        };
    String[] place = from.split("\\.", -1);
    AlertQuery query =
        from.equals("now")
            ? AlertQuery.fromNow()
            : AlertQuery.after(Long.parseLong(place[0])).inRun(place[1]);
    try (Alerts alerts = client.alerts(query.inPart(1, 4), listener)) {
      heard.add(alerts.done().handle((none, failure) -> describe(failure)).join());
    }
    return String.join("; ", heard);
  }

  private static String present(Object... words) {
    return Stream.of(words).filter(Objects::nonNull).map(String::valueOf).collect(joining(" "));
  }

  private CompletableFuture<Receipt> write(String name, String id) throws InterruptedException {
    Post post = Post.of(1, 2, "bike").withId(id);
    var search = new Subscription(id, 1, 2, List.of("bike"), 3);
    return switch (name) {
      case "post" -> client.post(post);
      case "put" -> client.put(post);
      case "putUnder" -> client.put(Json.MAPPER.createObjectNode().put("id", "a").put("fence", id));
      case "withdraw" -> client.withdraw(id);
      case "subscribe" -> client.subscribe(search);
      case "resubscribe" -> client.resubscribe(id, search);
      case "unsubscribe" -> client.unsubscribe(id);
      case "price" -> client.put(post.withAttributes(Map.of("price", Double.valueOf(id))));
      case "data" ->
          client.post(
              new Post(id, 1, 2, "", null, Json.MAPPER.createArrayNode().add(Float.valueOf(id))));
      case "within" -> client.subscribe(search.within(Double.parseDouble(id)));
      case "max" ->
          client.subscribe(
              search.where(Map.of("price", new Subscription.Range(null, Double.valueOf(id)))));
      default -> throw new IllegalArgumentException(name);
    };
  }

  private static String describe(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return cause instanceof NearwatchException failure
        ? "failed "
            + failure.status()
            + (failure.isPassing() ? ", passing" : "")
            + (failure.isUnknownId() ? ", unknown id" : "")
            + (failure.oldest().isPresent() ? ", oldest " + failure.oldest().getAsLong() : "")
        : cause.toString();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      happened.add(CompletableFuture.completedFuture("> " + requestOf(exchange)));
      if (script.isEmpty() || !script.element().startsWith(">")) {
        exchange.sendResponseHeaders(400, -1);
        return;
      }
      script.remove();
      while (script.element().startsWith("&")) {
        begin(script.remove());
      }
      happened.add(CompletableFuture.completedFuture(script.element()));
      String[] words = (script.remove() + " ").split(" ", 3);
      int status = Integer.parseInt(words[1]);
      if (status > 0) {
        exchange.getResponseHeaders().set("Location", "/elsewhere");
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(bodyOf(status, words[2].strip()).getBytes(UTF_8));
      }
    }
  }

  private static String bodyOf(int status, String brief) {
    String problem = "{\"status\":$1,\"detail\":\"no\",$2}";
    return brief
        .replace(" | ", "\n")
        .replaceAll("(?m)^(alerts|progress|other) (.*)", "event: $1\ndata: $2\n\n")
        .replaceAll("@(\\d+)", "{\"position\":$1}")
        .replaceAll("!(\\d+)(.*)", status == 200 ? "{\"error\":" + problem + "}" : problem)
        .replace(",}", "}");
  }

  private static String requestOf(HttpExchange exchange) throws IOException {
    if (exchange.getRequestURI().getPath().equals("/v1/alerts")) {
      return Stream.of(exchange.getRequestURI().getQuery().split("&", -1))
          .sorted()
          .collect(joining(" ", "alerts ", ""));
    }
    String request =
        exchange.getRequestMethod()
            + " "
            + exchange.getRequestURI().toString().replaceFirst("\\?(?!id=).*", "");
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    if (!request.equals("POST /v1/batch")) {
      return (request + " " + body)
          .replaceFirst("POST /v1/sources/client:[\\w-]+/claim \\{}", "claim")
          .strip();
    }
    Headers headers = exchange.getRequestHeaders();
    String epoch = String.valueOf(headers.getFirst("Nearwatch-Fence")).replaceFirst(".*@", "");
    String writes =
        body.lines()
            .map(Json::orMissing)
            .map(
                line ->
                    line.path("op").asText()
                        + " "
                        + line.path("id").asText(line.path("key").asText()))
            .collect(joining(", "));
    return "batch %s %s %s".formatted(headers.getFirst("Nearwatch-Seen"), epoch, writes).strip();
  }
}
