package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The clusters, single servers and backups that {@link StoreSearches} made. This build must answer
 * and alert as their release did, and go by today's rules once it is finalized.
 */
class StoredSearchesIT {
  static final String ALERTS = "alerts.txt";

  /** Apart from those of {@link StoredClusterIT}, so that neither waits for the other. */
  static final int PORT = 14_100;

  @ParameterizedTest
  @CsvSource({"cluster, 0.6.0", "single, 0.6.0"})
  void itsFoldersAnswerAndAlertAsBeforeUntilFinalized(String kind, String release)
      throws Exception {
    Path dir = unpack(kind, release);
    try (var cluster = open(kind, dir, 1000)) {
      assertAsBefore(cluster, dir);
      assertThat(alerts(cluster, 0)).isEqualTo(Files.readAllLines(dir.resolve(ALERTS)));
      assertFinalizeBringsTodaysRules(cluster, dir);
    }
  }

  /** Each comes back as the other kind. */
  @ParameterizedTest
  @CsvSource({"cluster, 0.6.0", "single, 0.6.0"})
  void soDoesItsBackup(String kind, String release) throws Exception {
    Path stored = unpack(kind, release);
    Path backup = stored.resolve(StoredClusterIT.BACKUP);
    try (var cluster =
        kind.equals("single")
            ? BackupWithStoreIT.restore(
                backup, "restored-searches", Cluster.SMALLEST, "--matchers=1")
            : restoreAsSingle(backup)) {
      assertAsBefore(cluster, stored);
      assertFinalizeBringsTodaysRules(cluster, stored);
    }
  }

  private static Cluster restoreAsSingle(Path backup) throws Exception {
    Path dir = Programs.freshFolder("restored-searches");
    run(nearwatch(List.of("restore", backup.toString(), "--single", "--dir=" + dir)));
    return Cluster.single(dir, "");
  }

  private static Path unpack(String kind, String release) throws Exception {
    Path dir = Programs.freshFolder("stored-searches-" + kind);
    run("tar", "-xzf", "src/test/fixtures/searches-" + kind + "-" + release + ".tar.gz", "-C", dir);
    return dir;
  }

  static Cluster open(String kind, Path dir, int checkpointMillis) throws Exception {
    return kind.equals("single")
        ? Cluster.single(dir, "--set awake_seconds=2 --set checkpoint_millis=" + checkpointMillis)
        : StoredClusterIT.open(dir, StoredClusterIT.RETENTION, checkpointMillis, PORT);
  }

  private static void assertAsBefore(Cluster cluster, Path stored) throws Exception {
    cluster.awaitHealthy();
    StoredFeaturesIT.assertAnswers(
        cluster, StoredFeaturesIT.read(stored, StoredFeaturesIT.ANSWERS), UnaryOperator.identity());
  }

  private static void assertFinalizeBringsTodaysRules(Cluster cluster, Path stored)
      throws Exception {
    long before = end(cluster);
    assertThat(found(cluster, stored, "old-jug")).containsExactly("jug", "sofa");
    assertThat(found(cluster, stored, "old-lift")).containsExactly("list");
    assertThat(found(cluster, stored, "old-dune")).containsExactly("elision", "sand");

    cluster.insist("POST", "/v1/cluster/finalize", "");
    StoreFoundingIT.awaitRespelled(cluster);

    assertThat(found(cluster, stored, "old-jug")).containsExactly("jug");
    assertThat(found(cluster, stored, "old-lift")).containsExactly("list", "value");
    assertThat(found(cluster, stored, "old-dune")).containsExactly("sand");
    assertThat(found(cluster, stored, "moved")).containsExactly("table");
    String post = "{'id':'next','lat':0,'lon':0,'text':'Es kann','attributes':{'tags':'lift'}}";
    cluster.insist("POST", "/v1/posts", StoreFeatures.json(post));
    assertThat(alerts(cluster, before))
        .hasSize(2)
        .allMatch(alert -> alert.startsWith("next ") && alert.contains("old-lift-alert"));
  }

  /** The kinds of post in the results of an owner's searches. */
  private static Set<String> found(Cluster cluster, Path stored, String owner) throws Exception {
    Set<String> kinds = new TreeSet<>();
    for (JsonNode old : StoredFeaturesIT.read(stored, StoredFeaturesIT.ANSWERS).toList()) {
      if (old.at("/body/owner").asText().equals(owner)) {
        for (JsonNode match :
            cluster.insist("GET", StoredFeaturesIT.path(old), "").path("matches")) {
          kinds.add(match.path("id").asText().replaceFirst("^early-|^late-", ""));
        }
      }
    }
    return kinds;
  }

  /** The position of a new post that matches nothing. */
  static long end(Cluster cluster) throws Exception {
    String post = "{\"lat\":0,\"lon\":0,\"text\":\"end\"}";
    return cluster.insist("POST", "/v1/posts", post).required("position").asLong();
  }

  /** Each alert after a position, sorted, with its post's id and position. */
  static List<String> alerts(Cluster cluster, long after) throws Exception {
    List<String> alerts = new ArrayList<>();
    for (JsonNode event : AlertsIT.events(cluster, after, end(cluster))) {
      String post = event.at("/post/id").asText() + " " + event.at("/post/position") + " ";
      event.path("alerts").forEach(alert -> alerts.add(post + alert));
    }
    return alerts.stream().sorted().toList();
  }
}
