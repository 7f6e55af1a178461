package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.testkit.KnownBug;

/** The client against a scripted server, which stands in for two gateways under two paths. */
@Timeout(60)
class NearwatchTest {
  private static final long HOUR = 3_600_000;

  private record Answer(int status, String body, boolean hangs, Map<String, String> headers) {
    Answer(int status, String body, boolean hangs) {
      this(status, body, hangs, Map.of());
    }
  }

  private static final String END =
      "event: end\ndata: {'id':'s','position':99,'reason':'unsubscribed'}\n\n";

  private final Queue<Answer> script = new ConcurrentLinkedQueue<>();
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final List<String> bodies = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private Nearwatch client;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    LookoutTest.neverReady(server);
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    client = Nearwatch.at(url + "/a", url + "/b/").silence(Duration.ofSeconds(2)).connect();
  }

  @AfterEach
  void stop() {
    client.close();
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    if (path.endsWith("/v1/batch") && body.isEmpty()) {
      exchange.sendResponseHeaders(200, -1);
      return;
    }
    paths.add(path);
    bodies.add(body);
    Answer answer = script.remove();
    answer.headers().forEach(exchange.getResponseHeaders()::add);
    exchange.sendResponseHeaders(answer.status(), 0);
    exchange.getResponseBody().write(answer.body().replace('\'', '"').getBytes(UTF_8));
    exchange.getResponseBody().flush();
    if (!answer.hangs()) {
      exchange.close();
    }
  }

  @Test
  void aWriteIsRetriedWithTheSameIdOnTheOtherGateway() throws InterruptedException {
    script.add(new Answer(502, "<html>Bad Gateway</html>", false));
    script.add(new Answer(200, "{'error':{'status':429,'detail':'busy'}}\n", false));
    script.add(new Answer(200, "{'id':'p','position':7,'duplicate':true}\n", false));
    assertThat(client.post(Post.of(1, 2, "bike")).join()).isEqualTo(new Receipt("p", 7, true));
    assertThat(bodies).hasSize(3).containsOnly(bodies.get(0));
    assertThat(bodies.get(0)).contains("\"id\":\"");
    assertThat(paths.subList(0, 2)).containsExactlyInAnyOrder("/a/v1/batch", "/b/v1/batch");
  }

  @Test
  void aJobTakesItsSourceFromAnOlderOneButNotFromAYounger() throws InterruptedException {
    Instant began = Instant.now().minusSeconds(3600);
    script.add(new Answer(200, "{'epoch':5,'position':9,'age_ms':3599000}", false));
    assertThatThrownBy(() -> client.claim("load", began))
        .isInstanceOfSatisfying(NearwatchException.class, e -> assertThat(e.isFenced()).isTrue());
    assertThat(paths).hasSize(1);

    // An older job claims between this one's two calls.
    script.add(new Answer(200, "{'epoch':5,'position':9,'age_ms':9000000}", false));
    script.add(new Answer(409, "{'status':409,'detail':'no','fenced':true,'position':10}", false));
    script.add(new Answer(200, "{'epoch':10,'position':11,'age_ms':7200000}", false));
    script.add(new Answer(200, "{'epoch':12}", false));
    assertThat(client.claim("load", began).fence).isEqualTo("load@12");
    JsonNode claim = Json.orMissing(bodies.get(4));
    assertThat(claim.path("since").asLong()).isEqualTo(11);
    assertThat(claim.path("age_ms").asLong()).isBetween(3_600_000L, 7_200_000L);
  }

  @Test
  void aJobThatBeganInAnOutageWaitsForTheClustersTimeAndWinsByIt() throws InterruptedException {
    long now = System.currentTimeMillis();
    String seen = "{'epoch':5,'position':9,'age_ms':5,'began_by_ms':" + (now - 2 * HOUR);
    script.add(new Answer(200, seen + "}", false));
    // A slow look is repeated once, so this serves as a look and as a claim's answer.
    String timed = seen + ",'earliest_ms':%d,'latest_ms':%d}".formatted(now, now + 1000);
    script.addAll(Collections.nCopies(3, new Answer(200, timed, false)));

    assertThat(client.claim("load", Instant.ofEpochMilli(now - HOUR)).fence).isEqualTo("load@5");
    assertThat(Json.orMissing(bodies.get(bodies.size() - 1)).path("began_by_ms").asLong())
        .isBetween(now - HOUR, now - HOUR + 1000);
  }

  @Test
  @KnownBug(
      value = "a claim names its job's start a second late, to allow for the clocks",
      failsWith = "[the newer job's claim]")
  void aJobThatBeganJustAfterADelayedOneWins() {
    long now = System.currentTimeMillis();
    long otherBegan = now - HOUR - 500;
    String seen =
        "{'epoch':5,'position':9,'age_ms':5,'began_by_ms':%d,'earliest_ms':%d,'latest_ms':%d}"
            .formatted(otherBegan + 1000, now, now + 1000);
    script.addAll(Collections.nCopies(3, new Answer(200, seen, false)));
    assertThatCode(() -> client.claim("load", Instant.ofEpochMilli(now - HOUR)))
        .as("the newer job's claim")
        .doesNotThrowAnyException();
  }

  @Test
  void noOneFastClockMakesAJobTheNewer() {
    long now = System.currentTimeMillis();
    // The other job began half an hour ago. First this machine is two hours fast, then the cluster.
    for (long[] ahead : new long[][] {{-2 * HOUR, -2 * HOUR}, {0, 2 * HOUR}}) {
      String seen =
          "{'epoch':5,'position':9,'age_ms':5,'began_by_ms':%d,'earliest_ms':%d,'latest_ms':%2$d}"
              .formatted(now + ahead[0] - HOUR / 2, now + ahead[1]);
      script.add(new Answer(200, seen, false));
      assertThatThrownBy(() -> client.claim("load", Instant.ofEpochMilli(now - HOUR)))
          .isInstanceOfSatisfying(NearwatchException.class, e -> assertThat(e.isFenced()).isTrue());
    }
    assertThat(paths).hasSize(2);
  }

  @Test
  void badInputIsNotRetried() {
    script.add(new Answer(200, "{'error':{'status':400,'detail':'k is 0'}}\n", false));
    assertThatThrownBy(() -> client.subscribe(Subscription.of(1, 2, 0, "bike")).join())
        .hasRootCauseMessage("k is 0");
    assertThat(bodies).hasSize(1);
  }

  @Test
  void aWatchAppliesDeltasOutlivesSilenceAndNeverGoesBack() {
    script.add(new Answer(200, delta(10, 1, 5) + delta(12, 2, 11), true));
    script.add(new Answer(502, "<html>Bad Gateway</html>", false));
    script.add(new Answer(200, delta(9, 1, 5), true));
    String end = "event: end\ndata: {'id':'s','position':21,'reason':'unsubscribed'}\n\n";
    script.add(new Answer(200, delta(20, 1, 19) + end, true));
    List<List<Long>> seen = new CopyOnWriteArrayList<>();
    client
        .watch(
            List.of("s"),
            result -> seen.add(result.matches().stream().map(Match::position).toList()))
        .done()
        .join();
    assertThat(seen).containsExactly(List.of(5L), List.of(11L, 5L), List.of(19L));
    assertThat(bodies.subList(1, 4)).allMatch(body -> body.contains("\"min_position\":12"));
  }

  @Test
  void aWatchResumesFromItsLastProgressThoughItHoldsALaterResult() {
    script.add(new Answer(200, delta(10, 1, 5) + progress(10) + delta(12, 2, 11), false));
    script.add(new Answer(200, delta(13, 2, 11) + delta(15, 3, 14) + END, true));
    assertThat(heard(Known.NOTHING))
        .containsExactly(List.of(5L), List.of(11L, 5L), List.of(14L, 11L, 5L));
    assertThat(bodies.get(0)).doesNotContain("known_at");
    assertThat(bodies.get(1))
        .contains("\"known_at\":10", "\"min_position\":12", "\"compact\":true");
  }

  @Test
  void aCallerThatKeptItsResultsGetsDeltasAndEverythingIfTheyDoNotFit() {
    Match kept = new Match("p", 5, 0, 0, 9, null, List.of(), null);
    script.add(new Answer(200, delta(12, 2, 11) + delta(14, 4, 13), true));
    script.add(new Answer(200, delta(16, 1, 15) + END, true));
    assertThat(heard(new Known(10, List.of(new Result("s", 5, List.of(kept))))))
        .containsExactly(List.of(11L, 5L), List.of(15L));
    assertThat(bodies.get(0)).contains("\"known_at\":10", "\"compact\":true");
    assertThat(bodies.get(1)).doesNotContain("known_at");
  }

  @Test
  void aCallerThatKeptOnlyAPositionGetsWholeResults() {
    String whole =
        """
        event: result
        data: {'id':'s','position':12,'matches':[{'position':11},{'position':5}]}

        """;
    script.add(new Answer(200, whole + END, true));
    assertThat(heard(Known.at(10))).containsExactly(List.of(11L, 5L));
    assertThat(bodies.get(0))
        .contains("\"known_at\":10", "\"compact\":false")
        .doesNotContain("min_position");
  }

  @Test
  void aWatchThatComesFromALostHistoryStartsAfresh() {
    String progress = "event: progress\ndata: {'position':10,'run':'old'}\n\n";
    var afresh = Map.of("Nearwatch-Afresh", "true", "Nearwatch-Run", "new");
    script.add(new Answer(200, delta(10, 1, 9) + progress, false));
    script.add(new Answer(200, delta(6, 1, 5), false, afresh));
    script.add(new Answer(200, END, true));
    assertThat(heard(Known.NOTHING)).containsExactly(List.of(9L), List.of(5L));
    assertThat(bodies.get(1)).endsWith("\"min_position\":10,\"known_at\":10,\"run\":\"old\"}");
    assertThat(bodies.get(2)).endsWith("\"min_position\":6,\"run\":\"new\"}");
  }

  @Test
  void aCallerThatKeptARunSendsItWithThePositionOfItsLastResult() {
    script.add(new Answer(200, END, true));
    heard(new Known(5, List.of(new Result("s", 7, List.of()))).inRun("old"));
    assertThat(bodies.get(0)).endsWith("\"min_position\":7,\"known_at\":5,\"run\":\"old\"}");
  }

  private List<List<Long>> heard(Known known) {
    List<List<Long>> seen = new CopyOnWriteArrayList<>();
    client
        .watch(
            List.of("s"),
            known,
            result -> seen.add(result.matches().stream().map(Match::position).toList()))
        .done()
        .join();
    return seen;
  }

  @Test
  void aWatchLeavesAGatewayThatOnlySendsComments() throws InterruptedException {
    server.createContext("/cut-off", NearwatchTest::sendCommentsForever);
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/cut-off";
    BlockingQueue<String> causes = new LinkedBlockingQueue<>();
    var listener =
        new WatchListener() {
          @Override
          public void onResult(Result result) {}

          @Override
          public void onHeldUp(long position) {
            causes.add("held up");
          }

          @Override
          public void onInterruption(NearwatchException cause) {
            causes.add(cause.getMessage());
          }
        };
    try (Nearwatch stalled = Nearwatch.at(url).silence(Duration.ofSeconds(1)).connect();
        Watch watch = stalled.watch(List.of("s"), listener)) {
      for (String awaited : List.of("held up", "the stream made no progress")) {
        while (!causes.take().equals(awaited)) {
          // A busy machine may make the stream fall silent first.
        }
      }
      assertThat(watch.done()).isNotDone();
    }
  }

  private static void sendCommentsForever(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    while (true) {
      exchange.getResponseBody().write(":\n".getBytes(UTF_8));
      exchange.getResponseBody().flush();
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  @Test
  void whateverAListenerThrowsFailsItsWatch() {
    for (Throwable thrown :
        List.of(new NearwatchException(503, "mine"), new AssertionError(), new IOException())) {
      script.add(new Answer(200, delta(10, 1, 5), true));
      WatchListener listener = result -> throwAsKotlinCan(thrown);
      assertThatThrownBy(() -> client.watch(List.of("s"), listener).done().join())
          .cause()
          .isSameAs(thrown);
    }
  }

  @SuppressWarnings("unchecked") // That is the trick.
  private static <T extends Throwable> void throwAsKotlinCan(Throwable thrown) throws T {
    throw (T) thrown;
  }

  @Test
  void everyKindOfNumberKeepsItsDigits() throws InterruptedException {
    script.add(new Answer(200, "{'position':7}", false));
    script.add(new Answer(200, "{'position':8}", false));
    Object[] numbers = {49.99f, new float[] {0.1f}, 1e-4, Long.MAX_VALUE, new BigDecimal("1.10")};
    JsonNode data = Json.MAPPER.<ArrayNode>valueToTree(numbers).add(9.99f).addPOJO(19.99f);
    client.put(new Post("p", 1, 2, "", null, data).withAttributes(Map.of("price", 49.99f))).join();
    var range = new Subscription.Range(19.99f, 49.99f);
    client.subscribe(Subscription.of(1, 2, 3, "bike").where(Map.of("price", range))).join();
    assertThat(bodies.get(0))
        .contains("[49.99,[0.1],0.00010,9223372036854775807,1.10,9.99,19.99]", "{\"price\":49.99}");
    assertThat(bodies.get(1)).contains("{\"min\":19.99,\"max\":49.99}");
  }

  @Test
  void aClaimsWritesNameItsEpochAndAreNotSentAgainOnceFenced() throws InterruptedException {
    Claim claim = claimed();
    script.add(new Answer(200, "{'error':{'status':409,'detail':'no','fenced':true}}", false));
    assertThatThrownBy(claim.withdraw("p", null)::join)
        .cause()
        .matches(cause -> ((NearwatchException) cause).isFenced());
    assertThat(bodies).hasSize(3);
    assertThat(bodies.get(1)).contains("\"since\":7");
    assertThat(bodies.get(2)).contains("\"fence\":\"shop@8\"");
  }

  @Test
  void aClaimSendsNothingAfterAWriteThatMayYetBeStored() throws InterruptedException {
    Claim claim = claimed();
    script.add(new Answer(404, "<html>Not Found</html>", false));
    assertThatThrownBy(claim.put(Post.of(1, 2, "bike").withId("p"))::join)
        .hasMessageContaining("may have stored");
    assertThatThrownBy(claim.withdraw("p", null)::join).hasMessageContaining("was given up");
    assertThat(bodies).hasSize(3);
  }

  @Test
  void aClaimThatCannotBeEnforcedYetIsRefused() {
    script.add(
        new Answer(409, "{'status':409,'detail':'finalize first','unfinalized':true}", false));
    assertThatThrownBy(() -> client.claim("shop")).hasMessage("finalize first");
  }

  private Claim claimed() throws InterruptedException {
    script.add(new Answer(200, "{'epoch':0,'position':7}", false));
    script.add(new Answer(200, "{'epoch':8}", false));
    return client.claim("shop");
  }

  @Test
  void aListenerThatClosesItsWatchIsNotInterrupted() {
    script.add(new Answer(200, delta(10, 1, 5), true));
    var watch = new CompletableFuture<Watch>();
    var interrupted = new CompletableFuture<Boolean>();
    WatchListener closing =
        result -> {
          watch.join().close();
          interrupted.complete(Thread.currentThread().isInterrupted());
        };
    watch.complete(client.watch(List.of("s"), closing));
    assertThat(interrupted.join()).isFalse();
  }

  @Test
  void theListenerHearsThatASubscriptionWasLost() {
    script.add(
        new Answer(200, "event: end\ndata: {'id':'s','position':2,'reason':'lost'}\n\n", true));
    List<String> ends = new CopyOnWriteArrayList<>();
    var listener =
        new WatchListener() {
          @Override
          public void onResult(Result result) {}

          @Override
          public void onEnd(String id, String reason) {
            ends.add(id + " " + reason);
          }
        };
    client.watch(List.of("s"), listener).done().join();
    assertThat(ends).containsExactly("s lost");
  }

  @Test
  void anEventOfALaterReleaseIsSkipped() {
    String end = "event: end\ndata: {'id':'s','position':2,'reason':'unknown'}\n\n";
    script.add(new Answer(200, "event: news\ndata: {}\n\n" + end, true));
    client.watch(List.of("s"), result -> {}).done().join();
    assertThat(bodies).hasSize(1);
  }

  @Test
  void manyWritesKeepTheirOrderInBatchesUnderOneMebibyte() throws InterruptedException {
    server.createContext("/a/v1/batch", this::answerWithIds);
    server.createContext("/b/v1/batch", this::answerWithIds);
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      receipts.add(client.post(new Post("" + i, 1, 2, "自転車".repeat(300), null, null)));
    }
    List<Long> numbers = LongStream.range(0, 3000).boxed().toList();
    assertThat(receipts).map(receipt -> receipt.join().position()).isEqualTo(numbers);
    assertThat(bodies.stream().flatMap(String::lines).map(NearwatchTest::idOf)).isEqualTo(numbers);
    assertThat(bodies).allMatch(body -> body.getBytes(UTF_8).length < 1 << 20);
  }

  private void answerWithIds(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      bodies.add(body);
      exchange.sendResponseHeaders(200, 0);
      for (String line : body.lines().toList()) {
        exchange.getResponseBody().write(("{\"position\":" + idOf(line) + "}\n").getBytes(UTF_8));
      }
    }
  }

  private static long idOf(String line) {
    return Json.orMissing(line).path("id").asLong();
  }

  @Test
  void aRefusedWatchFails() {
    script.add(new Answer(401, "{'status':401,'detail':'a token is needed'}", false));
    assertThatThrownBy(() -> client.watch(List.of("s"), result -> {}).done().join())
        .hasRootCauseMessage("a token is needed");
  }

  @Test
  void aWatchThatIsTooLongForAProxySaysWhatToChange() {
    script.add(new Answer(413, "<html>Request Entity Too Large</html>", false));
    assertThatThrownBy(() -> client.watch(List.of("s"), result -> {}).done().join())
        .hasMessageContaining("client_max_body_size");
  }

  /** A compact event in which one post enters the first subscription's result, at its front. */
  private static String delta(long position, int size, long added) {
    return """
    event: results
    data: {'position':%d,'changes':[[0,%d,0,0,1.5]],'posts':[{'id':'p','position':%d,'keywords':[]}]}

    """
        .formatted(position, size, added);
  }

  private static String progress(long position) {
    return "event: progress\ndata: {'position':" + position + "}\n\n";
  }

  static Stream<String> awkwardData() {
    String collidingKeys =
        IntStream.range(0, 512)
            .mapToObj(n -> Integer.toBinaryString(512 + n).replace("0", "Ab").replace("1", "BA"))
            .collect(Collectors.joining("\":0,\"", "{\"", "\":0}"));
    return Stream.of(
        "1e9999999999",
        "[-1E-9999999999,-0,-0.0,1.10,1e5]",
        "7".repeat(16_000),
        "0." + "7".repeat(16_000),
        "[".repeat(31) + "]".repeat(31),
        "{\"" + "n".repeat(16_000) + "\":1}",
        "{\"a\":1,\"a\":{\"data\":2}}",
        collidingKeys,
        "\"\\ud83d 🚲 \\u0000 \u0085\u2028\u2029\"",
        "null");
  }

  @ParameterizedTest
  @MethodSource("awkwardData")
  void dataGoesOutAndComesBackAsItWasGiven(String data) throws Exception {
    String matches = "[{'position':1,'data':%s},{'position':2}]".formatted(data);
    String result =
        "event: results\ndata: {'position':2,'changes':[[0,2,0,0,0,1,1,0]],'posts':"
            + matches
            + "}\n\n";
    String end = "event: end\ndata: {'id':'s','position':3,'reason':'unsubscribed'}\n\n";
    script.add(new Answer(200, result + end, true));
    script.add(new Answer(200, "{'id':'s','position':2,'matches':%s}".formatted(matches), false));
    script.add(new Answer(200, "{'id':'p','position':7}\n", false));
    List<Result> seen = new CopyOnWriteArrayList<>();
    client.watch(List.of("s"), seen::add).done().join();
    assertThat(seen).containsExactly(client.read("s"));
    assertThat(seen.get(0).matches()).map(Match::dataJson).containsExactly(data, null);
    assertThat(seen.get(0).matches().get(0).data().isMissingNode()).isFalse();

    client.post(new Post("p", 1, 2, "half \ud83d", null, Json.verbatim(data))).join();
    assertThat(bodies.get(2)).contains("\"half \\ud83d\"", "\"data\":" + data + ",");
  }

  @Test
  void dataIsAlsoATree() {
    JsonNode data = Json.answer("{\"data\":[80,1.10,1e9999999999]}", Match.class).data();
    assertThat(data.get(0).intValue()).isEqualTo(80);
    assertThat(data.get(1).decimalValue()).hasToString("1.10");
    assertThat(data).hasToString("[80,1.10,1e9999999999]");
  }
}
