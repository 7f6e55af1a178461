package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator gives one machine another backup than the rest. */
class MixedRestoreIT {
  @Test
  void aStoreNodeThatWasRestoredFromALaterBackupThanTheLogStops() throws Exception {
    Path earlier = Programs.freshFolder("earlier-backup");
    Path later = Programs.freshFolder("later-backup");
    var ledger = new Ledger();
    var phrases = new Phrases("first");
    String layout = Cluster.SMALLEST + " --stores 2 --set checkpoint_millis=500";
    try (var cluster = Cluster.start("twice-backed-up", layout + Cluster.FORGETFUL)) {
      ledger.write(cluster, phrases.subscribes(20));
      ledger.write(cluster, phrases.trades(100));
      assertThat(run(BackupWithStoreIT.backUp(cluster, earlier))).startsWith("backed up");
      String feed = "/v1/feed?after=" + (BackupIT.end(earlier) + 100);
      do {
        ledger.write(cluster, phrases.trades(200));
      } while (cluster.answer("GET", feed, "").statusCode() != 410);
      run(BackupWithStoreIT.backUp(cluster, later));
    }

    Path dir = Programs.freshFolder("mixed-restore");
    Path other = dir.resolve("other");
    assertThat(run(nearwatch(List.of("restore", earlier.toString(), "--dir=" + dir))))
        .startsWith("restored");
    run(nearwatch(List.of("restore", later.toString(), "--dir=" + other)));
    run("rm", "-r", dir.resolve("store-2"));
    run("mv", other.resolve("store-2"), dir);
    Path file =
        Files.writeString(
            dir.resolve("file.json"), Cluster.withStores(Cluster.description(Cluster.PORT, "")));
    try (var cluster = Cluster.described(dir, file, Cluster.PORT)) {
      NodeProcess store = cluster.node("store-2");
      cluster.awaitStatus("an outcome", now -> !store.isAlive() || now.path("healthy").asBoolean());
      assertThat(store.log).content().contains("restored from a later backup");
      store.wipe();
      store.start();
      cluster.awaitHealthy();
      ledger.through(BackupIT.end(earlier)).assertStore(cluster);
    }
  }
}
