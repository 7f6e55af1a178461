package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Path;
import java.util.List;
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

      cluster.restartAll();
      cluster.awaitHealthy();
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);

      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.kill();
        matcher.wipe();
      }
      for (NodeProcess matcher : cluster.withRole("matcher")) {
        matcher.start();
      }
      cluster.awaitHealthy();
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);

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
    }
  }
}
