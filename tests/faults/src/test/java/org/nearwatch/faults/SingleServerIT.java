package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.BackupIT.refusal;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.RandomGateways;

/** {@code up --single}: its folder, its keys, and its backups. */
class SingleServerIT {
  @Test
  void itsBackupBecomesAClusterWhoseBackupBecomesASingleServer() throws Exception {
    Path first = Programs.freshFolder("single-backup");
    Path second = Programs.freshFolder("grown-backup");
    var ledger = new Ledger();
    try (var server = Cluster.single(Programs.freshFolder("single"), "--set tick_millis=10")) {
      ledger.write(server, new Phrases("first").subscribes(200));
      ledger.write(server, new Phrases("first").trades(1000));
      ledger.assertStore(server);
      assertThat(server.process().descendants()).isEmpty();
      assertThat(run(nearwatch(List.of("status", "--url=" + server.urls.getFirst()))))
          .startsWith("healthy")
          .contains("there is one copy");
      run(backUp(server, first));
    }

    try (var cluster = BackupWithStoreIT.restore(first, "grown", "--gateways 1 --routers 1")) {
      JsonNode status = cluster.awaitHealthy();
      assertThat(status.path("warnings")).isEmpty();
      assertThat(cluster.withRole("log")).hasSize(3);
      assertThat(status.findValuesAsText("shards_live")).containsExactly("4", "4");
      assertThat(cluster.dir.resolve("description.json"))
          .content()
          .contains("tick_millis")
          .doesNotContain("retry_window_positions");
      BackupWithStoreIT.assertGoesOn(cluster, ledger, new Phrases("second"));
      run(BackupWithStoreIT.backUp(cluster, second));
      assertThat(refusal(List.of("up", "--single", "--dir=" + cluster.dir)))
          .contains("holds a cluster");
    }

    Path dir = Programs.freshFolder("shrunk");
    run(nearwatch(List.of("restore", second.toString(), "--single", "--dir=" + dir)));
    assertThat(refusal(List.of("up", "--dir=" + dir))).contains("--single");
    try (var server = Cluster.single(dir, "")) {
      BackupWithStoreIT.assertGoesOn(server, ledger, new Phrases("third"));
    }
    assertThat(refusal(List.of("up", "--dir=" + dir))).contains("up --single");
    try (var server = Cluster.single(dir, "")) {
      ledger.assertStore(server);
    }
  }

  private static ProcessBuilder backUp(Cluster server, Path backup) {
    return nearwatch(List.of("backup", backup.toString(), "--cluster=description.json"))
        .directory(server.dir.toFile());
  }

  @Test
  void withKeysItWantsATokenAndABackupNeedsOnlyTheFolder() throws Exception {
    Path dir = Programs.freshFolder("single-keys");
    Path keys = dir.resolve("keys");
    run(nearwatch(List.of("keys", keys.toString())));
    try (var server = new Cluster(dir, Cluster.PORT, "--single", "-Xmx512m", keys);
        var stranger = new RandomGateways(server.urls, "x".repeat(48), keys.resolve("ca.crt"))) {
      var ledger = new Ledger();
      ledger.write(server, new Phrases("keys").subscribes(20));
      ledger.write(server, new Phrases("keys").trades(100));
      ledger.assertStore(server);
      assertThat(server.urls).map(URI::getScheme).containsExactly("https");
      assertThat(stranger.call("GET", "/v1/cluster", "").statusCode()).isEqualTo(401);
      assertThat(run(backUp(server, Programs.freshFolder("single-keys-backup"))))
          .contains("backed up 4 shards");
    }

    // It needs no operator's token, and no room for its description. And it closes its sockets.
    Files.writeString(keys.resolve("operate.tokens"), "");
    Files.createDirectories(dir.resolve("description.json.tmp/in-the-way"));
    run("chmod", "g+rwx", dir.resolve("sockets"));
    Process again = nearwatch(List.of("up", "--single", "--dir=" + dir, "--keys=" + keys)).start();
    try (var lines = again.inputReader().lines()) {
      assertThat(lines.anyMatch(line -> line.startsWith("ready "))).isTrue();
      assertThat(Files.getPosixFilePermissions(dir.resolve("sockets")))
          .allMatch(permission -> permission.name().startsWith("OWNER"));
    } finally {
      again.destroyForcibly().waitFor();
    }
  }

  @Test
  void damageToItsLastWritesAndRetryKeysStopsItUntilTheyAreGivenUp() throws Exception {
    Path dir = Programs.freshFolder("single-damaged");
    Path earlier = Programs.freshFolder("single-earlier").resolve("log-1");
    var ledger = new Ledger();
    try (var server = Cluster.single(dir, "")) {
      ledger.write(server, new Phrases("first").subscribes(50));
      ledger.write(server, new Phrases("first").trades(200));
    }
    run("cp", "-a", dir.resolve("log-1"), earlier);
    String lost;
    try (var server = Cluster.single(dir, "")) {
      lost = new Ledger().write(server, new Phrases("lost").subscribes(1)).getFirst().id();
    }
    // As if no checkpoint had come since, and the entries of the second run could not be read.
    run("sh", "-c", "cp \"$0\"/files/synced-* \"$1\"/files", dir.resolve("log-1"), earlier);
    run("rm", "-r", dir.resolve("log-1"));
    run("mv", earlier, dir);

    Path output = dir.resolve("refused.log");
    var refused = nearwatch(List.of("up", "--single", "--dir=.")).redirectOutput(output.toFile());
    assertThat(refused.directory(dir.toFile()).start().waitFor()).isEqualTo(70);
    assertThat(output).content().contains("--drop-damaged-entries");
    String order = "recover --cluster=description.json --name=log-1 --dir=log-1";
    run(nearwatch(List.of((order + " --drop-damaged-entries").split(" "))).directory(dir.toFile()));
    run(
        "sh",
        "-c",
        "for f in \"$0\"/*keys-*; do printf damage 1<>\"$f\"; done",
        dir.resolve("log-1/files"));
    assertThat(
            run(
                nearwatch(List.of((order + " --drop-damaged-keys").split(" ")))
                    .directory(dir.toFile())))
        .contains("has dropped the retry keys");

    try (var server = Cluster.single(dir, "")) {
      assertThat(server.answer("GET", "/v1/subscriptions/" + lost, "").statusCode()).isEqualTo(410);
      BackupWithStoreIT.assertGoesOn(server, ledger, new Phrases("second"));
    }
  }

  @Test
  void aSecondServerLeavesTheFirstAlone() throws Exception {
    Path dir = Programs.freshFolder("single-twice");
    try (var server = Cluster.single(dir, "")) {
      String description = Files.readString(dir.resolve("description.json"));
      for (int port : IntStream.of(Cluster.PORT, Cluster.PORT + 1).toArray()) {
        var second = nearwatch(List.of("up", "--single", "--dir=.", "--port=" + port));
        assertThat(second.directory(dir.toFile()).start().waitFor()).isEqualTo(1);
      }
      assertThat(dir.resolve("description.json")).hasContent(description);
      server.awaitHealthy();
    }
  }

  @Test
  void whatItCannotDoIsRefusedBeforeAnythingIsWritten() throws Exception {
    Path parent = Programs.freshFolder("single-refused");
    String dir = "--dir=" + parent.resolve("data");
    assertThat(refusal(List.of("up", "--single", dir, "--matchers=2")))
        .contains("one node of each");
    assertThat(refusal(List.of("up", "--single", dir, "--listen=0.0.0.0"))).contains("--keys");
    assertThat(refusal(List.of("up", "--single", dir, "--set=copies=9"))).contains("copies");
    assertThat(refusal(List.of("up", "--single", dir + "x".repeat(100)))).contains("too long");
    assertThat(refusal(List.of("up", dir, "--listen=127.0.0.1"))).contains("only for --single");
    assertThat(parent).isEmptyDirectory();
  }
}
