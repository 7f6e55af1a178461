package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;

/** Keywords whose bytes stand nowhere in the post that mentions them reach an engine. */
class LooseTermsTest {
  private final FeedBuilder feed = new FeedBuilder();
  private final Engine engine = new Engine();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void asItemsAndInAWholeTick(boolean whole) {
    SummaryTable table = table(whole ? 0 : 1 << 20);
    long word = feed.subscribe(1, 0, 0, 5, "ebikeakku");
    long phrase = feed.subscribe(1, 0, 0, 5, "bikeakku 36 v");
    long typed = feed.subscribe(1, 0, 0, 5, "red e");
    long other = feed.subscribe(1, 0, 0, 5, "bikeak ku 36 v");
    var _ = deliver(table);
    long first = feed.post(1, 0, "red e bike akku 36v\n2- 1- 1= 36 v /");
    long second = feed.post(100, 0, "e bike akku 36v\n2- 1= 36 v /");

    assertThat(deliver(table).whole != null).isEqualTo(whole);
    assertThat(result(word)).containsExactly(first);
    assertThat(result(phrase)).containsExactly(first, second);
    assertThat(result(typed)).containsExactly(first);
    assertThat(result(other)).isEmpty();
  }

  @Test
  void whenThereAreTooManyToSend() {
    SummaryTable table = table(1 << 20);
    List<String> parts = new Random(1).ints(1500, 'a', 'z').mapToObj(Character::toString).toList();
    String letters = String.join("", parts);
    List<Long> subscriptions = new ArrayList<>();
    for (int length = 90; length <= 128; length++) {
      if (!subscriptions.isEmpty()) {
        var _ = deliver(table);
      }
      for (int from = 0; from + length <= letters.length(); from++) {
        subscriptions.add(feed.subscribe(1, 0, 0, 1, letters.substring(from, from + length)));
      }
    }
    long post = feed.post(0, 0, String.join(" ", parts) + "\n" + "1- ".repeat(1499) + "/");

    RoutedTick routed = deliver(table);
    var packed = new WireWriter();
    routed.write(packed);
    assertThat(packed.size() - routed.tick.length()).isLessThan(1000);
    assertThat(subscriptions).allMatch(one -> Arrays.equals(result(one), new long[] {post}));
  }

  private static SummaryTable table(int mostPicks) {
    var table = new SummaryTable(mostPicks);
    table.install(1, 0, table.draft());
    return table;
  }

  private RoutedTick deliver(SummaryTable table) {
    Tick tick = feed.tick();
    table.read(tick.startPosition(), tick.outline());
    RoutedTick routed = table.route(tick, IntList.of(1));
    var _ = PoolModel.deliver(new TickMessageWriter(), routed, 1, engine);
    return routed;
  }

  private long[] result(long subscription) {
    long[] posts = new long[Records.MAX_K];
    return Arrays.copyOf(posts, engine.result(subscription, posts));
  }
}
