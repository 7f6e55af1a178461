package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Tick;

/** What a table counts is held against what the collector finds. */
class TableHeapTest {
  private final Random random = new Random(1);

  @Test
  void keywordsOfManyWords() {
    check(1, 20_000, () -> words(25, 5000, " "));
  }

  @Test
  void keywordsOfTwoLongWords() {
    check(1, 4000, () -> "x".repeat(1400) + words(2, 5000, " "));
  }

  @Test
  void wordsThatAboutTenGroupsHave() {
    check(40, 160_000, () -> words(1, 80_000, ""));
  }

  @Test
  void changesThatAreGatheredTakeASixteenthOfTheHeap() {
    var table = new BoxTable(_ -> {});
    int slot = table.takeSlot();
    long before = usedHeap();

    table.gather(true, new RouterHeap(128 << 20, /* isShared= */ false));
    for (int i = 0; i < 2_000_000; i++) {
      table.put(slot, i % 100, Box.EVERYWHERE);
    }

    assertThat(usedHeap() - before).isLessThan(8 << 20);
    assertThat(table.terms()).isEqualTo(100);
  }

  private String words(int count, int vocabulary, String gap) {
    return random
        .ints(count, 0, vocabulary)
        .mapToObj(word -> Integer.toString(word, 36))
        .collect(Collectors.joining(gap));
  }

  private void check(int groups, int subscribes, Supplier<String> keyword) {
    SummaryTable table = new SummaryTable();
    for (int group = 0; group < groups; group++) {
      table.install(group, 0, table.draft());
    }
    IntList all = table.groups();
    FeedBuilder feed = new FeedBuilder();
    long before = usedHeap();
    for (int done = 0; done < subscribes; ) {
      for (int i = 0; i < 100; i++, done++) {
        String keywords = keyword.get();
        for (int more = 0; more < 4; more++) {
          keywords += "\n" + keyword.get();
        }
        feed.subscribe(done % groups, 0, 0, 1, keywords);
      }
      Tick tick = feed.tick();
      table.read(tick.startPosition(), tick.outline());
      var _ = table.route(tick, all);
    }
    long held = usedHeap() - before;
    assertThat(table.bytes()).isBetween(held * 9 / 10, held * 2);
  }

  private static long usedHeap() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
