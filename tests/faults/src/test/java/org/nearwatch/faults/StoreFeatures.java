package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.faults.record.ApiJson;

/**
 * Makes the fixtures for {@link StoredFeaturesIT}: a killed cluster with a store and one without,
 * each with its backup and with what its release answered. It runs only when it is named; see
 * {@code docs/internals/fault-tests.md}.
 *
 * <p>Each begins as a restore of 0.3.0, so it has a leap, a finalize, and respells or the marks of
 * a founded store. Then come filters, owners, claims, and with a store renewals and expiries: once
 * before the last checkpoints, and once after.
 */
class StoreFeatures {
  private static final List<String> SEARCHES =
      List.of(
          "'keywords':['kayak'],'within_m':3000",
          "'keywords':['kayak'],'where':{'price':{'min':20,'max':60},'state':['new','used']}",
          "'keywords':['kayak','canoe'],'where':{'boxed':true}",
          "'keywords':['kayak'],'all':['paddle'],'none':['broken']",
          "'keywords':['kayak'],'all':['e-motor','2.5 kg']",
          "'keywords':['kayak'],'none':['e-motor']",
          "'keywords':['levi\\u0027s']",
          "'keywords':['levis']",
          "'keywords':['iphone 6s']",
          "'keywords':['jeans'],'all':['men\\u0027s']",
          "'keywords':['jeans'],'none':['levi\\u0027s']");

  private static final List<String> TEXTS =
      List.of(
          "Kayak with paddle",
          "Kayak, broken paddle",
          "Canoe",
          "Kayak with E-Motor, 2,5 kg",
          "Levi\\u0027s men\\u0027s jeans",
          "iPhone 6s",
          "Kayak " + "and a long story ".repeat(400),
          "Diesel 1,9 TDI",
          "AT&T router");

  private final List<String> reads = new ArrayList<>();
  private boolean hasStore;

  @ParameterizedTest
  @ValueSource(strings = {"store", "plain"})
  void store(String kind) throws Exception {
    hasStore = kind.equals("store");
    Path dir = restored();
    Path file = dir.resolve(StoredClusterIT.DESCRIPTION);
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 500)) {
      cluster.awaitHealthy();
      cluster.insist("POST", "/v1/cluster/finalize", "");
      if (!hasStore) {
        StoreFoundingIT.awaitRespelled(cluster);
      }
      long end = write(cluster, "early");
      cluster.awaitStatus(
          "the checkpoints",
          now -> now.findValues("durable_position").stream().allMatch(at -> at.asLong() >= end));
    }
    Path kept = Programs.freshFolder("storing-features-kept");
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 3_600_000)) {
      cluster.awaitHealthy();
      write(cluster, "late");
      Path backup = kept.resolve(StoredClusterIT.BACKUP);
      run(nearwatch(List.of("backup", backup.toString(), "--cluster=" + file)));
      Files.write(kept.resolve(StoredFeaturesIT.ANSWERS), answers(cluster, reads));
      cluster.strikeAll();
      for (NodeProcess node : cluster.nodes) {
        node.kill();
        run("cp", "-R", node.dir, kept);
      }
    }
    run("cp", file, kept);
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 3_600_000)) {
      cluster.awaitHealthy();
      List<String> posts = posts("next", "post");
      Files.write(kept.resolve(StoredFeaturesIT.NEXT_POSTS), posts);
      StoredFeaturesIT.send(cluster, posts);
      Files.write(kept.resolve(StoredFeaturesIT.NEXT_ANSWERS), answers(cluster, reads));
    }
    // Nobody reads a matcher's ballast, whose random bytes would be most of the archive.
    String archive = System.getProperty("faults.store").replace("KIND", kind);
    run("tar", "-czf", archive, "--exclude=ballast", "-C", kept, ".");
  }

  private Path restored() throws Exception {
    Path dir = StoreFoundingIT.unpack("backup-words-0.3.0");
    int port = StoredClusterIT.PORT;
    Files.writeString(
        dir.resolve(StoredClusterIT.DESCRIPTION),
        hasStore
            ? Cluster.withStores(
                Cluster.description(port, "\"post_lifetime_seconds\": 4000000000"), port + 6)
            : Cluster.description(port, ""));
    run(nearwatch(StoreFoundingIT.restore(dir)));
    for (String result : Files.readAllLines(dir.resolve("results.ndjson"))) {
      reads.add("/v1/subscriptions/" + ApiJson.parse(result).required("id").asText());
    }
    return dir;
  }

  /** Gives the last position. */
  private long write(Cluster cluster, String round) throws Exception {
    List<String> searches = new ArrayList<>();
    for (String search : SEARCHES) {
      searches.add(
          json("{'op':'subscribe','lat':52,'lon':12,'k':20,'owner':'%s','existing':%s,%s}")
              .formatted(round, hasStore && searches.size() % 2 == 0, json(search)));
    }
    for (JsonNode made : StoredFeaturesIT.send(cluster, searches)) {
      reads.add("/v1/subscriptions/" + made.required("id").asText());
    }
    List<String> posts = posts(round, hasStore ? "put" : "post");
    List<JsonNode> stored = StoredFeaturesIT.send(cluster, posts);
    if (hasStore) {
      reads.add("/v1/subscriptions?owner=" + round);
      stored.forEach(post -> reads.add("/v1/posts/" + post.required("id").asText()));
      Thread.sleep(2000);
      StoredFeaturesIT.send(cluster, posts.subList(0, TEXTS.size()));
      assertThat(cluster.insist("GET", "/v1/posts/" + round + "-0", "").has("renewed_position"))
          .isTrue();
      String expiring = json("{'lat':52,'lon':12,'text':'kayak','expires_at':'%s'}");
      cluster.insist(
          "PUT", "/v1/posts/" + round + "-1", expiring.formatted("2001-01-01T00:00:00Z"));
      cluster.insist("PUT", "/v1/posts/" + round + "-2", expiring.formatted(Ledger.FAR_FUTURE));
      cluster.insist("DELETE", "/v1/posts/" + round + "-3", "");
    }
    String source = "/v1/sources/" + round;
    reads.add(source);
    String claim =
        json("{'key':'%s','began_by_ms':%d}").formatted(round, System.currentTimeMillis());
    cluster.insist("POST", source + "/claim", claim);
    return cluster
        .insist("POST", "/v1/posts", json("{'lat':0,'lon':0,'text':'end'}"))
        .required("position")
        .asLong();
  }

  private static List<String> posts(String round, String op) {
    List<String> posts = new ArrayList<>();
    for (int i = 0; i < 3 * TEXTS.size(); i++) {
      ObjectNode post =
          (ObjectNode)
              ApiJson.parse(json("{'lon':12,'text':'" + TEXTS.get(i % TEXTS.size()) + "'}"));
      post.put("op", op).put("id", round + "-" + i).put("lat", 52 + i * 0.002);
      post.putObject("attributes")
          .put("price", 5 * i)
          .put("state", List.of("new", "used", "worn", "odd").get(i % 4))
          .put("boxed", i % 2 == 0);
      posts.add(post.toString());
    }
    return posts;
  }

  static List<String> answers(Cluster cluster, List<String> reads) {
    return Programs.sideBySide(
        reads,
        path -> {
          var answer = cluster.answer("GET", path, "");
          return json("{'path':'%s','status':%d,'body':%s}")
              .formatted(path, answer.statusCode(), ApiJson.parse(answer.body()));
        });
  }

  static String json(String quoted) {
    return quoted.replace('\'', '"');
  }
}
