package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Backs up the cluster that {@link StoreCluster} stored, as a fixture for {@link StoredBackupIT}.
 * It runs only when it is named; see {@code docs/internals/fault-tests.md}.
 */
class StoreBackup {
  @Test
  void store() throws Exception {
    Path dir = Programs.freshFolder("backing-up");
    run("tar", "-xzf", System.getProperty("faults.cluster"), "-C", dir);
    Ledger ledger = Ledger.read(dir.resolve(StoredClusterIT.LEDGER));
    var phrases = new Phrases("backed");
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 3_600_000)) {
      cluster.awaitHealthy();
      ledger.write(cluster, phrases.subscribes(40));
      ledger.write(cluster, phrases.posts(200));
      String description = "--cluster=" + dir.resolve(StoredClusterIT.DESCRIPTION);
      String backup = dir.resolve(StoredClusterIT.BACKUP).toString();
      assertThat(run(nearwatch(List.of("backup", backup, description)))).contains("backed up");
    }
    ledger.save(dir.resolve(StoredClusterIT.LEDGER));
    run(
        "tar",
        "-czf",
        System.getProperty("faults.store"),
        "-C",
        dir,
        StoredClusterIT.LEDGER,
        StoredClusterIT.DESCRIPTION,
        StoredClusterIT.BACKUP);
  }
}
