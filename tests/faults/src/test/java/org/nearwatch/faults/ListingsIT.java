package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.client.Change;
import org.nearwatch.client.ChangeQuery;
import org.nearwatch.client.Match;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Post;
import org.nearwatch.client.Receipt;
import org.nearwatch.client.Result;
import org.nearwatch.client.Subscription;
import org.nearwatch.client.Watch;

/** A listing's life on a cluster with a store, through the Java client and the command line. */
class ListingsIT {
  private static final String AWKWARD_ID = "ad 1/ü+?%";

  @Test
  void listingsAreRepricedSoldAndExpiredAndTheNextNearestMovesUp() throws Exception {
    try (var cluster = Cluster.start("listings", Cluster.SMALLEST + " --stores 2");
        Nearwatch client = Nearwatch.at(cluster.urls.getFirst().toString()).connect()) {
      client.put(bike(AWKWARD_ID, 0, 80));
      for (int i = 1; i <= 30; i++) {
        client.put(bike("ad" + i, i, 80));
      }
      var cheap = Map.of("price", new Subscription.Range(null, 100));
      var search =
          Subscription.of(52, 13, 2, "bike")
              .where(cheap)
              .withNone("kids")
              .within(9000)
              .withExisting();
      String id = client.subscribe(search).join().id();
      var latest = new AtomicReference<>(new Result(id, 0, List.of()));

      try (Watch _ = client.watch(List.of(id), latest::set)) {
        assertThat(ids(client.read(id))).containsExactly(AWKWARD_ID, "ad1");
        Match live = client.livePost(AWKWARD_ID).orElseThrow();
        assertThat(live.attributes().path("price").asInt()).isEqualTo(80);
        assertThat(client.put(bike(AWKWARD_ID, 0, 80)).join())
            .isEqualTo(new Receipt(AWKWARD_ID, live.position(), true));
        assertThat(client.put(bike(AWKWARD_ID, 0, 120)).join().replaced())
            .isEqualTo(live.position());

        // More than the subscription has spares for.
        for (int i = 1; i < 20; i++) {
          client.withdraw("ad" + i);
        }
        assertThat(client.withdraw("ad20").join().removed()).isTrue();
        assertThat(client.livePost("ad20")).isEmpty();
        var claim = client.claim("reader");
        assertThat(claim.livePost("ad20")).isEmpty();
        assertThat(claim.livePost(AWKWARD_ID)).isPresent().isEqualTo(client.livePost(AWKWARD_ID));
        assertThat(ids(client.read(id))).containsExactly("ad21", "ad22");

        client.put(bike("ad21", 21, 80).expiringAt(Instant.now())).join();
        await("the expiry", () -> ids(latest.get()).equals(List.of("ad22", "ad23")));
        assertThat(latest.get().matches().getFirst().attributesJson()).isEqualTo("{\"price\":80}");
      }

      String other =
          command(
                  cluster,
                  "subscribe --lat 52 --lon 13 -k 1 --keywords bike --all red --existing --where"
                      + " {\"price\":5}")
              .lines()
              .findFirst()
              .orElseThrow();
      command(
          cluster,
          "post --replace --id ad30 --lat 52 --lon 13 --keywords red,bike --lifetime 3600"
              + " --attributes {\"price\":5}");
      assertThat(client.read(other).matches())
          .singleElement()
          .extracting(Match::expiresAt)
          .isNotNull();
      assertThat(command(cluster, "withdraw ad30 ad1"))
          .contains("ad30 was withdrawn", "ad1 was not live");
      assertThat(client.read(other).matches()).isEmpty();
    }
  }

  @Test
  void tonightsExportChangesOnlyWhatHasChangedAndAnAccountIsDeleted(@TempDir Path folder)
      throws Exception {
    String header = "id,lat,lon,title,price\n";
    Path monday =
        Files.writeString(
            folder.resolve("monday.csv"),
            header
                + "a,52.001,13,Bike,80\n"
                + "b,52.002,13,Bike,90\n"
                + "c,52.003,13,Bike,70\n"
                + "d,52.004,13,Bike,60\n");
    Path tuesday =
        Files.writeString(
            folder.resolve("tuesday.csv"),
            header
                + "a,52.001,13,Bike,80\n"
                + "b,52.002,13,Bike,190\n"
                + "d,52.004,13,Bike,60\n"
                + "e,52.005,13,Bike,5\n");
    Path searches =
        Files.writeString(
            folder.resolve("searches.csv"),
            "lat,lon,keywords,k,owner\n" + "52,13,sofa,1,ada & co\n".repeat(1500));
    Instant began = Instant.now().minusSeconds(2);
    String ledger = " --ledger " + Files.createDirectory(folder.resolve("ledger"));
    String load = "post --replace --column attributes=price ";
    try (var cluster = Cluster.start("exports", Cluster.SMALLEST + " --stores 2");
        Nearwatch client = Nearwatch.at(cluster.urls.getFirst().toString()).connect()) {
      var cheap = Map.of("price", new Subscription.Range(null, 100));
      String id =
          client
              .subscribe(Subscription.of(52, 13, 5, "bike").where(cheap).ownedBy("bo"))
              .join()
              .id();

      assertThat(command(cluster, load + monday + ledger))
          .contains("4 new, 0 changed, 0 unchanged, 0 withdrawn");
      long unchanged = client.livePost("a").orElseThrow().position();
      String tonight = load + tuesday + ledger + " --rows 4";
      assertThat(command(cluster, tonight)).contains("1 new, 1 changed, 2 unchanged, 1 withdrawn");
      assertThat(command(cluster, tonight)).contains("0 new, 0 changed, 4 unchanged, 0 withdrawn");
      assertStalledLoadIsFenced(cluster, monday, tonight);
      assertLoadThatClaimsLastYields(cluster, monday, tonight);
      Files.writeString(tuesday, Files.readString(tuesday).replace("0\n", "0.0\n"));
      assertThat(command(cluster, tonight)).contains("0 changed, 4 unchanged");
      assertThat(client.time()).isBetween(began, Instant.now().plusSeconds(2));
      assertThat(ids(client.read(id))).containsExactly("a", "d", "e");
      assertThat(client.livePost("a").orElseThrow().position()).isEqualTo(unchanged);
      var change = new CompletableFuture<Change>();
      try (var _ = client.changes(ChangeQuery.after(0), change::complete)) {
        await("a change", change::isDone);
        assertThat(change.join().owner()).isEqualTo("bo");
      }

      command(cluster, "subscribe " + searches + " --runs " + folder);
      assertThat(client.subscriptions("ada & co", null).cursor()).isNotNull();
      assertThat(command(cluster, "subscriptions").lines()).hasSize(1501).doesNotHaveDuplicates();
      assertThat(command(cluster, "unsubscribe --owner", "ada & co")).contains("this owner: 1500");
      assertThat(client.subscriptions(null, null).subscriptions())
          .containsOnlyKeys(id)
          .extractingByKey(id)
          .extracting(Subscription::where)
          .isEqualTo(Map.of("price", Map.of("max", 100)));
    }
  }

  @Test
  void aPostWhoseIdIsALinkIsReadWithThePositionOfItsRenewal() throws Exception {
    String id = "https://x.example/7?a=b&c=d+e";
    String options = Cluster.SMALLEST + " --stores 1 --set post_lifetime_seconds=3600";
    try (var cluster = Cluster.start("renewals", options);
        Nearwatch client = Nearwatch.at(cluster.urls.getFirst().toString()).connect()) {
      Receipt first = client.put(bike(id, 0, 80)).join();
      assertThat(client.livePost(id).orElseThrow().renewedPosition()).isNull();
      long other = client.put(bike("other", 1, 80)).join().position();

      await(
          "a renewal",
          () ->
              client
                  .put(bike(id, 0, 80))
                  .join()
                  .lifetimeExpiresAt()
                  .isAfter(first.lifetimeExpiresAt()));

      Match renewed = client.claim("load").livePost(id).orElseThrow();
      assertThat(renewed.position()).isEqualTo(first.position());
      long later = client.put(bike("later", 2, 80)).join().position();
      assertThat(renewed.renewedPosition()).isStrictlyBetween(other, later);
      assertThat(client.livePost(id + "//gone")).isEmpty();
    }
  }

  /** A load of the older export waits for the end of its input, while the newer one runs. */
  private static void assertStalledLoadIsFenced(Cluster cluster, Path older, String newer)
      throws Exception {
    Process stalled =
        Programs.nearwatch(List.of("post", "-", "--replace", "--url=" + cluster.urls.getFirst()))
            .start();
    try {
      try (var input = stalled.outputWriter()) {
        // This is more than a pipe holds, so the load has begun once it is written.
        input.write(Files.readString(older) + "\n".repeat(2 << 20));
        input.flush();
        command(cluster, newer);
      }
      assertThat(stalled.inputReader().readAllAsString())
          .contains("a later load has begun")
          .doesNotContain("safe to load again");
      assertThat(stalled.waitFor()).isOne();
    } finally {
      stalled.destroy();
    }
  }

  /** A load of the older export has begun, but gets no input until the newer one has ended. */
  private static void assertLoadThatClaimsLastYields(Cluster cluster, Path older, String newer)
      throws Exception {
    Path pipe = older.resolveSibling("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process stalled =
        Programs.nearwatch(
                List.of("post", pipe.toString(), "--replace", "--url=" + cluster.urls.getFirst()))
            .start();
    try {
      // It opens only once the load has opened it too.
      try (var input = Files.newBufferedWriter(pipe)) {
        command(cluster, newer);
        input.write(Files.readString(older));
      }
      assertThat(stalled.inputReader().readAllAsString())
          .contains("a later load has begun", "nothing was sent");
      assertThat(stalled.waitFor()).isOne();
    } finally {
      stalled.destroy();
    }
  }

  private static Post bike(String id, int steps, int price) {
    return Post.of(52 + 0.001 * steps, 13, "Red bike")
        .withId(id)
        .withAttributes(Map.of("price", price));
  }

  private static List<String> ids(Result result) {
    return result.matches().stream().map(Match::id).toList();
  }

  /** What a command prints. Spaces part the arguments of its line. */
  private static String command(Cluster cluster, String line, String... more) throws Exception {
    List<String> arguments = new ArrayList<>(List.of(line.split(" ", -1)));
    arguments.addAll(List.of(more));
    arguments.addAll(List.of("--url", cluster.urls.getFirst().toString()));
    return Programs.run(Programs.nearwatch(arguments));
  }
}
