package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.share.Payer;

/** One caller subscribes with {@code existing} much faster than a slow store can fill results. */
class FillFloodTest {
  private final Bazaar bazaar = new Bazaar();
  private int words;
  private int flooded;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFloodIsHeldToItsFillsAndAnotherCallerIsNot(boolean hasKeys) {
    bazaar.write(Bazaar.each(1, 4, Bazaar::lamp));
    bazaar.delay(Role.STORE, Role.MATCHER, 400);
    flood(hasKeys ? Payer.ofToken("flood") : Payer.ofConnection(1));
    bazaar.world.runFor(8000);

    List<Outcome> others = new ArrayList<>();
    long mostShort = 0;
    for (int i = 1; i <= 24; i++) {
      subscribe(hasKeys ? Payer.ofToken("other") : Payer.ofConnection(2), 1, others::addAll);
      bazaar.world.runFor(500);
      assertThat(others).hasSize(i).allMatch(Outcome::isInFeed);
      mostShort = Math.max(mostShort, bazaar.cluster.total("subscriptions_short"));
    }

    assertThat(mostShort / 2).as("results that wait, on two copies each").isLessThan(2500);
    assertThat(flooded).as("of the 960 a second that can be filled").isGreaterThan(20 * 450);
  }

  @Test
  void aLoneCallersOnlyBatchIsStoredWholeThoughItsFillsAreOverdue() {
    bazaar.delay(Role.STORE, Role.MATCHER, 800);
    List<Outcome> outcomes = new ArrayList<>();

    subscribe(Payer.ofToken("alone"), 3000, outcomes::addAll);
    bazaar.world.runFor(2500);
    subscribe(Payer.ofToken("alone"), 1000, outcomes::addAll);

    bazaar.await("the answers", () -> outcomes.size() == 4000);
    assertThat(outcomes).filteredOn(each -> !each.isInFeed()).isEmpty();
  }

  /** The store is slow for the first 2 s of a surge of 3,000 a second, and then keeps up. */
  @Test
  void aSlowMomentOfTheStoreLeavesNoQueueAtTheDoor() {
    bazaar.write(Bazaar.each(1, 4, Bazaar::lamp));
    bazaar.delay(Role.STORE, Role.MATCHER, 700);
    long[] worstMillis = {0};
    for (int batch = 0; batch < 160; batch++) {
      long began = bazaar.world.nowMillis();
      subscribe(
          Payer.ofToken("surge"),
          150,
          outcomes -> {
            flooded += (int) outcomes.stream().filter(Outcome::isInFeed).count();
            worstMillis[0] = Math.max(worstMillis[0], bazaar.world.nowMillis() - began);
          });
      if (batch == 40) {
        bazaar.delay(Role.STORE, Role.MATCHER, 0);
      } else if (batch == 110) {
        assertThat(worstMillis[0]).as("the wait in the slow moment").isBetween(500L, 3000L);
        worstMillis[0] = 0;
      }
      bazaar.world.runFor(50);
    }

    assertThat(flooded).as("stored by its end").isGreaterThan(155 * 150);
    assertThat(worstMillis[0]).as("the wait in its last 2.5 s").isLessThan(100);
  }

  /** About 3,300 a second, if it is not held. */
  private void flood(Payer payer) {
    subscribe(
        payer,
        150,
        outcomes -> {
          flooded += (int) outcomes.stream().filter(Outcome::isInFeed).count();
          bazaar.world.after(40, () -> flood(payer));
        });
  }

  /** With a keyword of its own, it shares no question. */
  private Write stranger() {
    byte[] word = ("w" + words++).getBytes(UTF_8);
    return new Write(
        Records.subscribe(0, 0, 1, word, SubscribeFacts.plain(1, true, 1), new byte[4]), null);
  }

  private void subscribe(Payer payer, int count, Consumer<List<Outcome>> done) {
    List<Write> strangers = Bazaar.each(1, count, _ -> stranger());
    bazaar.cluster.call(
        bazaar.gateway,
        node -> assertThat(node.write(payer, strangers, 0, () -> true, done)).isNull());
  }
}
