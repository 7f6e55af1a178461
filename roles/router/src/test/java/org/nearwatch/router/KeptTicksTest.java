package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;

class KeptTicksTest {
  private static final int GROUP = 1;

  private final FeedBuilder feed = new FeedBuilder();
  private final SummaryTable table = new SummaryTable();
  private final KeptTicks kept = new KeptTicks(10_000, 300);
  private final List<RoutedTick> added = new ArrayList<>();

  KeptTicksTest() {
    table.install(GROUP, 0, table.draft());
    feed.subscribe(GROUP, 0, 0, 1, "ebike");
    feed.subscribe(GROUP, 0, 0, 1, "red");
  }

  @Test
  void theNewestTicksGiveTheSameMessagesHoweverTheRingTurnsShrinksAndGrows() {
    for (int round = 0; round < 1000; round++) {
      int limit = round % 100 < 50 ? 10_000 : 3_000;
      kept.limitTo(round % 170 == 0 ? 0 : limit);
      kept.limitTo(limit);
      long newest = add(1 + round % 7, round % 11 == 0);

      assertThat(kept.has(newest)).isTrue();
      assertThat(kept.bytes()).isLessThanOrEqualTo(limit);
      for (RoutedTick routed : stillKept()) {
        assertThat(message(kept.get(routed.tick.number()))).isEqualTo(message(routed));
      }
    }
    assertThat(stillKept()).hasSizeBetween(4, 30);
  }

  @Test
  void aTickThatIsLargerThanTheRingPushesNothingOut() {
    long small = add(1, /* whole= */ false);

    assertThat(kept.has(add(200, /* whole= */ false))).isFalse();
    assertThat(kept.has(small)).isTrue();
  }

  private List<RoutedTick> stillKept() {
    return added.stream().filter(routed -> kept.has(routed.tick.number())).toList();
  }

  private long add(int posts, boolean whole) {
    for (int i = 0; i < posts; i++) {
      feed.post(0, i, "a red e bike\n3- /");
    }
    Tick tick = feed.tick();
    table.read(tick.startPosition(), tick);
    RoutedTick routed = table.route(tick, IntList.of(GROUP));
    assertThat(routed.itemCount()).isGreaterThanOrEqualTo(2 * posts);
    var share = Int2ObjectMaps.singleton(GROUP, RoutedTick.Share.whole(tick.endPosition() + 5));
    added.add(whole ? new RoutedTick(WholeTick.of(tick, new Phrases()), posts, share) : routed);
    kept.add(added.getLast());
    return tick.number();
  }

  private static byte[] message(RoutedTick routed) {
    return new TickMessageWriter().write(routed, 1, 1, new int[] {GROUP}).toBytes();
  }
}
