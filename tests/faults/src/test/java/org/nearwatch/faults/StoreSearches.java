package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.nearwatch;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Makes the fixtures for {@link StoredSearchesIT}: a killed cluster and a killed single server,
 * each with its backup and with what its release answered. It runs only when it is named; see
 * {@code docs/internals/fault-tests.md}.
 *
 * <p>They have searches of every kind, also changed, paused, expiring and ended ones: once asleep
 * and before the last checkpoints, and once after those.
 */
class StoreSearches {
  private static final String TRIANGLE =
      "{'type':'Polygon','coordinates':[[[11,51],[13,51],[12,52.02]]]}";

  /** By their owners' names. Those that begin with "old" are judged otherwise since 0.7.0. */
  private static final List<String> SEARCHES =
      List.of(
          "box 'keywords':['Wohnung'],'area':{'bbox':[11,52.01,13,53]},'k':5,'existing':true",
          "polygon 'area':" + TRIANGLE + ",'k':20,'alert':{}",
          "lists 'where':{'tags':{'all':['lift','yard']},'state':{'not':['worn']}},'k':9",
          "choice 'all':[['Tisch','Kanne'],'Glas'],'none':['kaputt'],'k':3,'existing':true",
          "plural 'keywords':['Tische'],'language':'de','k':20,'alert':{}",
          "drop 'within_m':9000,'alert':{'drop':'price'},'data':{'user':9007199254740993}",
          "expiring 'keywords':['Sofa'],'k':2,'alert':{},'expires_at':'" + Ledger.FAR_FUTURE + "'",
          "moved 'keywords':['Fahrrad'],'k':1",
          "paused 'keywords':['Sofa'],'alert':{}",
          "ended 'keywords':['Sofa'],'k':4,'alert':{}",
          "old-jug 'keywords':['Kanne'],'language':'de','k':20",
          "old-jug-alert 'keywords':['Kanne'],'language':'de','alert':{}",
          "old-lift 'where':{'tags':{'all':['lift']}},'k':20",
          "old-lift-alert 'where':{'tags':{'all':['lift']}},'alert':{}",
          "old-dune 'keywords':['dune'],'k':20");

  /** By their ids. */
  private static final List<String> POSTS =
      List.of(
          "jug 'text':'Kanne aus Glas','attributes':{'price':%d}",
          "sofa 'text':'Sofa, kann geliefert werden','attributes':{'price':%d}",
          "table 'text':'Tisch aus Glas','attributes':{'price':%d}",
          "broken 'text':'Zwei Tische, Glas kaputt','attributes':{'price':%d}",
          "list 'text':'Wohnung','attributes':{'price':%d,'tags':['lift','yard'],'state':'new'}",
          "value 'text':'Wohnung','attributes':{'price':%d,'tags':'lift'}",
          "elision 'text':'Près d’une gare','attributes':{'price':%d}",
          "sand 'text':'Vue sur la dune','attributes':{'price':%d}",
          "bare 'attributes':{'price':%d}");

  private final List<String> reads = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"cluster", "single"})
  void store(String kind) throws Exception {
    Path dir = Programs.freshFolder("storing-searches");
    if (kind.equals("cluster")) {
      int port = StoredSearchesIT.PORT;
      Files.writeString(
          dir.resolve(StoredClusterIT.DESCRIPTION),
          Cluster.withStores(Cluster.description(port, "\"awake_seconds\": 2"), port + 6));
    }
    try (var cluster = StoredSearchesIT.open(kind, dir, 500)) {
      cluster.awaitHealthy();
      write(cluster, "early");
      cluster.awaitStatus(
          "sleepers",
          now -> now.findValues("subscriptions_asleep").stream().anyMatch(n -> n.asInt() > 5));
      long end = StoredSearchesIT.end(cluster);
      cluster.awaitStatus(
          "the checkpoints",
          now -> now.findValues("durable_position").stream().allMatch(at -> at.asLong() >= end));
    }
    try (var cluster = StoredSearchesIT.open(kind, dir, 3_600_000)) {
      cluster.awaitHealthy();
      write(cluster, "late");
      run(
          nearwatch(List.of("backup", StoredClusterIT.BACKUP, "--cluster=description.json"))
              .directory(dir.toFile()));
      Files.write(dir.resolve(StoredFeaturesIT.ANSWERS), StoreFeatures.answers(cluster, reads));
      Files.write(dir.resolve(StoredSearchesIT.ALERTS), StoredSearchesIT.alerts(cluster, 0));
      cluster.process().destroyForcibly();
    }
    // Nobody reads a matcher's ballast, whose random bytes would be most of the archive.
    String archive = System.getProperty("faults.store").replace("KIND", kind);
    List<Object> tar = new ArrayList<>(List.of("tar", "-czf", archive));
    List.of("ballast", "sockets", "logs", "*.log", "cluster.json")
        .forEach(name -> tar.add("--exclude=" + name));
    tar.addAll(List.of("-C", dir, "."));
    run(tar.toArray());
  }

  private void write(Cluster cluster, String round) throws Exception {
    List<JsonNode> made =
        send(cluster, SEARCHES.stream().map(each -> search("'subscribe'", round, each)).toList());
    made.forEach(each -> reads.add("/v1/subscriptions/" + each.required("id").asText()));
    String moved = "moved 'keywords':['Tisch'],'k':7,'alert':{},'data':'moved'";
    send(
        cluster,
        List.of(
            search(change(made, "moved"), round, moved).replace("'lat':52", "'lat':53"),
            search(
                change(made, "paused"),
                round,
                "paused 'keywords':['Sofa'],'alert':{},'paused':true"),
            "{'op':'unsubscribe','id':'%s'}".formatted(idOf(made, "ended"))));
    reads.add("/v1/subscriptions?owner=moved");
    for (int price : new int[] {90, 80}) {
      send(cluster, IntStream.range(0, POSTS.size()).mapToObj(i -> post(round, i, price)).toList())
          .forEach(each -> reads.add("/v1/posts/" + each.required("id").asText()));
    }
    cluster.insist("DELETE", "/v1/posts/" + round + "-bare?key=" + round, "");
  }

  private static String change(List<JsonNode> made, String owner) {
    return "'resubscribe','id':'%s'".formatted(idOf(made, owner));
  }

  private static String idOf(List<JsonNode> made, String owner) {
    int index = SEARCHES.stream().map(each -> each.split(" ", 2)[0]).toList().indexOf(owner);
    return made.get(index).required("id").asText();
  }

  private static String search(String op, String round, String named) {
    String[] parts = named.split(" ", 2);
    return "{'op':%s,'key':'%s','lat':52,'lon':12,'owner':'%s',%s}"
        .formatted(op, round + (op + named).hashCode(), parts[0], parts[1]);
  }

  private static String post(String round, int index, int price) {
    String[] parts = POSTS.get(index).formatted(price).split(" ", 2);
    String id = round + "-" + parts[0];
    double lat = 52 + index * 0.004 + (round.equals("late") ? 0.002 : 0);
    return "{'op':'put','id':'%s','key':'%s','lat':%s,'lon':12,%s}"
        .formatted(id, id + price, lat, parts[1]);
  }

  private static List<JsonNode> send(Cluster cluster, List<String> lines) throws Exception {
    return StoredFeaturesIT.send(cluster, lines.stream().map(StoreFeatures::json).toList());
  }
}
