package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.alerts.client.AlertSink;
import org.nearwatch.alerts.client.AlertStream;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.record.AskedSearch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.SearchBody;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.storage.Stored;
import org.nearwatch.testkit.SimWorld;

/**
 * Holds the three fast forms of matching to {@link AskedSearch}, on searches and posts as users
 * type them. Matchers judge the posts that follow a search, the store those that came before one
 * with {@code existing}, and the alerts have an index of their own.
 */
class MatchingRuleTest {
  private static final int SEARCHES = 150;
  private static final int POSTS = 120;
  private static final int EDITS = 40;

  private record Saved(SubscriptionKey key, AskedSearch asked) {}

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(
          world,
          new Dice(world.random().split()),
          _ -> Settings.DEFAULTS.with(Setting.STORE_SHARDS, 2).with(Setting.AWAKE_SECONDS, 0),
          Offering.STORE);
  private final NodeSpec node = cluster.all(Role.GATEWAY).getFirst();
  private final GatewayNode gateway = cluster.gateway(node);
  private final WriteParser parser =
      new WriteParser(world.random().split(), gateway::seal, gateway::keeping);
  private final Map<String, Stored> live = new LinkedHashMap<>();
  private final Set<String> owedAlerts = new TreeSet<>();
  private final Set<String> alerts = new TreeSet<>();
  private long alertedThrough;
  private long end;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void resultsAndAlertsFollowThePlainRule(long seed) {
    var typist = new Typist(new Dice(new SplittableRandom(seed)));
    await(
        "health", () -> gateway.view().plan().version() > 0 && gateway.view().problems().isEmpty());
    List<String> searches = IntStream.range(0, SEARCHES).mapToObj(_ -> typist.search()).toList();
    List<Saved> early = subscribe(searches, "'alert':{}");
    cluster.alerts(node, end, Part.WHOLE, new Reader());

    for (int i = 0; i < POSTS + EDITS; i++) {
      put("p" + i % POSTS, typist.post(), early);
    }
    List<Saved> late = subscribe(searches, "'existing':true");

    Map<String, Integer> verdicts = new HashMap<>();
    early.forEach(each -> assertResult(each, verdicts));
    late.forEach(each -> assertResult(each, verdicts));
    await("the alerts", () -> alertedThrough >= end);
    assertThat(alerts).isEqualTo(owedAlerts);
    assertThat(verdicts.keySet())
        .as("the fields that alone kept a post out")
        .contains("", "keywords", "all", "none", "where.tags", "where.price", "area", "within_m");
    assertThat(verdicts.get("")).as("matches").isGreaterThan(SEARCHES);
  }

  private List<Saved> subscribe(List<String> searches, String more) {
    List<Saved> saved = new ArrayList<>();
    for (String fields : searches) {
      byte[] json = json("{'k':%d,%s,%s}".formatted(Records.MAX_K, more, fields));
      Write write = parser.parse(Op.SUBSCRIBE, json, 0, json.length).write();
      SubscriptionKey key = store(write).key();
      saved.add(new Saved(key, SearchBody.asked(key.position(), write.record())));
    }
    return saved;
  }

  private void put(String id, String fields, List<Saved> alerting) {
    byte[] json = json("{'key':'%d',%s}".formatted(end, fields));
    store(parser.parsePut(id, json, json.length).write());
    List<Stored> found = new ArrayList<>();
    gateway.livePost(WriteParser.storedId(id), end, found::add, MatchingRuleTest::fail);
    await("the post", () -> !found.isEmpty());
    Stored post = found.getFirst();
    Stored old = live.put(id, post);
    for (Saved search : alerting) {
      if (failed(search, post).isEmpty() && (old == null || !failed(search, old).isEmpty())) {
        Alert.Reason reason = old == null ? Alert.Reason.NEW : Alert.Reason.ENTERED;
        owedAlerts.add(describe(search.key, post.position(), reason));
      }
    }
  }

  private void assertResult(Saved search, Map<String, Integer> verdicts) {
    live.values().forEach(post -> verdicts.merge(failed(search, post), 1, Integer::sum));
    List<ReadOutcome> read = new ArrayList<>();
    gateway.read(search.key, end, read::add);
    await("a result", () -> !read.isEmpty());
    assertThat(((ReadOutcome.Found) read.getFirst()).matches())
        .as("the result of %s", search.asked)
        .map(SharedPost::position)
        .isEqualTo(
            live.values().stream()
                .filter(post -> failed(search, post).isEmpty())
                .sorted(
                    Comparator.comparingDouble((Stored post) -> search.asked.rank(post.record()))
                        .thenComparingLong(Stored::position))
                .limit(Records.MAX_K)
                .map(Stored::position)
                .toList());
  }

  private static String failed(Saved search, Stored post) {
    return String.join(" ", search.asked.failedBy(post.position(), post.record()));
  }

  private Outcome store(Write write) {
    List<Outcome> outcomes = new ArrayList<>();
    assertThat(gateway.write(List.of(write), outcomes::addAll)).isNull();
    await("an answer", () -> !outcomes.isEmpty());
    assertThat(outcomes).allMatch(Outcome::isInFeed);
    end = outcomes.getFirst().position();
    return outcomes.getFirst();
  }

  private void await(String what, BooleanSupplier condition) {
    world.await(what, 60_000, condition);
  }

  private static String describe(SubscriptionKey search, long post, Alert.Reason reason) {
    return search.position() + " got " + post + " as " + reason;
  }

  private static byte[] json(String quoted) {
    return quoted.replace('\'', '"').getBytes(UTF_8);
  }

  private static void fail(Object why) {
    throw new AssertionError(why);
  }

  private final class Reader implements AlertSink {
    @Override
    public void started(AlertStream stream) {}

    @Override
    public void alerts(List<AlertFrame.Event> events, Runnable taken) {
      for (AlertFrame.Event event : events) {
        for (Alert alert : event.alerts()) {
          alerts.add(describe(alert.key(), event.position(), alert.reason()));
        }
      }
      gateway.loop().execute(taken);
    }

    @Override
    public void progress(long position, Runnable taken) {
      alertedThrough = position;
      gateway.loop().execute(taken);
    }

    @Override
    public void refused(String reason) {
      fail(reason);
    }

    @Override
    public void busy(String reason) {
      fail(reason);
    }

    @Override
    public void gone(long oldest) {
      fail("the feed begins at " + oldest);
    }
  }
}
