package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup of each cluster of {@link StoredListingsIT}. */
class StoredListingsBackupIT {
  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0"})
  void itsBackupIsRestoredWholeAndGoesOn(String release) throws Exception {
    Path stored = StoredListingsIT.unpack("backed-up-listings-", release);
    Path backup = stored.resolve(StoredClusterIT.BACKUP);
    Ledger ledger =
        Ledger.read(stored.resolve(StoredClusterIT.LEDGER)).through(BackupIT.end(backup));
    Path dir = Programs.freshFolder("restored-listings-" + release);
    Path file =
        Files.writeString(
            dir.resolve("file.json"), Cluster.withStores(Cluster.description(Cluster.PORT, "")));
    run(
        nearwatch(
            List.of(
                "restore",
                backup.toString(),
                "--dir=" + dir,
                "--cluster=" + file,
                "--host=127.0.0.1")));
    try (var cluster = Cluster.described(dir, file, Cluster.PORT)) {
      StoredListingsIT.assertWholeAndGoOn(cluster, ledger, new Phrases("new"));
    }
  }
}
