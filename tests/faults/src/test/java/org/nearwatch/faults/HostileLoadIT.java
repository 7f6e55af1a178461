package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.Shapes.Batch;
import org.nearwatch.faults.Shapes.Write;
import org.nearwatch.faults.record.ApiJson;

/**
 * Nodes with 128 MiB of heap get the costliest valid writes, beside readers that keep up and
 * readers that never read. Anything may be refused for a while, but what is acknowledged must be
 * served, also after a restart that replays it. {@code -Dfaults.seed} and {@code -Dfaults.rounds}
 * give other and longer runs.
 */
class HostileLoadIT {
  private static final long SEED = Long.getLong("faults.seed", 1);
  private static final int ROUNDS = Integer.getInteger("faults.rounds", 1);
  private static final String LAYOUT =
      "--matchers 3 --routers 1 --gateways 1 --set group_subscriptions=2000";

  /** Of each batch, and of the reader of changes. A brute force for all would take minutes. */
  private static final int CHECKED = 20;

  private record Stored(Write write, String id, long position) {}

  private final Random random = new Random(SEED);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Stored> posts = new ArrayList<>();
  private final Map<String, Stored> live = new LinkedHashMap<>();
  private final Set<Stored> checked = new HashSet<>();
  private final List<Socket> stalled = new ArrayList<>();

  /** By subscription, the posts that the reader of changes has been sent. */
  private final Map<String, Set<Long>> notified = new ConcurrentHashMap<>();

  private volatile long progress;
  private Cluster cluster;

  @Test
  void whatIsAcknowledgedIsServedAndNoNodeDies() throws Exception {
    try (var started =
        new Cluster(Programs.freshFolder("hostile"), Cluster.PORT, LAYOUT, 128, null)) {
      cluster = started;
      Future<?> reader = threads.submit(this::followChanges);
      var shapes = new Shapes(SEED);
      for (int round = 0; round < ROUNDS; round++) {
        for (Batch batch : shapes.subscribes()) {
          store(batch);
        }
        for (Batch batch : shapes.posts()) {
          stallReaders();
          Future<?> reads = threads.submit(readsAtOnce());
          store(batch);
          reads.get();
        }
        unsubscribeSome();
      }
      for (Socket socket : stalled) {
        socket.close();
      }
      cluster.awaitHealthy();
      long end = posts.getLast().position;
      await("the changes to reach " + end, () -> reader.isDone() || progress >= end);
      assertThat(reader).isNotDone();
      List<Stored> followed =
          notified.keySet().stream().sorted().filter(live::containsKey).map(live::get).toList();
      checked.addAll(some(followed, CHECKED));
      Map<Stored, List<Long>> expected = bruteForce();
      assertThat(followed).isNotEmpty();
      expected.forEach(
          (each, result) -> {
            if (notified.containsKey(each.id)) {
              assertThat(notified.get(each.id)).containsAll(result);
            }
          });
      assertResults(expected);

      restart("matcher", "router");
      assertResults(expected);
      cluster.awaitHealthy();
    } finally {
      threads.shutdownNow();
    }
  }

  /** Posts must all be taken in the end. Subscribes may be refused for want of room. */
  private void store(Batch batch) throws Exception {
    long began = System.nanoTime();
    List<Write> writes = batch.writes();
    List<JsonNode> answers = send(writes.stream().map(Write::line));
    List<Stored> stored = new ArrayList<>();
    for (int i = 0; i < writes.size(); i++) {
      JsonNode answer = answers.get(i);
      if (answer.has("error")) {
        assertThat(writes.get(i).isPost()).as("a post got %s", answer).isFalse();
        assertThat(answer.at("/error/status").asInt()).as("%s", answer).isEqualTo(429);
      } else {
        stored.add(
            new Stored(
                writes.get(i), answer.required("id").asText(), answer.path("position").asLong()));
      }
    }
    if (writes.getFirst().isPost()) {
      posts.addAll(stored);
    } else {
      stored.forEach(each -> live.put(each.id, each));
      checked.addAll(some(stored, CHECKED));
    }
    System.out.printf(
        "seed %d, %s: %d of %d stored in %d ms%n",
        SEED, batch.shape(), stored.size(), writes.size(), (System.nanoTime() - began) / 1_000_000);
  }

  /** Sends again each line that is told to wait. A full cluster is an answer. */
  private List<JsonNode> send(Stream<String> writes) throws Exception {
    List<String> lines = writes.toList();
    JsonNode[] answers = new JsonNode[lines.size()];
    String[] refusal = {"nothing"};
    await(
        () -> "a batch to be taken, not " + refusal[0],
        () -> {
          assertAllAlive();
          List<Integer> open =
              IntStream.range(0, answers.length).filter(i -> answers[i] == null).boxed().toList();
          String body = open.stream().map(lines::get).collect(joining("\n"));
          var response = cluster.gateways.call("POST", "/v1/batch", body);
          assertThat(response.statusCode()).as(response.body()).isIn(200, 429, 503);
          if (response.statusCode() != 200) {
            refusal[0] = response.body();
            return false;
          }
          List<String> got = response.body().lines().toList();
          for (int i = 0; i < open.size(); i++) {
            if (got.get(i).contains("\"error\"") && !got.get(i).contains("no room")) {
              refusal[0] = got.get(i);
            } else {
              answers[open.get(i)] = ApiJson.parse(got.get(i));
            }
          }
          return Stream.of(answers).allMatch(Objects::nonNull);
        });
    return List.of(answers);
  }

  private void unsubscribeSome() throws Exception {
    List<Stored> leaving = some(List.copyOf(live.values()), Math.min(10_000, live.size() / 2));
    send(leaving.stream().map(each -> "{\"op\":\"unsubscribe\",\"id\":\"" + each.id + "\"}"));
    leaving.forEach(each -> live.remove(each.id));
    leaving.forEach(checked::remove);
  }

  /** A wide watch of each form, a read of the feed, and streams of changes, none of which reads. */
  private void stallReaders() throws IOException {
    for (String form : List.of("\"delta\":false", "\"delta\":true", "\"compact\":true")) {
      String ids =
          some(List.copyOf(live.keySet()), 1 << random.nextInt(15)).stream()
              .collect(joining("\",\""));
      stall("POST /v1/watch", "{\"subscriptions\":[\"" + ids + "\"]," + form + "}");
    }
    stall("GET /v1/feed?after=0&limit=10000", "");
    stall("GET /v1/changes", "");
    stall("GET /v1/changes?after=0", "");
  }

  private void stall(String call, String body) throws IOException {
    URI url = cluster.urls.getFirst();
    var socket = new Socket();
    stalled.add(socket);
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    String request =
        "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(call, body.length(), body);
    try {
      socket.getOutputStream().write(request.getBytes(UTF_8));
    } catch (IOException _) {
      // It was refused before its end.
    }
  }

  private Callable<?> readsAtOnce() {
    List<Callable<Integer>> reads = new ArrayList<>();
    for (String id : some(List.copyOf(live.keySet()), 100)) {
      reads.add(() -> read(id));
    }
    return () -> {
      for (Future<Integer> status : threads.invokeAll(reads)) {
        assertThat(status.get()).isIn(200, 429, 503);
      }
      return null;
    };
  }

  private int read(String id) throws InterruptedException {
    try {
      return cluster.gateways.call("GET", "/v1/subscriptions/" + id, "").statusCode();
    } catch (IOException _) {
      return 503;
    }
  }

  /** One part of many, since all changes would be gigabytes. It resumes until it is interrupted. */
  private Void followChanges() throws InterruptedException {
    while (true) {
      String path = "/v1/changes?part=0/128&after=" + progress;
      try (Stream<String> lines = cluster.gateways.open("GET", path, "").body()) {
        lines.filter(line -> line.startsWith("data: ")).forEach(this::onChange);
      } catch (IOException | UncheckedIOException _) {
        // A gateway that is short of memory may close any stream.
      }
      Thread.sleep(100);
    }
  }

  private void onChange(String line) {
    JsonNode data = ApiJson.parse(line.substring("data: ".length()));
    if (data.has("added")) {
      notified
          .computeIfAbsent(data.required("id").asText(), _ -> ConcurrentHashMap.newKeySet())
          .addAll(positions(data.required("added")));
    } else {
      progress = data.required("position").asLong();
    }
  }

  private void restart(String... roles) throws Exception {
    List<NodeProcess> nodes =
        Stream.of(roles).flatMap(role -> cluster.withRole(role).stream()).toList();
    for (NodeProcess node : nodes) {
      node.kill();
    }
    for (NodeProcess node : nodes) {
      node.start();
    }
  }

  private void assertResults(Map<Stored, List<Long>> expected) throws Exception {
    for (var entry : expected.entrySet()) {
      String path = "/v1/subscriptions/" + entry.getKey().id;
      String[] answer = {"nothing"};
      await(
          () -> "a result, not " + answer[0],
          () -> {
            assertAllAlive();
            var response = cluster.gateways.call("GET", path, "");
            answer[0] = response.body();
            assertThat(response.statusCode()).as(answer[0]).isIn(200, 429, 503);
            return response.statusCode() == 200;
          });
      assertThat(positions(ApiJson.parse(answer[0]).required("matches")))
          .as("the result of %s", entry.getKey())
          .isEqualTo(entry.getValue());
    }
  }

  private Map<Stored, List<Long>> bruteForce() {
    Map<Stored, List<Stored>> matches = new HashMap<>();
    checked.forEach(each -> matches.put(each, new ArrayList<>()));
    for (Stored post : posts) {
      String text = " " + post.write.text() + " ";
      Set<String> words = new HashSet<>(List.of(text.split(" ")));
      matches.forEach(
          (each, found) -> {
            if (post.position > each.position
                && each.write.keywords().stream().anyMatch(it -> mentions(text, words, it))) {
              found.add(post);
            }
          });
    }
    Map<Stored, List<Long>> results = new HashMap<>();
    matches.forEach(
        (each, found) ->
            results.put(
                each,
                found.stream()
                    .sorted(comparingDouble(post -> haversine(each.write, post.write)))
                    .limit(each.write.k())
                    .map(Stored::position)
                    .toList()));
    assertThat(results.values()).anyMatch(result -> result.size() == 20);
    return results;
  }

  private static boolean mentions(String text, Set<String> words, String keyword) {
    int space = keyword.indexOf(' ');
    return space < 0
        ? words.contains(keyword)
        : words.contains(keyword.substring(0, space)) && text.contains(" " + keyword + " ");
  }

  private static double haversine(Write a, Write b) {
    return Ledger.haversine(a.lat(), a.lon(), b.lat(), b.lon());
  }

  private static List<Long> positions(JsonNode matches) {
    return matches.valueStream().map(match -> match.required("position").asLong()).toList();
  }

  private <T> List<T> some(List<T> all, int count) {
    List<T> shuffled = new ArrayList<>(all);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(count, all.size())));
  }

  private void assertAllAlive() {
    assertThat(cluster.nodes)
        .as("running, with logs in %s", cluster.dir)
        .allMatch(NodeProcess::isAlive);
  }
}
