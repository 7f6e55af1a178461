package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/** The operator's procedure for a backup and a restore, with results held to brute force. */
class BackupIT {
  /** Clear of the 500 ports of the cluster that is backed up. */
  private static final int OTHER_PORT = Cluster.PORT + 500;

  @Test
  void aBackupUnderLoadIsRestoredTwiceAndNoPositionNamesTwoStates() throws Exception {
    Path backup = Programs.freshFolder("backup");
    var ledger = new Ledger();
    var phrases = new Phrases("first");
    long end;
    long highest;
    try (var first =
        Cluster.start("backed-up", Cluster.RESTLESS + Cluster.FORGETFUL + Cluster.NO_STORE)) {
      ledger.write(first, phrases.subscribes(600));
      while (first.answer("GET", "/v1/feed?after=0", "").statusCode() != 410) {
        ledger.write(first, phrases.posts(200));
      }
      long before = ledger.position();
      backUpUnderLoad(first, ledger, phrases, backup);
      end = end(backup);
      List<Ledger.Entry> lost = ledger.write(first, phrases.subscribes(5));
      assertThat(end).isGreaterThan(before).isLessThan(ledger.position());
      assertDamageIsFound(backup);

      // The first cluster still runs, at the addresses that the backup's plan had.
      try (var second = restore(backup, "restored-once", List.of())) {
        Ledger kept = ledger.through(end);
        assertRestored(second, kept, ledger.position(), lost);
        highest = kept.position();
        ledger.write(first, phrases.postsFor(ledger.live().subList(0, 200)));
        ledger.assertResults(first);
      }
    }
    try (var third = restore(backup, "restored-twice", List.of("log-3", "matcher-2"))) {
      Ledger kept = ledger.through(end);
      assertRestored(third, kept, highest, List.of());
      third.nodes.forEach(NodeProcess::strike);
      for (NodeProcess node : third.nodes) {
        node.kill();
        node.start();
      }
      third.awaitHealthy();
      kept.assertResults(third);
    }
  }

  /** Subscribes keep the groups splitting, and a drain keeps them moving. */
  private static void backUpUnderLoad(Cluster cluster, Ledger ledger, Phrases phrases, Path backup)
      throws Exception {
    var going = new AtomicBoolean(true);
    try (var thread = Executors.newSingleThreadExecutor()) {
      var load =
          thread.submit(
              () -> {
                while (going.get()) {
                  ledger.write(cluster, phrases.subscribes(6));
                  ledger.write(cluster, phrases.posts(20));
                  ledger.write(cluster, Phrases.unsubscribes(ledger.live().subList(0, 2)));
                }
                return null;
              });
      try {
        cluster.drain(cluster.node("matcher-1"));
        String description = "--cluster=" + cluster.dir.resolve("description.json");
        assertThat(run(nearwatch(List.of("backup", backup.toString(), description))))
            .contains("backed up");
      } finally {
        going.set(false);
      }
      load.get();
    }
  }

  /** The nodes that are {@code forgotten} start on empty folders. */
  private static Cluster restore(Path backup, String name, List<String> forgotten)
      throws Exception {
    Path dir = Programs.freshFolder(name);
    List<String> command = List.of("restore", backup.toString(), "--dir=" + dir);
    assertThat(run(nearwatch(command))).contains("restored log-1, log-2, log-3, matcher-");
    assertThat(refusal(command)).contains("is not empty");
    for (String node : forgotten) {
      run("rm", "-rf", dir.resolve(node));
    }
    return new Cluster(dir, OTHER_PORT, Cluster.RESTLESS + Cluster.NO_STORE, 256, null);
  }

  private static void assertRestored(
      Cluster cluster, Ledger ledger, long highestSeen, List<Ledger.Entry> lost) throws Exception {
    JsonNode status = cluster.awaitHealthy();
    assertThat(status.path("position").asLong()).isGreaterThan(highestSeen);
    assertThat(status.findValues("feed_forks_total")).hasSize(3).allMatch(n -> n.asInt() == 0);
    ledger.assertResults(cluster);
    ledger.assertRetries(cluster);
    Resumes.assertNothingIsSent(cluster, ledger, status.path("position").asLong());
    Resumes.assertAllIsSent(cluster, ledger, highestSeen);
    for (Ledger.Entry subscribe : lost) {
      var answer = cluster.answer("GET", "/v1/subscriptions/" + subscribe.id(), "");
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(410);
    }
    var phrases = new Phrases(cluster.dir.getFileName().toString());
    assertThat(ledger.write(cluster, phrases.subscribes(100)))
        .allMatch(entry -> entry.position() > highestSeen);
    ledger.write(cluster, phrases.postsFor(ledger.live().subList(0, 300)));
    ledger.write(cluster, phrases.posts(300));
    ledger.assertResults(cluster);
    Resumes.assertAllIsSent(cluster, ledger, highestSeen);
  }

  private static void assertDamageIsFound(Path backup) throws Exception {
    Path copy = Programs.freshFolder("damaged-backup");
    run("cp", "-r", backup + "/.", copy);
    Path victim;
    try (Stream<Path> files = Files.list(copy.resolve("files"))) {
      victim = files.filter(file -> file.toString().contains("/ticks-")).findAny().orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(victim);
    bytes[bytes.length / 2] ^= 1;
    Files.write(victim, bytes);
    Path dir = Programs.freshFolder("not-restored");
    List<String> command = List.of("restore", copy.toString(), "--dir=" + dir);
    assertThat(refusal(command)).contains(victim + " is damaged");
    assertThat(dir.resolve("log-1/files")).doesNotExist();
    Files.delete(copy.resolve("backup.json"));
    assertThat(refusal(command)).contains("no finished backup");
  }

  static long end(Path backup) throws IOException {
    return ApiJson.parse(Files.readString(backup.resolve("backup.json"))).path("position").asLong();
  }

  static String refusal(List<String> command) throws Exception {
    Process process = nearwatch(command).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(1);
    return output;
  }
}
