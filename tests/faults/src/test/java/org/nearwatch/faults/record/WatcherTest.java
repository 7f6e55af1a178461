package org.nearwatch.faults.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.RunHistory;

/** Two scripted gateways. Whichever is asked first sends one event and then no more. */
class WatcherTest {
  private enum Trouble {
    /** Nothing is answered, and no connection closes. */
    CUT_OFF,
    /** The same, but before the answer's head and its event. */
    CUT_OFF_EARLY,
    HEALTHY_BUT_SILENT,
    UNHEALTHY_WITH_COMMENTS
  }

  private final RunHistory history = new RunHistory();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<Integer> ports = new CopyOnWriteArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    threads.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aDeadConnectionIsDroppedAndResumedOnTheOtherGateway() throws Exception {
    RunHistory.Silence silence = watch(Trouble.CUT_OFF, Duration.ofSeconds(2));
    assertThat(silence.healthy()).isFalse();
    assertThat(waited(silence)).isGreaterThan(Duration.ofSeconds(2));
  }

  @Test
  void soIsOneThatIsNeverAnswered() throws Exception {
    assertThat(watch(Trouble.CUT_OFF_EARLY, Duration.ofSeconds(2)).healthy()).isFalse();
  }

  @Test
  void aSilentStreamOfAHealthyGatewayIsNotedAsThat() throws Exception {
    assertThat(watch(Trouble.HEALTHY_BUT_SILENT, Watcher.SILENCE).healthy()).isTrue();
  }

  @Test
  void commentsKeepAStreamForFourTimesAsLong() throws Exception {
    RunHistory.Silence silence = watch(Trouble.UNHEALTHY_WITH_COMMENTS, Duration.ofSeconds(1));
    assertThat(silence.healthy()).isFalse();
    assertThat(waited(silence)).isGreaterThan(Duration.ofSeconds(4));
  }

  private static Duration waited(RunHistory.Silence silence) {
    return Duration.ofNanos(silence.droppedNanos() - silence.openedNanos());
  }

  private RunHistory.Silence watch(Trouble trouble, Duration silence) throws Exception {
    long seen = trouble == Trouble.CUT_OFF_EARLY ? 1 : 5;
    try (var gateways = new RandomGateways(List.of(serve(trouble), serve(trouble)), null, null)) {
      List<Event> events =
          new Watcher(gateways, history, new ApiJson(), silence, () -> false)
              .watch(Watcher.Kind.LASTING, List.of("s"), 1, Duration.ofMinutes(1));
      assertThat(events).extracting(Event::position).containsExactly(5L, 9L);
      assertThat(ports).hasSize(2).doesNotHaveDuplicates();
      assertThat(requests.getLast()).contains("\"min_position\":" + seen);
      assertThat(history.streams)
          .extracting(RunHistory.Stream::broken)
          .containsExactly(true, false);
      assertThat(history.silences).hasSize(1);
      RunHistory.Silence noted = history.silences.iterator().next();
      assertThat(noted.position()).isEqualTo(seen);
      Event news =
          events.stream().filter(event -> event.position() > seen).findFirst().orElseThrow();
      assertThat(noted.untilNanos()).isEqualTo(news.atNanos());
      return noted;
    }
  }

  private URI serve(Trouble trouble) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.setExecutor(threads);
    server.createContext("/v1/watch", exchange -> stream(exchange, trouble));
    server.createContext(
        "/v1/cluster",
        exchange -> {
          if (trouble != Trouble.CUT_OFF && trouble != Trouble.CUT_OFF_EARLY) {
            exchange.sendResponseHeaders(200, 0);
            send(exchange, "{\"healthy\":%s}".formatted(trouble == Trouble.HEALTHY_BUT_SILENT));
            exchange.close();
          }
        });
    server.start();
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  private void stream(HttpExchange exchange, Trouble trouble) throws IOException {
    requests.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    ports.add(exchange.getLocalAddress().getPort());
    boolean first = ports.size() == 1;
    if (first && trouble == Trouble.CUT_OFF_EARLY) {
      return;
    }
    exchange.sendResponseHeaders(200, 0);
    send(exchange, "id: 5\nevent: progress\ndata: {\"position\":5}\n\n");
    if (!first) {
      String end = "{\"id\":\"s\",\"position\":9,\"reason\":\"unsubscribed\"}";
      send(exchange, "id: 9\nevent: end\ndata: " + end + "\n\n");
      exchange.close();
    }
    try {
      while (first && trouble == Trouble.UNHEALTHY_WITH_COMMENTS) {
        send(exchange, ":\n\n");
        Thread.sleep(50);
      }
    } catch (InterruptedException _) {
      // The test is over.
    }
  }

  private static void send(HttpExchange exchange, String text) throws IOException {
    exchange.getResponseBody().write(text.getBytes(UTF_8));
    exchange.getResponseBody().flush();
  }
}
