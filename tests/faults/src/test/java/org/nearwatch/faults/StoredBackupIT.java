package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup of each release, made by {@link StoreBackup}, which every build must restore. */
class StoredBackupIT {
  private static final Pattern STORED_PORT = Pattern.compile("\\b140\\d\\d\\b");

  /** Release 0.1.0 made no backups. */
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
  void itIsRestoredWholeAndGoesOn(String release) throws Exception {
    Path dir = Programs.freshFolder("stored-backup-" + release);
    run("tar", "-xzf", "src/test/fixtures/backup-" + release + ".tar.gz", "-C", dir);
    Ledger ledger = Ledger.read(dir.resolve(StoredClusterIT.LEDGER));
    List<String> restore =
        List.of("restore", dir.resolve(StoredClusterIT.BACKUP).toString(), "--dir=" + dir);
    run(Programs.nearwatch(restore));
    // As if that had been cut short before its last folder.
    Files.move(dir.resolve("matcher-2/files"), dir.resolve("matcher-2/restoring"));
    Files.delete(dir.resolve("matcher-2/owner-matcher-2"));
    run(Programs.nearwatch(restore));
    assertThat(dir.resolve("matcher-1/files").toFile().list()).contains("cluster", "feed-mark");
    // A backup may be restored at any addresses, so this need not wait for the ports of the stored
    // clusters.
    Path description = dir.resolve(StoredClusterIT.DESCRIPTION);
    Files.writeString(
        description,
        STORED_PORT
            .matcher(Files.readString(description))
            .replaceAll(
                port ->
                    String.valueOf(
                        Integer.parseInt(port.group()) - StoredClusterIT.PORT + Cluster.PORT)));
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 1000, Cluster.PORT)) {
      cluster.awaitHealthy();
      ledger.assertResults(cluster);
      ledger.assertRetries(cluster);
      StoredClusterIT.goOn(cluster, ledger, new Phrases("new"));
    }
  }
}
