package org.nearwatch.store.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The index's own structures, at sizes that the tests of whole contents do not reach. */
class PartsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theRoomOfEveryTreeTellsItsSize() {
    assertThat(
            IntStream.rangeClosed(0, 1 << TermTree.DOC_BITS)
                .filter(size -> TermTree.size(TermTree.room(size)) != size))
        .isEmpty();
  }

  @Test
  void radixSortsSignedKeysAndKeepsTheOrderOfTies() {
    for (long mask : new long[] {0, 7, 7L << 61, 0xffff_0000_0fffL, -1}) {
      long[] keys = random.longs(5000).map(key -> key & mask).toArray();
      int[] order = IntStream.range(0, keys.length).toArray();
      long[] sorted = keys.clone();

      Radix.sort(sorted, order);

      assertThat(IntStream.of(order))
          .isEqualTo(
              IntStream.range(0, keys.length)
                  .boxed()
                  .sorted(Comparator.comparingLong(i -> keys[i]))
                  .toList());
      assertThat(sorted).isEqualTo(IntStream.of(order).mapToLong(i -> keys[i]).toArray());
    }
  }

  @Test
  void recentRemovesKnowEachOneAfterThoseThatTheyHaveForgotten() {
    int count = 400_000;
    var removes = new RecentRemoves();
    removes.beginAt(count, 8 << 20);
    for (int i = 1; i <= count; i++) {
      removes.add(postOf(i, count), count + i);
    }

    assertThat(removes.since()).isStrictlyBetween((long) count, 3L * count / 2);
    for (int i = 1; i <= count; i++) {
      int after = count + random.nextInt(count);
      long at = (long) count + i;
      assertThat(removes.of(postOf(i, count), after))
          .isEqualTo(at > Math.max(after, removes.since()) ? at : 0);
    }
    removes.age();
    removes.age();
    assertThat(removes.since()).isEqualTo(2L * count);
    assertThat(removes.of(postOf(count, count), 0)).isZero();
  }

  private static long postOf(int remove, int count) {
    return remove * 7919L % count + 1;
  }
}
