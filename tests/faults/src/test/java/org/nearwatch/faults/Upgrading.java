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

/** The steps of an upgrade in turn, on a loaded cluster. */
abstract class Upgrading {
  static final String LAYOUT =
      "--stores 2 --matchers 2 --routers 2 --gateways 2 --set store_shards=4"
          + " --set checkpoint_millis=2000";

  /** The time to judge a record grows faster than its length, and this one is long. */
  static final int POSTS_PER_SECOND = 60;

  static final int SURGE = 20;
  static final Path OLD = Programs.HOME;

  Cluster cluster;
  Load load;
  Path next;

  /** The release that the cluster began with, and its format level. */
  Path first = OLD;

  int firstLevel = NextRelease.LEVEL - 1;

  /** As if the nodes stood on three machines, by their numbers. */
  List<NodeProcess> machine(int number) {
    return cluster.nodes.stream().filter(node -> node.name.endsWith("-" + number)).toList();
  }

  void upgradeAllButOneLogNode() throws Exception {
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

  void restart(List<NodeProcess> nodes, Path release) throws Exception {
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

  void assertOldNodesAreRefused() throws Exception {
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

  String tooNew() {
    return " is at format level " + (firstLevel + 1) + ", and this release knows only";
  }

  Path backUp(Path release, String name, int exit) throws Exception {
    Path backup = Programs.freshFolder("upgrade-backup-" + name);
    run(release, exit, "backup", backup, "--cluster", cluster.dir.resolve("description.json"));
    return backup;
  }

  /** On starved cores a node may count as down for a moment, or the log not confirm in time. */
  String finalizeWith(Path release, int exit) throws Exception {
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

  static String run(Path release, int exit, Object... words) throws Exception {
    return attempt(release, words).expect(exit);
  }

  private static Ended attempt(Path release, Object... words) throws Exception {
    Process process =
        Programs.nearwatch(release, Stream.of(words).map(Object::toString).toList()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Ended(process.waitFor(), output);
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
