package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/**
 * One fixture is that of {@link StoredFeaturesIT}. The other is what release 0.4.0 backed up after
 * it had given a store to the backup on words of {@link StoreFoundingIT}.
 */
class RespelledStoreIT {
  private static final String SUBSCRIPTIONS = "/v1/subscriptions";

  @Test
  void theFinalizeGivesItsSearchesAndPostsTodaysWords() throws Exception {
    Path dir = StoreFoundingIT.unpack("backup-words-0.4.0");
    run(nearwatch(StoreFoundingIT.restore(dir)));
    try (var cluster = StoreFoundingIT.start(dir)) {
      cluster.awaitHealthy();
      cluster.insist("POST", "/v1/cluster/finalize", "");
      StoreFoundingIT.awaitRespelled(cluster);

      StoreFoundingIT.assertOldSearchesFindWhatNewOnesDo(cluster, dir);
      StoreFoundingIT.assertNewSearchesFindOldPosts(cluster, Map.of("50m2", "Angebot: 50 m²"));
    }
  }

  @Test
  void aRestoreOfABackupFromRightAfterTheFinalizeCompletesThat() throws Exception {
    Path dir = StoredFeaturesIT.unpack("store-0.5.0");
    try (var cluster = StoreFoundingIT.start(finalizedAndRestored(restored(dir)))) {
      StoreFoundingIT.awaitRespelled(cluster);
      StoreFoundingIT.assertNewSearchesFindOldPosts(cluster, Map.of("mens jeans", "men's jeans"));
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);
    }
  }

  @Test
  void oldPostsGetTodaysWordsAndAreNoNews() throws Exception {
    try (var cluster = StoreFoundingIT.start(restored(StoredFeaturesIT.unpack("store-0.5.0")));
        var client = HttpClient.newHttpClient()) {
      cluster.awaitHealthy();
      String search = "{\"lat\":52,\"lon\":12,\"k\":20,\"keywords\":[\"levis\"],\"existing\":%s}";
      String ofAll =
          cluster.insist("POST", SUBSCRIPTIONS, search.formatted(true)).path("id").asText();
      JsonNode young = cluster.insist("POST", SUBSCRIPTIONS, search.formatted(false));
      JsonNode renewed = cluster.insist("GET", "/v1/posts/late-4", "");
      JsonNode plain = cluster.insist("GET", "/v1/posts/late-13", "");
      assertThat(matchIds(cluster, ofAll)).doesNotContain("late-4", "late-13");

      cluster.insist("POST", "/v1/cluster/finalize", "");
      StoreFoundingIT.awaitRespelled(cluster);

      assertThat(matchIds(cluster, ofAll)).contains("early-4", "late-4", "late-13");
      assertThat(matchIds(cluster, young.path("id").asText())).isEmpty();
      assertThat(
              cluster
                  .insist("GET", "/v1/posts/late-4", "")
                  .<ObjectNode>deepCopy()
                  .<JsonNode>without("position"))
          .isEqualTo(renewed.<ObjectNode>deepCopy().without("position"));
      assertThat(cluster.insist("GET", "/v1/posts/late-13", "").path("renewed_position"))
          .isEqualTo(plain.path("position"));

      String news = "{\"id\":\"news\",\"lat\":52,\"lon\":12,\"text\":\"Levi's\"}";
      long end = cluster.insist("POST", "/v1/posts", news).path("position").asLong();
      assertThat(
              addedBetween(client, cluster.urls.getFirst(), young.path("position").asLong(), end))
          .contains("late-4 moved_up")
          .filteredOn(added -> !added.endsWith("moved_up"))
          .containsOnly("news new");
    }
  }

  private static List<String> matchIds(Cluster cluster, String search) throws Exception {
    return cluster
        .insist("GET", SUBSCRIPTIONS + "/" + search, "")
        .required("matches")
        .findValuesAsText("id");
  }

  /** Each match's id and cause. */
  private static List<String> addedBetween(HttpClient client, URI gateway, long after, long end)
      throws Exception {
    var request = HttpRequest.newBuilder(gateway.resolve("/v1/changes?after=" + after)).build();
    try (Stream<String> lines = client.send(request, BodyHandlers.ofLines()).body()) {
      return lines
          .filter(line -> line.startsWith("data:"))
          .map(line -> ApiJson.parse(line.substring("data:".length())))
          .takeWhile(event -> event.has("added") || event.path("position").asLong() < end)
          .flatMap(event -> event.path("added").valueStream())
          .map(match -> match.path("id").asText() + " " + match.path("cause").asText())
          .toList();
    }
  }

  private static Path restored(Path dir) throws Exception {
    Path fresh = Programs.freshFolder("respelled-features");
    run("cp", "-R", dir.resolve(StoredClusterIT.BACKUP), fresh);
    Files.writeString(
        fresh.resolve(StoredClusterIT.DESCRIPTION),
        Cluster.withStores(Cluster.description(Cluster.PORT, "")));
    run(nearwatch(StoreFoundingIT.restore(fresh)));
    return fresh;
  }

  /** Gives the folder of the restored cluster. */
  private static Path finalizedAndRestored(Path dir) throws Exception {
    Path next = dir.resolve("next");
    try (var cluster = StoreFoundingIT.start(dir)) {
      cluster.awaitHealthy();
      cluster.insist("POST", "/v1/cluster/finalize", "");
      Path file = dir.resolve(StoredClusterIT.DESCRIPTION);
      String backup = next.resolve(StoredClusterIT.BACKUP).toString();
      run(nearwatch(List.of("backup", backup, "--cluster=" + file)));
      run("cp", file, next);
    }
    run(nearwatch(StoreFoundingIT.restore(next)));
    return next;
  }
}
