package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release's cluster with a store, made by {@link StoreListings}. */
class StoredListingsIT {
  @ParameterizedTest
  @ValueSource(strings = {"0.4.0", "0.5.0", "0.6.0"})
  void itsFoldersOpenWholeAndGoOn(String release) throws Exception {
    Path dir = unpack("stored-listings-", release);
    Ledger ledger = Ledger.read(dir.resolve(StoredClusterIT.LEDGER));
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 1000)) {
      assertWholeAndGoOn(cluster, ledger, new Phrases("new"));
      cluster.insist("POST", "/v1/cluster/finalize", "");
      StoredClusterIT.awaitCheckpoints(cluster, ledger);
    }
    try (var cluster = StoredClusterIT.open(dir, StoredClusterIT.RETENTION, 1000)) {
      assertWholeAndGoOn(cluster, ledger, new Phrases("newer"));
    }
  }

  static Path unpack(String folder, String release) throws Exception {
    Path dir = Programs.freshFolder(folder + release);
    run("tar", "-xzf", "src/test/fixtures/listings-" + release + ".tar.gz", "-C", dir);
    return dir;
  }

  /**
   * Each store node must have read its own disk, since a repair would hide a file that it could
   * not.
   */
  static void assertWholeAndGoOn(Cluster cluster, Ledger ledger, Phrases phrases) throws Exception {
    cluster.awaitHealthy();
    ledger.assertStore(cluster);
    ledger.assertRetries(cluster);
    ledger.write(cluster, phrases.subscribesToExisting(50));
    ledger.write(
        cluster,
        ledger.livePosts().stream()
            .filter(post -> post.position() % 4 == 0)
            .map(post -> phrases.trade(post.id()))
            .toList());
    ledger.assertStore(cluster);
    JsonNode status = cluster.awaitHealthy();
    for (NodeProcess store : cluster.withRole("store")) {
      for (String repair : List.of("copies_fetched_total", "shard_damages_total")) {
        assertThat(Cluster.entry(status, store).findValues(repair))
            .as(repair)
            .isNotEmpty()
            .allMatch(count -> count.asInt() == 0);
      }
    }
  }
}
