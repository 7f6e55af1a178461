package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The folders are those that release 0.5.0 left of a cluster with a store. */
class RevisedSearchesIT {
  @Test
  void oldSearchesGetTodaysSpellingsAndKeepThemThroughARestartARebuildAndARestore()
      throws Exception {
    Path dir = StoredFeaturesIT.unpack("store-0.5.0");
    Path next = Programs.freshFolder("revised-searches");
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 1000)) {
      cluster.awaitHealthy();
      cluster.insist("POST", "/v1/cluster/finalize", "");
      StoreFoundingIT.awaitRespelled(cluster);
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);
      assertExplanationsAgreeWithResults(cluster, dir);

      cluster.restartAll();
      cluster.awaitHealthy();
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);
      assertExplanationsAgreeWithResults(cluster, dir);

      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.kill();
        matcher.wipe();
      }
      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.start();
      }
      cluster.awaitHealthy();
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);
      assertExplanationsAgreeWithResults(cluster, dir);

      Path file = dir.resolve(StoredClusterIT.DESCRIPTION);
      String backup = next.resolve(StoredClusterIT.BACKUP).toString();
      run(nearwatch(List.of("backup", backup, "--cluster=" + file)));
      run("cp", file, next);
    }
    run(nearwatch(StoreFoundingIT.restore(next)));
    try (var cluster =
        Cluster.described(next, next.resolve(StoredClusterIT.DESCRIPTION), StoredClusterIT.PORT)) {
      cluster.awaitHealthy();
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);
      assertExplanationsAgreeWithResults(cluster, dir);
    }
  }

  /** The results also have old posts that were reworded. */
  private static void assertExplanationsAgreeWithResults(Cluster cluster, Path dir)
      throws Exception {
    List<String> paths =
        StoredFeaturesIT.read(dir, StoredFeaturesIT.ANSWERS)
            .filter(StoredFeaturesIT::isRespelled)
            .map(StoredFeaturesIT::path)
            .toList();
    assertThat(paths).isNotEmpty();
    for (String path : paths) {
      List<String> ids = cluster.insist("GET", path, "").path("matches").findValuesAsText("id");
      for (String post : Stream.concat(ids.stream(), Stream.of("levis", "lee")).toList()) {
        JsonNode told = cluster.insist("GET", path + "/explain?post=" + post, "");
        assertThat(told.path("matches").asBoolean())
            .as("%s: %s", post, told)
            .isEqualTo(ids.contains(post));
        assertThat(told.path("rank").asInt(-1))
            .as("%s: %s", post, told)
            .isEqualTo(ids.indexOf(post));
      }
    }
  }
}
