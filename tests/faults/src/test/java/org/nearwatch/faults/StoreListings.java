package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Makes a fixture for {@link StoredListingsIT}: a killed cluster with a store, and its backup. It
 * runs only when it is named; see {@code docs/internals/fault-tests.md}.
 *
 * <p>The start of the feed is trimmed, so the first posts are only in the store's segments, of
 * which some were merged. The last writes are in no shard's checkpoint.
 */
class StoreListings {
  private final Ledger ledger = new Ledger();
  private final Phrases phrases = new Phrases("old");

  @Test
  void store() throws Exception {
    Path dir = Programs.freshFolder("storing-listings");
    Files.writeString(
        dir.resolve(StoredClusterIT.DESCRIPTION),
        Cluster.withStores(
            Cluster.description(StoredClusterIT.PORT, ""), StoredClusterIT.PORT + 6));
    try (var cluster = StoredClusterIT.open(dir, 0, 500)) {
      cluster.awaitHealthy();
      for (int round = 0; round < 10; round++) {
        trade(cluster);
        StoredClusterIT.awaitCheckpoints(cluster, ledger);
      }
      long traded = ledger.position();
      while (cluster.awaitHealthy().findValues("feed_oldest_position").stream()
          .anyMatch(oldest -> oldest.asLong() < traded)) {
        ledger.write(cluster, phrases.posts(5));
        StoredClusterIT.awaitCheckpoints(cluster, ledger);
      }
      assertThat(cluster.awaitHealthy().findValues("segment_merges_total"))
          .anyMatch(merges -> merges.asInt() > 0);
    }
    List<Object> tar = new ArrayList<>(List.of("tar", "-czf", System.getProperty("faults.store")));
    // Nobody reads a matcher's ballast, whose random bytes would be most of the archive.
    tar.addAll(List.of("--exclude=ballast", "-C", dir, StoredClusterIT.LEDGER));
    tar.addAll(List.of(StoredClusterIT.DESCRIPTION, StoredClusterIT.BACKUP));
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 3_600_000)) {
      cluster.awaitHealthy();
      trade(cluster);
      ledger.assertStore(cluster);
      run(BackupWithStoreIT.backUp(cluster, dir.resolve(StoredClusterIT.BACKUP)));
      trade(cluster);
      ledger.assertStore(cluster);
      cluster.nodes.forEach(node -> tar.add(node.name));
    }
    ledger.save(dir.resolve(StoredClusterIT.LEDGER));
    run(tar.toArray());
  }

  private void trade(Cluster cluster) throws Exception {
    ledger.write(cluster, phrases.subscribes(15));
    ledger.write(cluster, phrases.subscribesToExisting(10));
    ledger.write(cluster, phrases.posts(40));
    ledger.write(cluster, phrases.trades(100));
    ledger.write(cluster, Phrases.unsubscribes(ledger.live().subList(3, 6)));
  }
}
