package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ChangesTest {
  private static final String CHANGE =
      "event: change\ndata: {'id':'s','position':12,'order':[11,3],'added':[{'position':11}]}\n\n";

  @Test
  void itResumesFromTheLastEventsIdAndNotFromAChangesPosition() throws IOException {
    List<String> answers =
        List.of(
            "event: progress\ndata: {'position':9,'run':'a'}\n\n" + CHANGE,
            "id: 10\n" + CHANGE.replace("]}", "],'run':'b'}"),
            "event: progress\ndata: {'position':10,'run':'c'}\n\n",
            "{'status':403,'detail':'no'}");
    List<String> queries = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/v1/changes",
        exchange -> {
          String answer = answers.get(queries.size()).replace('\'', '"');
          queries.add(exchange.getRequestURI().getQuery());
          exchange.sendResponseHeaders(answer.startsWith("{") ? 403 : 200, 0);
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    List<Change> seen = new CopyOnWriteArrayList<>();
    List<String> resumable = new CopyOnWriteArrayList<>();
    var listener =
        new ChangeListener() {
          @Override
          public void onChange(Change change) {
            seen.add(change);
          }

          @Override
          public void onResumable(long position, String run) {
            resumable.add(position + run + " after " + seen.size());
          }
        };
    try (Nearwatch client =
            Nearwatch.at("http://127.0.0.1:" + server.getAddress().getPort()).connect();
        Changes changes =
            client.changes(
                ChangeQuery.fromNow().mergedWithin(Duration.ofMinutes(2)).inPart(1, 4), listener)) {
      assertThatThrownBy(changes.done()::join).hasRootCauseMessage("no");
    } finally {
      server.stop(0);
    }

    String first = "part=1/4&every_ms=120000";
    assertThat(queries)
        .containsExactly(
            first, first + "&run=a&after=9", first + "&run=b&after=10", first + "&run=c&after=10");
    assertThat(resumable).containsExactly("9a after 0", "10b after 2", "10c after 2");
    assertThat(seen).hasSize(2);
    assertThat(seen.get(0).order()).containsExactly(11L, 3L);
    assertThat(seen.get(0).added()).map(Match::position).containsExactly(11L);
  }

  @Test
  void nowIsFixedBeforeTheCallReturnsAndOutlastsAConnectionWithNoEvent() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var feedEnd = new AtomicLong(7);
    List<String> queries = new CopyOnWriteArrayList<>();
    server.createContext(
        "/v1/changes",
        exchange -> {
          int status = List.of(503, 503, 200, 403).get(queries.size());
          queries.add(exchange.getRequestURI().getQuery());
          exchange.getResponseHeaders().add("Nearwatch-After", feedEnd.toString());
          exchange.sendResponseHeaders(status, 0);
          exchange.close();
        });
    server.start();
    try (Nearwatch client =
            Nearwatch.at("http://127.0.0.1:" + server.getAddress().getPort()).connect();
        Changes changes = client.changes(ChangeQuery.fromNow(), change -> {})) {
      feedEnd.incrementAndGet();
      assertThatThrownBy(changes.done()::join).hasMessageContaining("HTTP status 403");
    } finally {
      server.stop(0);
    }
    assertThat(queries.get(3)).endsWith("&after=7");
  }

  @Test
  void aProgressCountsForThePulse() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var asked = new AtomicBoolean();
    server.createContext(
        "/v1/changes",
        exchange -> {
          exchange.sendResponseHeaders(asked.getAndSet(true) ? 403 : 200, 0);
          exchange
              .getResponseBody()
              .write("event: progress\ndata: {\"position\":9}\n\n".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try (Nearwatch client =
            Nearwatch.at("http://127.0.0.1:" + server.getAddress().getPort()).connect();
        Changes changes = client.changes(ChangeQuery.fromNow(), change -> {})) {
      assertThatThrownBy(changes.done()::join).hasMessageContaining("HTTP status 403");
      assertThat(changes.pulse.progress()).isEqualTo(9);
    } finally {
      server.stop(0);
    }
  }
}
