package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;

class CostlyFillsTest {
  @Test
  void aFillThatMustPassOverManyPostsIsAskedForAloneAndIsExact() {
    Bazaar bazaar = new Bazaar();
    long far = bazaar.write(Bazaar.lamp(5));
    long wanted = hideARedLamp(bazaar);

    List<Long> searches = bazaar.write(List.of(searchForIt(), Bazaar.search(0, true)));

    assertThat(bazaar.result(bazaar.feed.subscription(searches.getLast()))).containsExactly(far);
    assertThat(bazaar.result(bazaar.feed.subscription(searches.getFirst())))
        .containsExactly(wanted);
    assertThat(bazaar.cluster.total("fill_questions_costly_total")).isOne();
  }

  /** Posts one behind many long posts that have its words in another order. */
  static long hideARedLamp(Bazaar bazaar) {
    long wanted = bazaar.write(post(900_000, "red lamp"));
    for (int i = 0; i < 12; i++) {
      bazaar.write(Collections.nCopies(20, post(800_000, "lamp red" + " x".repeat(8000))));
      bazaar.world.runFor(500);
    }
    return wanted;
  }

  static Write searchForIt() {
    var facts = SubscribeFacts.plain(1, true, 1);
    return new Write(
        Records.subscribe(0, 0, 1, "red lamp".getBytes(UTF_8), facts, new byte[4]), null);
  }

  private static Write post(int lonE7, String words) {
    return new Write(Records.post(0, lonE7, words.getBytes(UTF_8), new byte[4]), null);
  }
}
