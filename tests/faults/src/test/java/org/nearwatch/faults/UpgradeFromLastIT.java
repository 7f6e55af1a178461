package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Clusters of real earlier releases come to this one. */
class UpgradeFromLastIT extends Upgrading {
  private static final String CLAIM = "/v1/sources/job/claim";

  /** It needs the folder of the last release's unpacked package, which {@code .ci/run} builds. */
  @Test
  @EnabledIfSystemProperty(named = "faults.previous", matches = ".+")
  void theLastReleaseComesToThisOneAndKeepsItsFences() throws Exception {
    first = Path.of(System.getProperty("faults.previous")).toRealPath();
    firstLevel--;
    next = Programs.HOME;
    try (var started = Cluster.ofRelease(first, "upgrade-from-last", LAYOUT);
        var clients = new Load(started, POSTS_PER_SECOND, SURGE)) {
      cluster = started;
      load = clients;
      load.recorder.trade(20);
      load.awaitService();
      long epoch = cluster.insist("POST", CLAIM, "").required("epoch").asLong();
      upgradeAllButOneLogNode();
      restart(machine(3), next);
      Path backup = backUp(next, "during", 0);
      run(first, 0, "restore", backup, "--dir", Programs.freshFolder("upgrade-restored"));
      for (Path release : List.of(first, next)) {
        for (int number = 1; number <= 3; number++) {
          restart(machine(number), release);
        }
      }

      assertThat(finalizeWith(next, 0)).contains("at format level " + (firstLevel + 1));
      for (NodeProcess log : cluster.withRole("log")) {
        restart(List.of(log), next);
      }
      assertThat(cluster.answer("POST", CLAIM, "{\"since\":" + (epoch - 1) + "}").body())
          .contains("\"fenced\":true");
      assertOldNodesAreRefused();
      load.assertPromisesKept();
    }
  }

  /** The stored cluster of 0.4.0 stays at level 1 under 0.5.0, until somebody finalizes it. */
  @Test
  @EnabledIfSystemProperty(named = "faults.release-0.5.0", matches = ".+")
  void atTheFirstLevelAnUpgradeInTurnIsRefusedAndAFullStopFinalizes() throws Exception {
    first = Path.of(System.getProperty("faults.release-0.5.0")).toRealPath();
    Path dir = Programs.freshFolder("upgrade-from-level-1");
    Programs.run("tar", "-xzf", "src/test/fixtures/listings-0.4.0.tar.gz", "-C", dir);
    Ledger ledger = Ledger.read(dir.resolve(StoredClusterIT.LEDGER));
    Path file = dir.resolve(StoredClusterIT.DESCRIPTION);
    try (var old = Cluster.described(first, dir, file, StoredClusterIT.PORT)) {
      for (String name : List.of("log-1", "store-1", "matcher-1", "planner-1")) {
        old.awaitHealthy();
        NodeProcess node = old.node(name);
        node.terminate();
        node.start(word -> word.replace(first.toString(), Programs.HOME.toString()));
        await(node + " to be refused", () -> !node.isAlive());
        assertThat(node.log).content().contains("cannot be upgraded in turn");
        node.start();
      }
      assertThat(old.awaitHealthy().required("format_level").asInt()).isEqualTo(1);
      ledger.assertStore(old);
    }
    try (var started = Cluster.described(dir, file, StoredClusterIT.PORT)) {
      started.awaitStatus(
          "the finalize", now -> now.path("format_level").asInt() == NextRelease.LEVEL - 1);
      ledger.assertStore(started);
    }
  }
}
