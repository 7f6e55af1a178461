package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Backups of a cluster whose posts come and go, with results and posts held to brute force. */
class BackupWithStoreIT {
  /** No checkpoint comes by itself, so a backup must ask for one. */
  private static final String DROWSY =
      "--routers 1 --gateways 1 --stores 2 --set checkpoint_millis=3600000" + Cluster.FORGETFUL;

  @Test
  void aBackupOutlivesAStoreNodeAndIsRestoredOntoOtherNodesAndBackedUpAgain() throws Exception {
    Path backup = Programs.freshFolder("store-backup");
    var ledger = new Ledger();
    var phrases = new Phrases("first");
    String layout =
        "--matchers 3 --routers 1 --gateways 1 --stores 3 --set group_subscriptions=150 --set"
            + " checkpoint_millis=500";
    List<Ledger.Entry> lost;
    try (var cluster = Cluster.start("store-backed-up", layout + Cluster.FORGETFUL)) {
      ledger.write(cluster, phrases.subscribes(300));
      while (cluster.answer("GET", "/v1/feed?after=0", "").statusCode() != 410) {
        ledger.write(cluster, phrases.trades(200));
      }
      backUpUnderLoad(cluster, ledger, phrases, backup);
      ledger.write(cluster, phrases.trades(200));
      lost = ledger.write(cluster, phrases.subscribes(5));
    }

    assertThat(
            BackupIT.refusal(
                List.of(
                    "restore", backup.toString(), "--stores=0", "--dir=" + backup.resolve("none"))))
        .contains("needs store nodes");
    Ledger kept = ledger.through(BackupIT.end(backup));
    Path second = Programs.freshFolder("store-backup-again");
    try (var cluster =
        restore(backup, "store-restored", DROWSY, "--matchers=1", "--stores=2", "--logs=5")) {
      assertThat(cluster.withRole("log")).hasSize(5);
      assertThat(cluster.dir.resolve("description.json")).content().contains("group_subscriptions");
      assertGoesOn(cluster, kept, new Phrases("second"));
      for (Ledger.Entry subscribe : lost) {
        assertThat(cluster.answer("GET", "/v1/subscriptions/" + subscribe.id(), "").statusCode())
            .isEqualTo(410);
      }
      run(backUp(cluster, second));
    }

    Path dir = Programs.freshFolder("store-restored-again");
    Path file =
        Files.writeString(
            dir.resolve("file.json"),
            Cluster.withStores(Cluster.description(Cluster.PORT, ""))
                .replaceAll("(\\w+-\\d)\"", "new-$1\""));
    run(
        nearwatch(
            List.of(
                "restore",
                second.toString(),
                "--dir=" + dir,
                "--cluster=" + file,
                "--host=127.0.0.1")));
    run(
        "rm",
        "-r",
        dir.resolve("new-store-1"),
        dir.resolve("new-matcher-1"),
        dir.resolve("new-matcher-2"));
    try (var cluster = Cluster.described(dir, file, Cluster.PORT)) {
      assertGoesOn(cluster, kept, new Phrases("third"));
    }
  }

  /** A store node dies once the first of the shards' files has come. */
  private static void backUpUnderLoad(Cluster cluster, Ledger ledger, Phrases phrases, Path backup)
      throws Exception {
    var going = new AtomicBoolean(true);
    try (var thread = Executors.newSingleThreadExecutor()) {
      var load =
          thread.submit(
              () -> {
                while (going.get()) {
                  ledger.write(cluster, phrases.subscribes(2));
                  ledger.write(cluster, phrases.trades(20));
                  ledger.write(cluster, Phrases.unsubscribes(ledger.live().subList(0, 1)));
                }
                return null;
              });
      try {
        cluster.awaitStatus(
            "merges",
            status ->
                status.findValues("segment_merges_total").stream().anyMatch(n -> n.asInt() > 0));
        Path output = cluster.dir.resolve("backup.log");
        Process process = backUp(cluster, backup).redirectOutput(output.toFile()).start();
        await("a shard's file", () -> !process.isAlive() || !files(backup, "shard-").isEmpty());
        cluster.node("store-2").kill();
        assertThat(process.waitFor()).as("see %s", output).isZero();
        assertThat(output).content().contains("backed up 4 shards");
        assertThat(files(backup, "checkpoint-")).as("matchers' files").isEmpty();
      } finally {
        going.set(false);
      }
      load.get();
    }
  }

  private static List<Path> files(Path backup, String prefix) throws IOException {
    try (Stream<Path> all = Files.list(backup.resolve("files"))) {
      return all.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  static ProcessBuilder backUp(Cluster cluster, Path backup) {
    return nearwatch(
        List.of(
            "backup",
            backup.toString(),
            "--timeout=120",
            "--cluster=" + cluster.dir.resolve("description.json")));
  }

  static Cluster restore(Path backup, String name, String layout, String... counts)
      throws Exception {
    Path dir = Programs.freshFolder(name);
    run(
        nearwatch(
            Stream.concat(
                    Stream.of("restore", backup.toString(), "--dir=" + dir), Stream.of(counts))
                .toList()));
    return new Cluster(dir, Cluster.PORT, layout, 256, null);
  }

  static void assertGoesOn(Cluster cluster, Ledger ledger, Phrases phrases) throws Exception {
    cluster.awaitHealthy();
    ledger.assertStore(cluster);
    ledger.assertRetries(cluster);
    ledger.write(cluster, phrases.subscribesToExisting(50));
    ledger.write(cluster, phrases.trades(500));
    ledger.assertStore(cluster);
  }
}
