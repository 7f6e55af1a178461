package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;

class BoxTableTest {
  private static final int TERMS = 4;
  private static final int TOP_ROW = Box.height(Box.EVERYWHERE);

  /** A table, and plain maps that get the same changes. */
  private static final class Pair {
    final Set<Integer> known = new HashSet<>();
    final BoxTable table = new BoxTable(term -> assertThat(known.remove(term)).isTrue());
    final BoxScan scan = new BoxScan(table);
    final List<Map<Integer, Long>> plain =
        Stream.<Map<Integer, Long>>generate(TreeMap::new).limit(TERMS + 1).toList();
    final List<Integer> slots = new ArrayList<>();
    final Set<Class<?>> layouts = new HashSet<>();

    void put(int slot, int term, long box) {
      if (box == Box.EMPTY) {
        table.put(slot, term, box);
        plain.get(term).remove(slot);
        return;
      }
      if (plain.get(term).isEmpty()) {
        assertThat(table.has(term)).isFalse();
        assertThat(known.add(term)).isTrue();
      }
      plain.get(term).put(slot, box);
      table.put(slot, term, box);
    }

    void release(int index) {
      int slot = slots.remove(/* index */ index);
      table.release(slot);
      while (table.sweep()) {}
      plain.forEach(boxes -> boxes.remove(slot));
    }

    /** Probes every term at each corner of a box, and just outside it. */
    void check(long box, IntPredicate wanted) {
      BitSet chosen = new BitSet();
      slots.stream().filter(wanted::test).forEach(chosen::set);
      scan.choose(chosen);
      List<int[]> probes = new ArrayList<>();
      for (int up : new int[] {-1, 0, Box.height(box), Box.height(box) + 1}) {
        for (int across : new int[] {-1, 0, Box.width(box), Box.width(box) + 1}) {
          int row = Math.clamp(Box.south(box) + (long) up, 0, TOP_ROW);
          int column = (Box.west(box) + across) & 0xffff;
          IntStream.rangeClosed(1, TERMS)
              .forEach(term -> probes.add(new int[] {term, row, column}));
        }
      }
      probes.forEach(probe -> scan.add(probe[0], probe[1], probe[2]));
      scan.run();
      for (int i = 0, from = 0; i < probes.size(); from = scan.end(i++)) {
        int[] probe = probes.get(i);
        assertThat(Arrays.stream(scan.hits(), from, scan.end(i)).sorted().toArray())
            .isEqualTo(
                plain.get(probe[0]).entrySet().stream()
                    .filter(each -> Box.containsCell(each.getValue(), probe[1], probe[2]))
                    .filter(each -> !Disc.cutsOff(each.getValue(), probe[1], probe[2]))
                    .mapToInt(Map.Entry::getKey)
                    .filter(wanted)
                    .toArray());
      }
      assertThat(table.boxes()).isEqualTo(plain.stream().mapToLong(Map::size).sum());
      assertThat(table.terms()).isEqualTo(known.size());
      layouts.add(table.fetch(new int[] {1}, 1)[0].getClass());
    }
  }

  /** Sizes and distances from the given cell are of every order of magnitude. */
  private static long box(SplittableRandom random, int row, int column) {
    if (random.nextInt(20) == 0) {
      return Box.EVERYWHERE;
    }
    int scale = 2 << random.nextInt(16);
    int south = Math.clamp((long) row + random.nextInt(-scale, scale), 0, TOP_ROW);
    int west = (column + random.nextInt(-scale, scale)) & 0xffff;
    return Box.of(
        south, Math.min(random.nextInt(scale), TOP_ROW - south), west, random.nextInt(scale));
  }

  @Property(tries = 30)
  void aScanFindsExactlyTheBoxesThatContainTheCellAsTermsFillAndEmpty(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 400) int mostSlots) {
    SplittableRandom random = new SplittableRandom(seed);
    int row = random.nextInt(TOP_ROW);
    int column = random.nextBoolean() ? 0 : random.nextInt(0x10000);
    Pair pair = new Pair();
    for (int step = 0, steps = 30 * mostSlots; step < steps; step++) {
      if (pair.slots.isEmpty() || (pair.slots.size() < mostSlots && random.nextInt(8) == 0)) {
        pair.slots.add(pair.table.takeSlot());
      }
      int index = random.nextInt(pair.slots.size());
      long box = box(random, row, column);
      boolean emptying = random.nextInt(20) < (step < steps / 2 ? 1 : 19);
      int term = 1 + random.nextInt(1 + random.nextInt(TERMS));
      pair.put(pair.slots.get(index), term, emptying ? Box.EMPTY : box);
      if (random.nextInt(60) == 0) {
        pair.check(box, _ -> true);
        pair.check(box, slot -> slot % 100 < 10);
      } else if (random.nextInt(100) == 0) {
        pair.release(index);
      }
    }
    while (!pair.slots.isEmpty()) {
      pair.release(0);
    }
    pair.check(Box.EVERYWHERE, _ -> true);
    assertThat(pair.known).isEmpty();
    assertThat(mostSlots < 150 || pair.layouts.size() == 2).as("both layouts were used").isTrue();
  }

  @Property(tries = 30)
  void changesThatAreGatheredGiveTheSameBoxes(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 400) int slots) {
    SplittableRandom random = new SplittableRandom(seed);
    int row = random.nextInt(TOP_ROW);
    Pair pair = new Pair();
    pair.table.gather(true, RouterHeap.OWN);
    IntStream.range(0, slots).forEach(_ -> pair.slots.add(pair.table.takeSlot()));
    // This slot keeps every term alive, since the test's own look at a new term makes the changes.
    int keeper = pair.table.takeSlot();
    IntStream.rangeClosed(1, TERMS).forEach(term -> pair.put(keeper, term, Box.EVERYWHERE));
    pair.slots.add(keeper);
    for (int step = 0, steps = 30 * slots; step < steps; step++) {
      long box = box(random, row, 0);
      int slot = pair.slots.get(random.nextInt(1 + slots * step / steps));
      pair.put(slot, 1 + random.nextInt(TERMS), random.nextInt(20) == 0 ? Box.EMPTY : box);
      if (random.nextInt(500) == 0 || step == steps - 1) {
        pair.check(box, _ -> true);
      }
    }
  }

  @Property(tries = 2000)
  void aBoxReachesTheRingOfEachOfItsCells(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int row = random.nextInt(TOP_ROW);
    int column = random.nextInt(0x10000);
    Homes homes = new Homes();
    byte[] roll = BoxRoll.of(Homes.STRIDE);
    for (int slot = 0; slot < Homes.STRIDE; slot++) {
      homes.vacate(slot);
      BoxRoll.put(roll, slot, 0, homes.reach(slot, box(random, row, column)));
    }
    long box = box(random, row, column);
    int cellRow =
        Box.south(box) + Math.min(random.nextInt(1 + 2 * Box.height(box)), Box.height(box));
    int cellColumn =
        (Box.west(box) + random.nextInt(2) * random.nextInt(1 + Box.width(box))) & 0xffff;
    byte[] rings = new byte[homes.limit()];
    byte[] twin = new byte[homes.limit()];

    homes.rings(cellRow, cellColumn, 0, rings);
    homes.ringsOneByOne(cellRow, cellColumn, 0, twin);

    assertThat(twin).isEqualTo(rings);
    assertThat(BoxRoll.maskByLongs(roll, rings, 0))
        .isEqualTo(BoxRoll.maskByVectors(roll, rings, 0));
    for (int slot = 0; slot < Homes.STRIDE; slot++) {
      homes.reach(slot, Box.of(row, 0, column, 0));
    }
    homes.rings(cellRow, cellColumn, 0, rings);
    for (int slot = 0; slot < Homes.STRIDE; slot++) {
      assertThat(rings[slot]).isBetween((byte) 1, homes.reach(slot, box));
    }
  }

  @Example
  void aLargeTablePutsOffTheSweepForOneSlotButNotForMany() {
    BoxTable table = new BoxTable(_ -> {});
    for (int i = 0; i < 100; i++) {
      int slot = table.takeSlot();
      IntStream.rangeClosed(1, 11_000).forEach(term -> table.put(slot, term, Box.EVERYWHERE));
    }

    table.release(0);
    assertThat(List.of(table.sweep(), table.sweep())).containsOnly(false);
    assertThat(table.boxes()).isEqualTo(100 * 11_000);
    while (table.sweep()) {}
    assertThat(table.boxes()).isEqualTo(99 * 11_000);

    IntStream.range(1, 20).forEach(table::release);
    while (table.sweep()) {}
    assertThat(table.boxes()).isEqualTo(80 * 11_000);
  }
}
