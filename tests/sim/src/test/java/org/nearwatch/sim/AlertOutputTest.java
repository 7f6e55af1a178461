package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tags;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;
import org.nearwatch.testkit.KnownBug;

/** Searches that match every post are taken only as far as their alerts can be served. */
class AlertOutputTest {
  private static final int LAMPS_A_SECOND = 50;

  /** So many searches for lamps fill the limit. */
  private static final int ROOM = 40;

  private final Bazaar bazaar =
      new Bazaar(settings -> settings.with(Setting.ALERT_OUTPUT_LIMIT, ROOM * LAMPS_A_SECOND));
  private final List<SubscriptionKey> taken = new ArrayList<>();
  private int lamps;

  @Test
  void onlyTheBroadAreRefusedAndOnlyWhileTheLimitIsReached() {
    assertThat(subscribe(bazaar.gateway, "rug")).isNotNull();
    postLamps();
    bazaar.world.runFor(10_000);

    for (int second = 0; second < 40; second++) {
      for (NodeSpec gateway : bazaar.cluster.all(Role.GATEWAY)) {
        for (var key = subscribe(gateway, "lamp"); key != null; key = subscribe(gateway, "lamp")) {
          assertThat(taken.add(key) && taken.size() < 2 * ROOM).isTrue();
        }
        assertThat(subscribe(gateway, "rug")).isNotNull();
      }
      bazaar.world.runFor(1000);
    }
    assertThat(taken).hasSizeBetween(ROOM * 3 / 4, ROOM * 5 / 4);
    for (int i = 0; i < ROOM; i++) {
      SubscriptionKey narrow = subscribe(bazaar.gateway, "brass");
      assertThat(narrow).as("a search for one post in 25").isNotNull();
      taken.add(narrow);
    }
    assertThat(estimate()).isBetween(0.7 * ROOM * LAMPS_A_SECOND, 1.3 * ROOM * LAMPS_A_SECOND);

    bazaar.write(taken.stream().map(key -> new Write(Records.unsubscribe(key), null)).toList());
    bazaar.world.runFor(12_000);
    assertThat(estimate()).isZero();
    assertThat(subscribe(bazaar.gateway, "lamp")).isNotNull();
  }

  @Test
  @KnownBug(
      value = "a search is tried only when it comes, on the posts before it",
      failsWith = "[the alerts a second]")
  void broadSearchesThatComeBeforeTheirPostsKeepToTheLimit() {
    subscribeUntilRefused("lamp", 2 * ROOM);

    postLamps();
    bazaar.world.runFor(40_000);

    assertThat(estimate()).as("the alerts a second").isLessThan(1.3 * ROOM * LAMPS_A_SECOND);
  }

  @Test
  void theRoomIsGivenOutOnlyOnceWhileTheStoreIsDown() {
    assertThat(subscribe(bazaar.gateway, "rug")).isNotNull();
    postLamps();
    bazaar.world.runFor(10_000);
    bazaar.cluster.all(Role.STORE).forEach(store -> bazaar.cluster.machine(store).kill());

    for (int round = 0; round < 4; round++) {
      subscribeUntilRefused("lamp", 2 * ROOM);
      bazaar.world.runFor(12_000);
    }

    assertThat(taken).hasSizeBetween(1, ROOM * 5 / 4 / bazaar.cluster.all(Role.GATEWAY).size());
  }

  @Test
  @KnownBug(
      value = "one refusal stands for all the searches of a request",
      failsWith = "[the narrow search's outcome]")
  void aBroadSearchFailsAlone() {
    assertThat(subscribe(bazaar.gateway, "rug")).isNotNull();
    postLamps();
    bazaar.world.runFor(10_000);
    subscribeUntilRefused("lamp", 2 * ROOM);
    List<Write> both = List.of(search("rug"), search("lamp"));
    List<Outcome> outcomes = new ArrayList<>();

    bazaar.cluster.call(bazaar.gateway, node -> node.write(both, outcomes::addAll));
    bazaar.world.runFor(2000);

    assertThat(outcomes).as("the narrow search's outcome").first().matches(Outcome::isInFeed);
  }

  @Test
  void manyNarrowSearchesKeepToTheLimit() {
    int room = 25 * ROOM;
    assertThat(subscribe(bazaar.gateway, "rug")).isNotNull();
    postLamps();
    bazaar.world.runFor(10_000);

    subscribeUntilRefused("brass", room * 3 / 2);

    assertThat(taken.size())
        .as("the searches for one post in 25 that were taken")
        .isLessThan(room * 5 / 4);
  }

  @Test
  void anExcessStopsOtherSearchesOnlyOnceItHasLastedAndUntilItEnds() {
    subscribeUntilRefused("lamp", 2 * ROOM);
    postLamps();
    bazaar.world.runFor(60_000);
    assertThat(subscribe(bazaar.gateway, "brass")).as("as in an import").isNotNull();

    bazaar.world.runFor(270_000);
    assertThat(subscribe(bazaar.gateway, "rug")).isNull();

    bazaar.write(taken.stream().map(key -> new Write(Records.unsubscribe(key), null)).toList());
    bazaar.world.runFor(12_000);
    assertThat(subscribe(bazaar.gateway, "brass")).isNotNull();
  }

  private void subscribeUntilRefused(String word, int most) {
    while (taken.size() < most) {
      SubscriptionKey key = subscribe(bazaar.gateway, word);
      if (key == null) {
        return;
      }
      taken.add(key);
    }
  }

  private double estimate() {
    return bazaar.cluster.all(Role.STORE).stream()
        .map(bazaar.cluster::status)
        .filter(status -> status.says(Signal.ALERT_OUTPUT))
        .mapToDouble(status -> status.get(Signal.ALERT_OUTPUT))
        .average()
        .orElseThrow();
  }

  private void postLamps() {
    byte[] body = Traffic.bodyWithId("l" + lamps++, new byte[4]);
    byte[] words = (lamps % 25 == 0 ? "brass lamp" : "lamp").getBytes(UTF_8);
    var lamp = new Write(Records.post(0, lamps, words, body), null);
    bazaar.cluster.call(
        bazaar.gateway, node -> assertThat(node.write(List.of(lamp), _ -> {})).isNull());
    bazaar.world.after(1000 / LAMPS_A_SECOND, this::postLamps);
  }

  private static Write search(String word) {
    byte[] none = {};
    var facts =
        new SubscribeFacts(
            0,
            false,
            Double.POSITIVE_INFINITY,
            1,
            new int[0],
            none,
            none,
            Tags.NONE.with(Tags.Tag.ALERT, none));
    return new Write(Records.subscribe(0, 0, 0, word.getBytes(UTF_8), facts, new byte[4]), null);
  }

  /** Null if it is refused. */
  private @Nullable SubscriptionKey subscribe(NodeSpec gateway, String word) {
    Write write = search(word);
    List<Outcome> outcomes = new ArrayList<>();
    List<Problem> refusals = new ArrayList<>();
    bazaar.cluster.call(
        gateway,
        node -> {
          Problem refusal = node.write(List.of(write), outcomes::addAll);
          if (refusal != null) {
            refusals.add(refusal);
          }
        });
    bazaar.await("the answer", () -> outcomes.size() + refusals.size() > 0);
    assertThat(refusals).allMatch(each -> each.getMessage().contains("alert_output_limit"));
    return outcomes.isEmpty() ? null : outcomes.getFirst().key();
  }
}
