package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.RandomGateways;

/**
 * One token sends posts that take the router milliseconds each, on more connections than the
 * gateway has room for. Another token's clients go on beside it, and their record is checked.
 */
class FloodIT {
  private static final int CONNECTIONS = 24;
  private static final int BATCH_POSTS = 60;
  private static final int PHRASE_WORDS = 63;

  private final List<String> words =
      new Random(1).ints(8000, 0, 13).mapToObj(i -> "bcfhjnpqruvwy".substring(i, i + 1)).toList();
  private final AtomicLong stored = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();
  private volatile boolean flooding = true;

  @Test
  void onlyTheFloodIsRefusedAndItsRemovalsGoOn() throws Exception {
    Path dir = Programs.freshFolder("flood");
    Path keys = dir.resolve("keys");
    Programs.run(Programs.nearwatch(List.of("keys", keys.toString())));
    try (var cluster = new Cluster(dir, Cluster.PORT, Cluster.SMALLEST + " --stores 2", 256, keys);
        var flooder =
            new RandomGateways(cluster.urls, Cluster.token(keys, "post"), keys.resolve("ca.crt"))) {
      subscribeToNearMisses(cluster);
      try (var load = new Load(cluster)) {
        load.awaitService();
        cluster.awaitHealthy();
        load.history.failedWrites.clear();
        load.history.failedReads.clear();
        floodBeside(load, flooder);
        assertThat(load.history.failedWrites).isEmpty();
        assertThat(load.history.failedReads).isEmpty();
        cluster.awaitNode(
            cluster.withRole("gateway").getFirst(),
            "to have held the flood up",
            node -> node.path("requests_held_total").asLong() > 0);
        load.assertPromisesKept();
      }
    }
  }

  private void floodBeside(Load load, RandomGateways flooder) throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < CONNECTIONS; i++) {
        var _ = threads.submit(() -> flood(flooder));
      }
      try {
        for (int round = 1; round <= 5; round++) {
          int posts = 200 * round;
          await("the flood to get on", () -> stored.get() >= posts && refused.get() > 0);
          load.awaitService();
          assertThat(flooder.call("DELETE", "/v1/posts/sold", "").statusCode()).isEqualTo(200);
        }
      } finally {
        flooding = false;
      }
    }
  }

  /** From each word of the text, a phrase follows it for 63 words and then parts from it. */
  private void subscribeToNearMisses(Cluster cluster) throws Exception {
    for (int first = 0; first < words.size(); first += 500) {
      String lines =
          IntStream.iterate(first, at -> at + 5)
              .limit(100)
              .mapToObj(this::subscribe)
              .collect(joining("\n"));
      await(
          "subscribes",
          () -> !cluster.answer("POST", "/v1/batch", lines).body().contains("\"error\""));
    }
  }

  private String subscribe(int first) {
    String keywords =
        IntStream.range(first, first + 5)
            .mapToObj(at -> words.subList(at, Math.min(words.size(), at + PHRASE_WORDS)))
            .map(run -> '"' + String.join(" ", run) + " z\"")
            .collect(joining(","));
    return "{\"op\":\"subscribe\",\"key\":\"s%d\",\"lat\":0,\"lon\":0,\"k\":1,\"keywords\":[%s]}"
        .formatted(first, keywords);
  }

  private Void flood(RandomGateways flooder) throws InterruptedException {
    String post =
        "{\"op\":\"post\",\"lat\":0,\"lon\":0,\"text\":\"%s\"}\n"
            .formatted(String.join(" ", words));
    String batch = post.repeat(BATCH_POSTS);
    while (flooding) {
      try {
        String answer = flooder.call("POST", "/v1/batch", batch).body();
        stored.addAndGet(answer.lines().filter(line -> line.contains("\"position\"")).count());
        refused.addAndGet(answer.contains("this caller's writes") ? 1 : 0);
      } catch (IOException cutShort) {
        // A refusal may close the connection while the body is still being sent.
      }
      Thread.sleep(200);
    }
    return null;
  }
}
