package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.sim.Bazaar.each;
import static org.nearwatch.sim.Bazaar.lamp;
import static org.nearwatch.sim.Bazaar.search;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;

/** Newcomers who come to one place, too few in a tick for a survey of their own. */
class NewcomersShareSurveysTest {
  private int north;

  @Test
  void thoseOfOneTickShareAQuestion() {
    Bazaar bazaar = new Bazaar();
    List<Long> lamps = bazaar.write(each(1, 50, Bazaar::lamp));

    List<Long> last = arrive(bazaar, 100);

    assertThat(resultOf(bazaar, last)).containsExactly(lamps.getFirst());
    assertThat(bazaar.cluster.total("fills_total")).isEqualTo(800);
    assertThat(bazaar.cluster.total("fill_questions_total")).isLessThan(400);
  }

  @Test
  void trapTheyGetNoPostThatHasLeftSinceTheSurvey() {
    Bazaar bazaar = new Bazaar();
    List<Long> lamps = bazaar.write(each(1, 50, Bazaar::lamp));
    arrive(bazaar, 20);

    for (int gone = 3; gone < 50; gone += 3) {
      bazaar.write(each(gone - 2, gone, Bazaar::withdrawal));

      assertThat(resultOf(bazaar, arrive(bazaar, 1))).containsExactly(lamps.get(gone));
    }
  }

  @Test
  void trapTheyGetAPostThatHasComeSinceTheSurveyThoughTheStoreIsLate() {
    Bazaar bazaar = new Bazaar();
    bazaar.write(lamp(50));
    bazaar.delay(Role.LOG, Role.STORE, 100);
    arrive(bazaar, 20);

    for (int steps = 20; steps > 0; steps--) {
      long nearer = bazaar.write(lamp(steps));

      assertThat(resultOf(bazaar, arrive(bazaar, 1))).containsExactly(nearer);
    }
  }

  @Test
  void trapASurveyThatIsTooOldForTheLogIsGivenUp() {
    Bazaar bazaar = new Bazaar(settings -> settings.with(Setting.RETRY_WINDOW_POSITIONS, 300));
    long lamp = bazaar.write(lamp(1));

    List<Long> last = arrive(bazaar, 200);

    assertThat(resultOf(bazaar, last)).containsExactly(lamp);
    assertThat(bazaar.cluster.total("refill_failures_total")).isBetween(1L, 400L);
  }

  /** Gives the last tick's. */
  private List<Long> arrive(Bazaar bazaar, int ticks) {
    List<Long> last = List.of();
    for (int tick = 0; tick < ticks; tick++) {
      last = bazaar.write(each(1, 8, _ -> search(north++, true)));
    }
    return last;
  }

  private static List<Long> resultOf(Bazaar bazaar, List<Long> newcomers) {
    return newcomers.stream()
        .flatMap(each -> bazaar.result(bazaar.feed.subscription(each)).stream())
        .distinct()
        .toList();
  }
}
