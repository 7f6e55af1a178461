package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nearwatch.testkit.KnownBug;

/**
 * The fixture is what release 0.4.0 backed up after it had given a store to the backup on words of
 * {@link StoreFoundingIT}.
 */
class RespelledStoreIT {
  @Test
  void aRestoreAfterTheFinalizeGivesItsSearchesAndPostsTodaysWords() throws Exception {
    Path dir = StoreFoundingIT.unpack("backup-words-0.4.0");
    run(nearwatch(StoreFoundingIT.restore(dir)));
    Path next = finalizedAndRestored(dir);

    try (var cluster = StoreFoundingIT.start(next)) {
      StoreFoundingIT.assertNewSearchesFindOldPosts(cluster, Map.of("50m2", "Angebot: 50 m²"));
      StoreFoundingIT.assertOldSearchesFindWhatNewOnesDo(cluster, dir);
    }
  }

  @Test
  void itAlsoRespellsFiltersAndLaterPostsAndEndsTheWarning() throws Exception {
    Path dir = StoredFeaturesIT.unpack("store-0.5.0");

    try (var cluster = StoreFoundingIT.start(finalizedAndRestored(restored(dir)))) {
      StoreFoundingIT.awaitRespelled(cluster);
      StoreFoundingIT.assertNewSearchesFindOldPosts(cluster, Map.of("mens jeans", "men's jeans"));
      StoredFeaturesIT.assertOldSearchesDoWithoutApostrophes(cluster, dir);
    }
  }

  /** A restore respells only the shards, and replays the backup's feed as it is. */
  @Test
  void theBackupForThatLeavesNoEarlierWriteToItsFeed() throws Exception {
    Path dir = restored(StoredFeaturesIT.unpack("store-0.5.0"));
    try (var cluster = StoreFoundingIT.start(dir)) {
      cluster.awaitHealthy();
      cluster.insist("POST", "/v1/cluster/finalize", "");
      // The second comes after the checkpoints that a finalize sets off.
      for (String text : List.of("firstwrite", "secondwrite")) {
        cluster.insist("POST", "/v1/posts", "{\"lat\":0,\"lon\":0,\"text\":\"" + text + "\"}");
        Path backup = dir.resolve(text);
        Path file = dir.resolve(StoredClusterIT.DESCRIPTION);
        run(nearwatch(List.of("backup", backup.toString(), "--cluster=" + file)));

        run("grep", "-rq", "--include=shard-*", text, backup);
      }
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
      cluster.awaitStatus(
          "the advice", now -> now.path("warnings").toString().contains("and restore it"));
      Path file = dir.resolve(StoredClusterIT.DESCRIPTION);
      String backup = next.resolve(StoredClusterIT.BACKUP).toString();
      run(nearwatch(List.of("backup", backup, "--cluster=" + file)));
      run("cp", file, next);
    }
    run(nearwatch(StoreFoundingIT.restore(next)));
    return next;
  }

  @Test
  @KnownBug(value = "a running store cannot change a post's words", failsWith = "50m2")
  void theFinalizeAloneDoesSo() throws Exception {
    Path dir = StoreFoundingIT.unpack("backup-words-0.4.0");
    run(nearwatch(StoreFoundingIT.restore(dir)));
    try (var cluster = StoreFoundingIT.start(dir)) {
      cluster.awaitHealthy();
      cluster.insist("POST", "/v1/cluster/finalize", "");
      RevisedSearchesIT.awaitMatchers(cluster);

      StoreFoundingIT.assertOldSearchesFindWhatNewOnesDo(cluster, dir);
      StoreFoundingIT.assertNewSearchesFindOldPosts(cluster, Map.of("50m2", "Angebot: 50 m²"));
    }
  }
}
