package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.io.Link;
import org.nearwatch.delivery.Watching;

/**
 * One holder of a sleeper reaches all nodes but the store's. It may be the one that is preferred.
 */
class CutFromStoreTest {
  private final Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.AWAKE_SECONDS, 2));
  private final long lamp = bazaar.write(Bazaar.lamp(1));
  private final Subscription sleeper = bazaar.subscribe(/* existing= */ true);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theOtherReadsIt(int holder) {
    cut(holder);

    assertThat(bazaar.result(sleeper)).containsExactly(lamp);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theOtherWakesItForAWatch(int holder) {
    cut(holder);
    var sink =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), List.of(sleeper), /* delta= */ true, 0);
    var request =
        new Watching(
            List.of(sleeper.key), bazaar.feed.end(), sink.knownAt(), /* delta= */ true, 50);
    bazaar.cluster.watch(bazaar.gateway, request, sink, _ -> {});

    long end = bazaar.write(Bazaar.lamp(100));

    bazaar.world.await("progress", 5000, () -> sink.progress() >= end);
    assertThat(sink.matchesSent()).isOne();
  }

  private void cut(int holder) {
    bazaar.await("its sleep", () -> sleeper.naps.beganBetween(0, bazaar.feed.end()));
    bazaar.world.runFor(1000);
    bazaar.cut(List.of(bazaar.holders(sleeper).get(holder)), Role.STORE);
    bazaar.world.runFor(Link.SILENCE_MILLIS);
  }
}
