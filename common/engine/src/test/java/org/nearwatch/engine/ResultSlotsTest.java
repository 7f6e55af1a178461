package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultSlotsTest {
  private record Entry(double rank, long position) {}

  /** Places seldom give ranks that differ only below a mark's bits, so these are made to. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 20})
  void marksThatTieAreOrderedByEveryBitOfRankAndPosition(int k) {
    SplittableRandom random = new SplittableRandom(k);
    for (int round = 0; round < 100; round++) {
      byte[] page = new byte[k * ResultSlots.ENTRY_BYTES];
      ResultSlots.clear(page, 0, k);
      TreeSet<Entry> truth =
          new TreeSet<>(Comparator.comparingDouble(Entry::rank).thenComparingLong(Entry::position));
      List<Entry> posts = new ArrayList<>();
      for (int offers = 0; offers < 100; offers++) {
        double rank = new double[] {0x1p-120, 1e-9, 1e-9, 3.99}[random.nextInt(4)];
        rank += random.nextInt(3) * Math.scalb(Math.ulp(rank), random.nextInt(3) * 16);
        long position =
            Math.max(1, random.nextLong(ResultSlots.POSITION_LIMIT) >> random.nextInt(53));
        posts.add(new Entry(random.nextInt(40) == 0 ? 0 : rank, position));
        Entry post = posts.get(random.nextInt(posts.size()));

        boolean enters = truth.add(post) && (truth.size() <= k || !truth.removeLast().equals(post));
        assertThat(offer(page, k, post)).isEqualTo(enters);
        assertThat(nearestFirst(page, k, truth.size())).containsExactlyElementsOf(truth);
        double bound = truth.size() < k ? Double.POSITIVE_INFINITY : truth.last().rank();
        int worst = ResultSlots.mark(page, 0, 0);
        assertThat(ResultSlots.boundOf(worst)).isGreaterThanOrEqualTo(bound);
        assertThat(ResultSlots.codeOf(worst) - Balls.codeOfBound(bound)).isBetween(0, 1);
      }
    }
  }

  private static boolean offer(byte[] page, int k, Entry post) {
    long key = ResultSlots.key(post.rank());
    return ResultSlots.compare(page, 0, k, ResultSlots.mark(page, 0, 0), key, post.position()) > 0
        && ResultSlots.insert(page, 0, k, key, post.position()) >= 0;
  }

  private static List<Entry> nearestFirst(byte[] page, int k, int filled) {
    List<Entry> entries = new ArrayList<>();
    for (int entry = k - 1; entry >= k - filled; entry--) {
      int mark = ResultSlots.mark(page, 0, entry);
      entries.add(
          new Entry(
              ResultSlots.rank(ResultSlots.key(page, 0, k, mark)),
              ResultSlots.position(page, 0, k, mark)));
    }
    return entries;
  }
}
