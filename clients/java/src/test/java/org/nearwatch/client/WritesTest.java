package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntBiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a server that refuses them singly or by the batch. It stands in for two gateways. */
@Timeout(60)
class WritesTest {
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final List<String> stored = new CopyOnWriteArrayList<>();
  private final List<String> ops = new CopyOnWriteArrayList<>();

  /** By the number of the request, from 1. */
  private volatile IntUnaryOperator batchStatus = request -> 200;

  /** By the request's path and the write's id. */
  private volatile ToIntBiFunction<String, String> lineStatus = (path, id) -> 200;

  /** As a cluster with full disks does, it answers 429 to a batch with a post. */
  private volatile BooleanSupplier refusesPosts = () -> false;

  /** Further members of each line's problem. */
  private volatile String inProblem = "";

  /** As a gateway does, it refuses the withdrawals that follow such a put in its batch too. */
  private final AtomicInteger putsToRefuse = new AtomicInteger();

  private final List<Long> batchLines = new CopyOnWriteArrayList<>();
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    LookoutTest.neverReady(server);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      if (body.isEmpty()) {
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      paths.add(path);
      int status = batchStatus.applyAsInt(paths.size());
      status = body.contains("\"post\"") && refusesPosts.getAsBoolean() ? 429 : status;
      batchLines.add(body.lines().count());
      seen.add(exchange.getRequestHeaders().getFirst("Nearwatch-Seen"));
      var out = new StringBuilder(status == 200 ? "" : problem(status, ",\"position\":70"));
      boolean heldUp = false;
      for (String line : status == 200 ? body.lines().toList() : List.<String>of()) {
        String id = Json.orMissing(line).path("id").asText();
        String op = Json.orMissing(line).path("op").asText();
        heldUp |= op.equals("put") && putsToRefuse.getAndDecrement() > 0;
        int own = heldUp && !op.equals("post") ? 503 : lineStatus.applyAsInt(path, id);
        if (own == 200) {
          stored.add(id);
          ops.add(op);
        }
        out.append(
            own == 200 ? "{\"position\":1}\n" : "{\"error\":" + problem(own, inProblem) + "}\n");
      }
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(out.toString().getBytes(UTF_8));
    }
  }

  private static String problem(int status, String more) {
    return "{\"status\":" + status + ",\"detail\":\"no\"" + more + "}";
  }

  private Nearwatch connect(Duration patience) {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return Nearwatch.at(url + "/a", url + "/b").patience(patience).connect();
  }

  private Nearwatch connect() {
    return connect(Duration.ofHours(1));
  }

  private static Post post(String id) {
    return new Post(id, 1, 2, "bike", null, null);
  }

  private static NearwatchException failureOf(CompletableFuture<Receipt> write) {
    return (NearwatchException) write.handle((receipt, failure) -> failure.getCause()).join();
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void aLineThatOneGatewayRefusesGoesToTheOther(int status) throws InterruptedException {
    lineStatus = (path, id) -> path.equals(paths.get(0)) ? status : 200;
    try (Nearwatch client = connect(Duration.ofSeconds(20))) {
      client.post(post("p")).join();
    }
    assertThat(paths).containsExactlyInAnyOrder("/a/v1/batch", "/b/v1/batch");
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void refusedWritesHoldUpNoOther(int status) throws InterruptedException {
    var isFull = new AtomicBoolean(true);
    lineStatus = (path, id) -> id.isEmpty() && isFull.get() ? status : 200;
    try (Nearwatch client = connect()) {
      List<CompletableFuture<Receipt>> refused = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        for (int i = 0; i < 2000; i++) {
          refused.add(client.subscribe(Subscription.of(1, 2, 3, "bike")));
        }
        client.post(post("other")).join();
      }
      assertThat(refused).noneMatch(CompletableFuture::isDone);
      isFull.set(false);
    }
    assertThat(stored).hasSize(6003);
  }

  /** Unlike subscribes, they keep their places, so that none can undo its own withdrawal. */
  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void refusedPostsHoldUpNoOtherOfTheirBatchAndAreEachStoredOnceInOrder(int status)
      throws InterruptedException {
    var isFull = new AtomicBoolean(true);
    var lastRefused = new AtomicInteger();
    batchStatus =
        request -> {
          if (isFull.get()) {
            lastRefused.set(request);
          }
          return 200;
        };
    lineStatus =
        (path, id) -> id.startsWith("refused") && paths.size() == lastRefused.get() ? status : 200;
    List<String> ids = new ArrayList<>();
    try (Nearwatch client = connect()) {
      List<CompletableFuture<Receipt>> refused = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        client.post(post("other")).join();
        for (int i = 0; i < 2000; i++) {
          ids.add("refused" + refused.size());
          refused.add(client.post(post("refused" + refused.size())));
        }
      }
      client.withdraw("refused0");
      assertThat(refused).noneMatch(CompletableFuture::isDone);
      isFull.set(false);
    }
    ids.addAll(0, List.of("other", "other", "other"));
    ids.add("refused0");
    assertThat(stored).isEqualTo(ids);
  }

  @Test
  void aFullBatchThatIsRefusedSinglyHoldsUpNoOther() throws InterruptedException {
    var isLost = new AtomicBoolean(true);
    lineStatus = (path, id) -> id.isEmpty() && isLost.get() ? 503 : 200;
    inProblem = ",\"singly\":true";
    try (Nearwatch client = connect(Duration.ofSeconds(50))) {
      List<CompletableFuture<Receipt>> refused = new ArrayList<>();
      for (int i = 0; i < 5000; i++) {
        refused.add(client.subscribe(Subscription.of(1, 2, 3, "bike")));
      }
      client.post(post("other")).join();
      assertThat(refused).noneMatch(CompletableFuture::isDone);
      isLost.set(false);
    }
    assertThat(stored).hasSize(5001);
  }

  @ParameterizedTest
  @ValueSource(ints = {429, 503})
  void aWriteThatIsNotRefusedSinglyIsNotOvertaken(int status) throws InterruptedException {
    var asked = new CompletableFuture<Void>();
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> asked.complete(null) ? queued.join() : 200;
    lineStatus = (path, id) -> paths.size() < 3 ? status : 200;
    try (Nearwatch client = connect()) {
      client.post(post("first"));
      asked.join();
      client.post(post("second"));
      queued.complete(200);
    }
    assertThat(stored).containsExactly("first", "second");
    assertThat(batchLines).containsExactly(1L, 2L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void unsubscribesGoAheadOfPostsThatWaitForThem(int posts) throws InterruptedException {
    refusesPosts = () -> !stored.contains("s2");
    List<String> expected = new ArrayList<>(List.of("s1", "s2"));
    try (Nearwatch client = connect(Duration.ofSeconds(50))) {
      for (int i = 0; i < posts; i++) {
        client.post(post("p" + i));
        expected.add("p" + i);
      }
      client.unsubscribe("s1").join();
      client.unsubscribe("s2");
      client.post(post("last"));
      expected.add("last");
    }
    assertThat(stored).isEqualTo(expected);
  }

  /** A 503 without the mark may be an election's, which is no reason to give up the order. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theyPassPostsThatAFullLogRefusesAndNoOthers(boolean full) throws InterruptedException {
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> request == 1 ? queued.join() : 200;
    inProblem = full ? ",\"full\":true" : "";
    lineStatus =
        (path, id) ->
            paths.size() < 4 && (id.equals("p") || batchLines.get(batchLines.size() - 1) > 1)
                ? 503
                : 200;
    try (Nearwatch client = connect()) {
      client.post(post("p"));
      client.unsubscribe("s");
      queued.complete(200);
    }
    assertThat(stored).isEqualTo(full ? List.of("s", "p") : List.of("p", "s"));
  }

  @Test
  void aRefusedPutIsNotOvertakenByItsWithdrawal() throws InterruptedException {
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> request == 1 ? queued.join() : 200;
    putsToRefuse.set(3);
    try (Nearwatch client = connect()) {
      client.post(post("first"));
      while (paths.isEmpty()) {
        Thread.onSpinWait();
      }
      client.put(post("a"));
      CompletableFuture<Receipt> other = client.post(post("other"));
      queued.complete(200);
      other.join();
      client.withdraw("a");
    }
    assertThat(ops).containsExactly("post", "post", "put", "withdraw");
  }

  @Test
  void oneBusyGatewayLetsNoUnsubscribeOvertake() throws InterruptedException {
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> request == 1 ? queued.join() : 200;
    try (Nearwatch client = connect()) {
      client.post(post("p"));
      client.unsubscribe("s");
      queued.complete(429);
    }
    assertThat(stored).containsExactly("p", "s");
  }

  @Test
  void aPostThatIsOvertakenStillRunsOutOfPatience() throws Exception {
    refusesPosts = () -> true;
    try (Nearwatch client = connect(Duration.ofSeconds(1))) {
      CompletableFuture<Receipt> post = client.post(post("p"));
      while (!post.isDone()) {
        client.unsubscribe("s").exceptionally(outOfPatience -> null).get();
      }
      assertThat(failureOf(post).status()).isEqualTo(429);
    }
  }

  @Test
  void aLinkThatCannotCarryAFullBatchGetsSmallOnes() throws InterruptedException {
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> request == 1 ? queued.join() : request == 2 ? 408 : 200;
    try (Nearwatch client = connect()) {
      for (int i = 0; i < 200; i++) {
        client.post(Post.of(1, 2, "bike ".repeat(2000)));
      }
      queued.complete(200);
    }
    assertThat(stored).hasSize(200);
    assertThat(batchLines.get(1)).isGreaterThan(70);
    assertThat(batchLines.get(2)).isEqualTo(4);
    assertThat(batchLines.subList(3, batchLines.size())).anyMatch(lines -> lines > 4);
  }

  @Test
  void aBatchWhosePositionGrowsOldDuringItsUploadIsMadeSmaller() throws InterruptedException {
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> request == 1 ? queued.join() : request <= 3 ? 412 : 200;
    try (Nearwatch client = connect()) {
      for (int i = 0; i < 200; i++) {
        client.post(Post.of(1, 2, "bike ".repeat(2000)));
      }
      queued.complete(200);
    }
    assertThat(stored).hasSize(200);
    assertThat(batchLines.get(3)).isEqualTo(4);
  }

  @Test
  void eachTryNamesTheLastPositionThatTheClientWasTold() throws InterruptedException {
    batchStatus = request -> request == 1 ? 412 : 200;
    try (Nearwatch client = connect(Duration.ZERO)) {
      client.post(post("a")).join();
      client.post(post("b")).join();
    }
    assertThat(seen).containsExactly("0", "70", "1");
  }

  @Test
  void queuedWritesShareTheirPatience() throws InterruptedException {
    var queued = new CompletableFuture<Integer>();
    batchStatus = request -> queued.join();
    List<CompletableFuture<Receipt>> writes = new ArrayList<>();
    try (Nearwatch client = connect(Duration.ZERO)) {
      for (int i = 0; i < 200; i++) {
        writes.add(client.post(Post.of(1, 2, "bike ".repeat(3000))));
      }
      queued.complete(503);
    }
    assertThat(writes).allMatch(write -> failureOf(write).isPassing());
    assertThat(paths).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "503, 401, 200, true",
    "503, 200, 403, true",
    "429, 401, 200, false",
    "503, 200, 400, false"
  })
  void aRefusalIsFinalOnlyIfNoTryCanHaveStoredTheWrite(
      int first, int second, int line, boolean passing) throws InterruptedException {
    batchStatus = request -> request == 1 ? first : second;
    lineStatus = (path, id) -> line;
    try (Nearwatch client = connect()) {
      NearwatchException failure = failureOf(client.post(post("p")));
      assertThat(failure.status()).isEqualTo(Math.max(second, line));
      assertThat(failure.isPassing()).isEqualTo(passing);
    }
  }

  @Test
  void closeWaitsForEveryFutureAndItsContinuation() throws InterruptedException {
    var chained = new CompletableFuture<Integer>();
    batchStatus = request -> chained.join();
    var heard = new AtomicInteger();
    try (Nearwatch client = connect()) {
      for (int i = 0; i < 200; i++) {
        client
            .post(post("p"))
            .thenRun(() -> LockSupport.parkNanos(5_000_000))
            .thenRun(heard::incrementAndGet);
      }
      chained.complete(200);
    }
    assertThat(heard).hasValue(200);
  }

  @Test
  void aContinuationMayClose() throws InterruptedException {
    var chained = new CompletableFuture<Integer>();
    batchStatus = request -> chained.join();
    Nearwatch client = connect();
    CompletableFuture<Void> closed = client.post(post("first")).thenRun(client::close);
    CompletableFuture<Receipt> last = client.post(post("last"));
    CompletableFuture<Boolean> wasDone = closed.thenApply(nothing -> last.isDone());
    chained.complete(200);
    assertThat(wasDone.join()).isTrue();
  }
}
