package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.Bazaar.each;
import static org.nearwatch.sim.Bazaar.lamp;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.delivery.Watching;

/** What happens between the question that wakes a sleeper and its fill, which builds on that. */
class WakeTest {
  private static final int LOG_MILLIS = 200;

  private Bazaar bazaar;
  private List<Long> lamps;
  private Subscription sleeper;
  private CheckedStream stream;

  @Test
  void theFirstResultDoesNotWaitForTheWake() {
    beginToWake(UnaryOperator.identity());

    assertThat(stream.matchesSent()).isEqualTo(1);
    assertThat(resultOnceFilled()).containsExactly(lamps.getFirst());
    assertThat(stream.matchesSent()).isEqualTo(1);
  }

  @Test
  void trapAPostThatComesMeanwhileIsInTheResult() {
    beginToWake(UnaryOperator.identity());

    long nearer = bazaar.write(lamp(1));

    assertThat(resultOnceFilled()).containsExactly(nearer);
  }

  @Test
  void trapPostsThatLeaveMeanwhileAreNot() {
    beginToWake(UnaryOperator.identity());

    bazaar.write(each(10, 11, Bazaar::withdrawal));

    assertThat(resultOnceFilled()).containsExactly(lamps.get(2));
  }

  @Test
  void trapAnAnswerThatIsTooOldForTheLogIsGivenUp() {
    beginToWake(settings -> settings.with(Setting.RETRY_WINDOW_POSITIONS, 300));

    bazaar.write(each(100, 1100, Bazaar::lamp));

    assertThat(resultOnceFilled()).containsExactly(lamps.getFirst());
    assertThat(bazaar.cluster.total("refill_failures_total")).isEqualTo(1);
  }

  /** Returns while the wake is on its way to the log. */
  private void beginToWake(UnaryOperator<Settings> changed) {
    bazaar = new Bazaar(settings -> changed.apply(settings.with(Setting.AWAKE_SECONDS, 20)));
    lamps = bazaar.write(each(10, 15, Bazaar::lamp));
    sleeper = bazaar.subscribe(/* existing= */ true);
    bazaar.await("its sleep", () -> sleeper.naps.beganBetween(0, bazaar.feed.end()));
    bazaar.delay(Role.MATCHER, Role.LOG, LOG_MILLIS);
    stream =
        new CheckedStream(
            bazaar.feed, new Trace(bazaar.world), List.of(sleeper), /* delta= */ true, 0);
    bazaar.cluster.watch(
        bazaar.gateway,
        new Watching(List.of(sleeper.key), bazaar.feed.end(), 0, /* delta= */ true, 50),
        stream,
        _ -> {});
    bazaar.world.runFor(LOG_MILLIS / 2);
  }

  private List<Long> resultOnceFilled() {
    assertThat(bazaar.cluster.total("fill_questions_total")).isEqualTo(1);
    assertThat(bazaar.cluster.total("wakes_total")).isZero();
    long end = bazaar.feed.end();
    bazaar.await("its fill", () -> sleeper.wasFilledBetween(end, bazaar.feed.end()));
    bazaar.await("the stream", () -> stream.progress() > end);
    return bazaar.result(sleeper);
  }
}
