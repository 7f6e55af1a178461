package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/** Real heaps of 256 MiB are filled as far as the gateways allow. */
class FullMatchersIT {
  static final int LEAST_WITHOUT_SPARES = 80_000;

  private static final int BATCH = 2000;

  /** A batch that is sent again may have been stored in part. */
  private final SequencedSet<String> ids = new LinkedHashSet<>();

  private int offered;

  @Test
  void fullMatchersRefuseSubscribesSurviveALossAndARestartAndTakeMoreOnceThereIsRoom()
      throws Exception {
    fillLoseAndEmpty("full", Cluster.NO_STORE, LEAST_WITHOUT_SPARES);
  }

  void fillLoseAndEmpty(String name, String options, int least) throws Exception {
    try (var cluster = Cluster.start(name, "--matchers 3 --routers 1 --gateways 2" + options)) {
      await("a refusal for room", () -> offerMore(cluster).contains("heaps are full"));
      assertThat(ids).hasSizeGreaterThan(least);
      assertThat(batch(cluster, subscribes(0)))
          .allMatch(line -> line.path("duplicate").asBoolean());
      cluster.insist("POST", "/v1/posts", "{\"lat\": 1, \"lon\": 1, \"text\": \"w0\"}");

      List<NodeProcess> survivors = cluster.withRole("matcher").subList(1, 3);
      cluster.withRole("matcher").getFirst().kill();
      awaitAllOn(cluster, survivors);
      for (NodeProcess survivor : survivors) {
        survivor.kill();
        cluster.awaitDown(survivor);
      }
      for (NodeProcess survivor : survivors) {
        survivor.start();
      }
      awaitAllOn(cluster, survivors);
      assertThat(cluster.insist("GET", "/v1/subscriptions/" + ids.getFirst(), "").path("matches"))
          .hasSize(1);

      int full = ids.size();
      for (int from = 0; from + BATCH < full * 3 / 4; from += BATCH) {
        batch(
            cluster,
            ids.stream()
                .skip(from)
                .limit(BATCH)
                .map("{\"op\": \"unsubscribe\", \"id\": \"%s\"}"::formatted)
                .collect(joining("\n")));
      }
      await("subscribes to be taken again", () -> offerMore(cluster).isEmpty());
      assertThat(ids).hasSizeGreaterThan(full);
    }
  }

  private void awaitAllOn(Cluster cluster, List<NodeProcess> matchers) throws Exception {
    for (NodeProcess matcher : matchers) {
      cluster.awaitNode(
          matcher,
          "to hold everything",
          is ->
              is.path("ready").asBoolean()
                  && is.path("subscriptions").asInt() == ids.size()
                  && is.path("copies_durable").equals(is.path("copies")));
    }
  }

  /** Sends batches until one is refused, or ten are stored. Gives the refusal, or nothing. */
  private String offerMore(Cluster cluster) throws Exception {
    for (int left = 10; left > 0; left--) {
      String refusal = "";
      for (JsonNode line : batch(cluster, subscribes(offered))) {
        if (line.has("error")) {
          refusal = line.toString();
        } else {
          ids.add(line.required("id").asText());
        }
      }
      if (!refusal.isEmpty()) {
        return refusal;
      }
      offered += BATCH;
    }
    return "";
  }

  private static String subscribes(int from) {
    return IntStream.range(from, from + BATCH)
        .mapToObj(
            i ->
                "{\"op\": \"subscribe\", \"key\": \"%d\", \"lat\": %d, \"lon\": %d, \"keywords\": [\"w%d\"], \"k\": 20}"
                    .formatted(i, i % 89, i % 179, i % 5000))
        .collect(joining("\n"));
  }

  private static List<JsonNode> batch(Cluster cluster, String lines) throws Exception {
    return cluster.answer("POST", "/v1/batch", lines).body().lines().map(ApiJson::parse).toList();
  }
}
