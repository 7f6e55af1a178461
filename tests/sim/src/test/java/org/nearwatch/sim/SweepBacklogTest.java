package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;

/** A backlog of expiries at a slow log holds up no read and no fill. */
class SweepBacklogTest {
  private static final int HEAP = 10_000;

  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.AWAKE_SECONDS, 5));
  private final Cluster cluster = bazaar.cluster;

  @Test
  void aSleeperAndANewcomerGetOnlyTheLivePostLongBeforeTheSweepEnds() {
    long expiry = bazaar.world.wallMillis() + 30_000;
    String words = "oak" + " sofa".repeat(200);
    for (int first = 1; first < HEAP; first += 500) {
      bazaar.write(Bazaar.each(first, first + 499, i -> expiring("heap-" + i, words, expiry)));
    }
    bazaar.write(expiring("last-of-heap", words, expiry + 1));
    bazaar.write(expiring("nearest", "lamp", expiry + 2));
    long live = bazaar.write(Bazaar.lamp(1));
    Subscription sleeper = bazaar.subscribe(/* existing= */ true);
    bazaar.await("its sleep", () -> sleeper.naps.beganBetween(0, bazaar.feed.end()));
    bazaar.world.runFor(expiry - 100 - bazaar.world.wallMillis());
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).setPaused(true));
    bazaar.world.runFor(3000);
    cluster.log.consensus().limit(1_000_000, 10);
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).setPaused(false));
    bazaar.await("the first sweep", () -> !isLive("heap-1") || !isLive("heap-2"));
    assertThat(isLive("nearest")).isTrue();

    assertThat(bazaar.result(sleeper)).containsExactly(live);
    assertThat(bazaar.result(bazaar.subscribe(/* existing= */ true))).containsExactly(live);

    assertThat(isLive("last-of-heap")).isTrue();
    bazaar.await("the rest", () -> !isLive("last-of-heap"));
  }

  private boolean isLive(String id) {
    return !bazaar.feed.liveAt(id, bazaar.feed.end()).isEmpty();
  }

  private static Write expiring(String id, String words, long atMillis) {
    var facts =
        new PostFacts(false, atMillis, Instant.ofEpochMilli(atMillis).toString(), List.of());
    byte[] body = Traffic.bodyWithId(id, new byte[4]);
    return new Write(Records.post(0, 1, words.getBytes(UTF_8), facts, body), null);
  }
}
