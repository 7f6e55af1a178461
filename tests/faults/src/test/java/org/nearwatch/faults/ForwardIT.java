package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.nearwatch.client.AlertQuery;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Post;
import org.nearwatch.client.PostAlerts;
import org.nearwatch.client.Receipt;
import org.nearwatch.client.Subscription;
import org.nearwatch.faults.record.ApiJson;

/** {@code nearwatch forward} as a process that is killed, between a cluster and a webhook. */
class ForwardIT {
  private static final int HANG = 0;

  /** The webhook takes so many requests, and gives the later ones this status. */
  private record Mood(int taken, int then) {}

  private final Set<String> owed = new HashSet<>();
  private final Set<String> taken = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requests = new AtomicInteger();
  private final Map<String, Integer> refusals = new ConcurrentHashMap<>();
  private final List<Process> forwarders = new ArrayList<>();
  private final List<String> searches = new ArrayList<>();
  private volatile Mood mood = new Mood(0, 503);
  private Path folder;
  private ProcessBuilder forward;
  private long last;

  @Test
  void noKillLosesAnAlert() throws Exception {
    folder = Programs.freshFolder("forwarder");
    Files.writeString(folder.resolve("secret"), "whsec_" + "abcd".repeat(8));
    var hook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    hook.createContext("/", this::receive);
    hook.start();
    try (var cluster = Cluster.start("forward", Cluster.SMALLEST)) {
      String[] urls = cluster.urls.stream().map(URI::toString).toArray(String[]::new);
      String command =
          "forward --secret-file secret --state state --url %s --webhook http://127.0.0.1:%d"
              .formatted(String.join(",", urls), hook.getAddress().getPort());
      forward = Programs.nearwatch(List.of(command.split(" "))).directory(folder.toFile());
      try (Nearwatch client = Nearwatch.at(urls).patience(Programs.PATIENCE).connect()) {
        for (int row = 0; row < 3; row++) {
          var search = Subscription.alerting(10, 10).within(5000).withData(Map.of("row", row));
          searches.add(client.subscribe(search).join().id());
        }
        killInEachMood(client);
        outliveTheGateways(cluster, client);
        theJavaClientReadsTheSame(client);
      }
    } finally {
      forwarders.forEach(Process::destroyForcibly);
      hook.stop(0);
    }
  }

  private void killInEachMood(Nearwatch client) throws Exception {
    Process forwarder = start();
    await("the first place", () -> Files.exists(folder.resolve("state")));
    forwarder.destroyForcibly().waitFor();
    for (Mood next :
        List.of(new Mood(0, 503), new Mood(0, HANG), new Mood(1, 503), new Mood(3, HANG))) {
      post(client, 1200);
      mood = next;
      requests.set(0);
      refusals.clear();
      forwarder = start();
      // Five refusals of one message outlast the time between two saves.
      await(
          "the requests of " + next,
          () ->
              refusals.values().stream().anyMatch(count -> count >= (next.then() == HANG ? 1 : 5)));
      forwarder.destroyForcibly().waitFor();
      assertThat(owedThrough(savedPosition())).allMatch(taken::contains);
    }
  }

  private void outliveTheGateways(Cluster cluster, Nearwatch client) throws Exception {
    mood = new Mood(0, 204);
    Process forwarder = start();
    awaitSaved();
    Process second = forward.redirectOutput(ProcessBuilder.Redirect.PIPE).start();
    forwarders.add(second);
    assertThat(second.waitFor()).isEqualTo(1);
    assertThat(second.inputReader().readLine()).contains("another forwarder is using state");
    for (NodeProcess gateway : cluster.withRole("gateway")) {
      post(client, 600);
      gateway.kill();
      gateway.start();
      cluster.awaitHealthy();
    }
    post(client, 1);
    awaitSaved();

    forwarder.destroyForcibly().waitFor();
    owed.clear();
    taken.clear();
    post(client, 1);
    start();
    awaitSaved();
  }

  private void theJavaClientReadsTheSame(Nearwatch client) throws Exception {
    var heard = new CompletableFuture<PostAlerts>();
    try (var _ = client.alerts(AlertQuery.after(last - 1), heard::complete)) {
      await("an alert", heard::isDone);
    }
    assertThat(heard.join().post().position()).isEqualTo(last);
    PostAlerts.Alert alert = heard.join().alerts().getFirst();
    assertThat(alert.cause()).isEqualTo("new");
    assertThat(alert.dataJson()).isEqualTo("{\"row\":" + searches.indexOf(alert.id()) + "}");
  }

  private void awaitSaved() throws Exception {
    await("a place at " + last, () -> savedPosition() >= last);
    assertThat(taken).isEqualTo(owed);
  }

  private Process start() throws IOException {
    forward.redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()));
    forwarders.add(forward.start());
    return forwarders.getLast();
  }

  private void post(Nearwatch client, int count) throws InterruptedException {
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      receipts.add(client.post(Post.of(10, 10.01, "House")));
    }
    for (CompletableFuture<Receipt> receipt : receipts) {
      long position = receipt.join().position();
      last = Math.max(last, position);
      searches.forEach(search -> owed.add(position + " " + search));
    }
  }

  private List<String> owedThrough(long position) {
    return owed.stream().filter(each -> Long.parseLong(each.split(" ", 2)[0]) <= position).toList();
  }

  private long savedPosition() throws IOException {
    return ApiJson.parse(Files.readString(folder.resolve("state"))).path("position").asLong();
  }

  private void receive(HttpExchange exchange) throws IOException {
    JsonNode body = ApiJson.parse(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    int status = requests.getAndIncrement() < mood.taken() ? 204 : mood.then();
    if (status == 204) {
      for (JsonNode event : body.path("events")) {
        for (JsonNode alert : event.path("alerts")) {
          taken.add(event.at("/post/position") + " " + alert.path("id").asText());
        }
      }
    } else {
      refusals.merge(exchange.getRequestHeaders().getFirst("webhook-id"), 1, Integer::sum);
    }
    if (status != HANG) {
      exchange.sendResponseHeaders(status, -1);
      exchange.close();
    }
  }
}
