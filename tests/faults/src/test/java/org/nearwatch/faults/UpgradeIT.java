package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A loaded cluster goes to the {@link NextRelease}. On the way, a node of each role goes back. */
class UpgradeIT {
  private static final String LAYOUT =
      "--stores 2 --matchers 2 --routers 2 --gateways 2 --set store_shards=4"
          + " --set checkpoint_millis=2000";

  /** The time to judge a record grows faster than its length, and this one is long. */
  private static final int POSTS_PER_SECOND = 60;

  private static final int SURGE = 20;
  private static final Path OLD = Programs.HOME;
  private static final String ANY_SHARD = "nearwatch-shard";
  private static final String NEW_SHARD = "a shard of the next release";
  private static final String NEW_ENTRY = "an entry of the next release";
  private static final String NEW_STEP = "a step of the next release";
  private static final String NEW_MESSAGE = "a message of the next release";
  private static final String CLAIM = "/v1/sources/job/claim";

  private Cluster cluster;
  private Load load;
  private Path next;

  /** The release that the cluster began with, and its format level. */
  private Path first = OLD;

  private int firstLevel = NextRelease.LEVEL - 1;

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

  /** CI has no earlier release. Give the folder of the last one's unpacked package to run this. */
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
  @EnabledIfSystemProperty(named = "faults.previous", matches = ".+")
  void atTheFirstLevelAnUpgradeInTurnIsRefusedAndAFullStopFinalizes() throws Exception {
    first = Path.of(System.getProperty("faults.previous")).toRealPath();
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

  /** As if the nodes stood on three machines, by their numbers. */
  private List<NodeProcess> machine(int number) {
    return cluster.nodes.stream().filter(node -> node.name.endsWith("-" + number)).toList();
  }

  private void upgradeAllButOneLogNode() throws Exception {
    restart(machine(1), next);
    restart(machine(2), next);

    // The last log node is to follow a leader of the other release.
    NodeProcess last = cluster.node("log-3");
    cluster.drain(last);
    cluster.awaitNode(
        last,
        "to hand over",
        is -> is.path("draining").asBoolean() && !is.path("leader").asBoolean());
    load.awaitService();
    cluster.undrain(last);
    assertThat(finalizeWith(first, 1)).contains("stays at format level " + firstLevel, "log-3");
  }

  private void restart(List<NodeProcess> nodes, Path release) throws Exception {
    stop(nodes);
    startAll(nodes, release);
  }

  private void stop(List<NodeProcess> nodes) throws Exception {
    nodes.forEach(NodeProcess::askToStop);
    for (NodeProcess node : nodes) {
      node.terminate();
    }
    for (NodeProcess node : nodes) {
      cluster.awaitDown(node);
    }
    load.awaitService();
  }

  private void startAll(List<NodeProcess> nodes, Path release) throws Exception {
    for (NodeProcess node : nodes) {
      node.start(word -> word.replace(first.toString(), release.toString()));
    }
    JsonNode status = cluster.awaitHealthy();
    assertThat(nodes)
        .extracting(node -> Cluster.entry(status, node).required("newest_format_level").asInt())
        .containsOnly(release.equals(first) ? firstLevel : firstLevel + 1);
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

  private void assertOldNodesAreRefused() throws Exception {
    List<NodeProcess> nodes =
        Stream.of("log-2", "matcher-2", "store-2").map(cluster::node).toList();
    stop(nodes);
    for (NodeProcess node : nodes) {
      Map<Path, String> before = stamps(node.dir);
      node.start();
      await(node + " to be refused", () -> !node.isAlive());
      assertThat(node.log).content().contains(node.dir + tooNew());
      assertThat(stamps(node.dir)).isEqualTo(before);
    }
    for (NodeProcess node : List.of(cluster.node("log-2"), cluster.node("store-2"))) {
      Path empty = Programs.freshFolder("upgrade-empty");
      node.start(word -> word.replace(node.dir.toString(), empty.toString()));
      await(node + " to be refused", () -> !node.isAlive());
      assertThat(node.log).content().contains("the cluster" + tooNew());
    }
    startAll(nodes, next);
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

  private String tooNew() {
    return " is at format level " + (firstLevel + 1) + ", and this release knows only";
  }

  private Path backUp(Path release, String name, int exit) throws Exception {
    Path backup = Programs.freshFolder("upgrade-backup-" + name);
    run(release, exit, "backup", backup, "--cluster", cluster.dir.resolve("description.json"));
    return backup;
  }

  /** On starved cores a node may count as down for a moment, or the log not confirm in time. */
  private String finalizeWith(Path release, int exit) throws Exception {
    Ended[] last = {null};
    await(
        () -> "another answer than " + last[0],
        () -> {
          last[0] = attempt(release, "finalize", "--url", cluster.urls.getFirst());
          return last[0].exit() == 0 || (exit != 0 && last[0].output().contains("stays at"));
        });
    return last[0].expect(exit);
  }

  private record Ended(int exit, String output) {
    String expect(int wanted) {
      assertThat(exit).as("the status after %s", output).isEqualTo(wanted);
      return output;
    }
  }

  private static String run(Path release, int exit, Object... words) throws Exception {
    return attempt(release, words).expect(exit);
  }

  private static Ended attempt(Path release, Object... words) throws Exception {
    Process process =
        Programs.nearwatch(release, Stream.of(words).map(Object::toString).toList()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Ended(process.waitFor(), output);
  }

  /** Whether any file holds these bytes. A running node may delete some meanwhile. */
  private static boolean has(Path folder, String bytes) throws Exception {
    return new ProcessBuilder("grep", "-rqsaF", bytes, folder.toString()).start().waitFor() == 0;
  }

  private static Map<Path, String> stamps(Path folder) throws IOException {
    Map<Path, String> stamps = new TreeMap<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        stamps.put(file, Files.size(file) + " " + Files.getLastModifiedTime(file));
      }
    }
    return stamps;
  }
}
