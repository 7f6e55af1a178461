package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A loaded cluster goes to the {@link NextRelease}. On the way, a node of each role goes back. */
class UpgradeIT extends Upgrading {
  private static final String ANY_SHARD = "nearwatch-shard";
  private static final String NEW_SHARD = "a shard of the next release";
  private static final String NEW_ENTRY = "an entry of the next release";
  private static final String NEW_STEP = "a step of the next release";
  private static final String NEW_MESSAGE = "a message of the next release";

  @Test
  void itServesThroughoutAndAnyNodeCanGoBackUntilTheEnd() throws Exception {
    next = NextRelease.build();
    try (var started = Cluster.start("upgrade", LAYOUT);
        var clients = new Load(started, POSTS_PER_SECOND, SURGE)) {
      cluster = started;
      load = clients;
      load.recorder.trade(20);
      load.awaitService();
      assertThat(finalizeWith(OLD, 0)).contains("at format level " + firstLevel);

      upgradeAllButOneLogNode();
      assertNothingNewIsStored();
      restart(machine(1), OLD);
      restart(machine(3), next);
      restart(machine(1), next);
      cluster.awaitStatus(
          "the advice", status -> status.toString().contains("run `nearwatch finalize`"));

      int rules =
          Cluster.entry(cluster.awaitHealthy(), cluster.node("log-1"))
              .required("feed_rules")
              .asInt();
      assertThat(finalizeWith(next, 0)).contains("at format level " + NextRelease.LEVEL);
      assertThat(finalizeWith(OLD, 0)).contains("at format level " + NextRelease.LEVEL);
      assertNewFormatsAreUsed(rules + 1);
      assertOldNodesAreRefused();
      assertOldToolsAreRefused();
      load.assertPromisesKept();
    }
  }

  private void assertNothingNewIsStored() throws Exception {
    NodeProcess store = cluster.node("store-1");
    cluster.awaitNode(store, "to checkpoint", is -> is.path("checkpoints_total").asInt() >= 4);
    JsonNode status = cluster.awaitHealthy();
    assertThat(status.required("format_level").asInt()).isEqualTo(firstLevel);
    assertThat(status.required("upgrading").asBoolean()).isTrue();
    assertThat(status.toString()).doesNotContain(NEW_STEP);
    assertThat(has(cluster.dir.resolve("logs"), NEW_MESSAGE)).isTrue();

    Path backup = backUp(next, "during", 0);
    assertThat(has(backup, ANY_SHARD)).isTrue();
    assertThat(has(backup, NEW_SHARD)).isFalse();
    run(OLD, 0, "restore", backup, "--dir", Programs.freshFolder("upgrade-restored"));
  }

  private void assertNewFormatsAreUsed(int rules) throws Exception {
    for (NodeProcess log : cluster.withRole("log")) {
      cluster.awaitNode(log, "to take the new rules", is -> is.path("feed_rules").asInt() == rules);
      await("new entries at " + log, () -> has(log.dir, NEW_ENTRY));
    }
    for (NodeProcess store : cluster.withRole("store")) {
      await("new checkpoints at " + store, () -> has(store.dir, NEW_SHARD));
    }
    await(
        "the new step",
        () -> {
          cluster.undrain(cluster.node("log-3"));
          return cluster.awaitHealthy().toString().contains(NEW_STEP);
        });
    for (NodeProcess node : cluster.nodes) {
      await(
          "the mark of " + node,
          () -> Files.exists(node.dir.resolve("format-level-" + NextRelease.LEVEL)));
    }
    assertThat(cluster.answer("GET", "/metrics", "").body())
        .contains(
            "nearwatch_cluster_format_level " + NextRelease.LEVEL, "nearwatch_cluster_upgrading 0");
  }

  private void assertOldToolsAreRefused() throws Exception {
    assertThat(backUp(OLD, "refused", 1).resolve("backup.json")).doesNotExist();
    Path backup = backUp(next, "after", 0);
    Path restored = Programs.freshFolder("upgrade-restored");
    assertThat(run(OLD, 1, "restore", backup, "--dir", restored)).contains(backup + tooNew());
    assertThat(restored).isEmptyDirectory();
    run(next, 0, "restore", backup, "--dir", restored);
    assertThat(restored.resolve("store-1/format-level-" + NextRelease.LEVEL)).exists();
  }

  /** Whether any file holds these bytes. A running node may delete some meanwhile. */
  private static boolean has(Path folder, String bytes) throws Exception {
    return new ProcessBuilder("grep", "-rqsaF", bytes, folder.toString()).start().waitFor() == 0;
  }
}
