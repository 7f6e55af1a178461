package org.nearwatch.core.plan;

import java.util.Arrays;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Deals the excess of a surge into the lanes, in whole-number arithmetic on replicated state.
 *
 * <p>A newcomer leaves its home group only if that group's arrivals are past both a floor and a
 * multiple of the mean group's, <em>and</em> the arrivals stand close together. The first test
 * alone would take the start of a bulk load for a surge, since a young plan sends a whole continent
 * to a few groups. An import that is sorted by location passes both tests, one town after another.
 * Nothing tells its next town from a surge, so it is dealt too, and the planner sorts it later.
 *
 * <p>Counts are halved twice a second, so each is between a half and the whole of a rate a second.
 */
final class SurgeRule {
  /** Short, since a surge must be seen within its first second. */
  private static final int HALF_LIFE_MILLIS = 500;

  /** About as many as a large cluster has groups. Those that share one only look busier. */
  private static final int SLOTS = 1 << 12;

  /** A matcher absorbs fewer arrivals than this, so they are not worth a lane's fan-out. */
  private static final int GROUP_FLOOR = 250;

  /** A bulk load raises all groups alike, and a surge only a few. */
  private static final int TIMES_THE_MEAN = 4;

  /**
   * A cell of about 3 km is crowded if it has one arrival in 64. A large city's centre has 1e-3.
   */
  private static final int BLOCK_BITS = 18;

  /** Over ten times the share of a large city's centre. */
  private static final int BLOCK_ONE_IN = 64;

  /** A cell of about 90 km is crowded if it has one in 4. The largest of 500 cities has 1 in 7. */
  private static final int TOWN_BITS = 23;

  /** Well over the share of the largest city. */
  private static final int TOWN_ONE_IN = 4;

  /**
   * A lane is dealt this many newcomers in a row. While it has one that is not yet full, a lane is
   * sent every post with the crowd's words, so it should have them in few and short spells.
   */
  private static final int HAND = 512;

  /** How many could be dealt under the log's older rules, whose entries must still be replayed. */
  private static final int FULL_ALLOWANCE = 1_000_000;

  /** In place of an allowance, under the present rules. */
  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** For a surge that never pauses: twice the floor, so a steady trickle does not use it up. */
  private static final int ALLOWANCE_A_HALF_LIFE = 250;

  private static final int GROUPS = 0;
  private static final int BLOCKS = SLOTS;
  private static final int TOWNS = 2 * SLOTS;
  private static final int TOTAL = 3 * SLOTS;

  /** Those that were dealt, or would have been but for the allowance. Older rules lack it. */
  private static final int EXCESS = TOTAL + 1;

  private int[] arrivals;
  private long period;
  private int allowance;
  private long dealt;

  SurgeRule() {
    this(new int[TOTAL + 1], 0, FULL_ALLOWANCE, 0);
  }

  private SurgeRule(int[] arrivals, long period, int allowance, long dealt) {
    this.dealt = dealt;
    this.arrivals = arrivals;
    this.period = period;
    this.allowance = allowance;
  }

  /** From now on the allowance is whole again whenever the count of the excess has faded. */
  void renewAllowances() {
    arrivals = Arrays.copyOf(arrivals, EXCESS + 1);
  }

  void liftAllowance() {
    allowance = UNLIMITED;
  }

  private boolean renews() {
    return arrivals.length > EXCESS;
  }

  /** A clock that jumps, either way, only makes the counts fade early. */
  void advanceTo(long wallMillis) {
    long now = Math.floorDiv(wallMillis, HALF_LIFE_MILLIS);
    long passed = Math.abs(now - period);
    if (passed == 0) {
      return;
    }
    period = now;
    int halvings = (int) Math.min(passed, Integer.SIZE - 1);
    for (int i = 0; i < arrivals.length; i++) {
      arrivals[i] >>= halvings;
    }
    if (allowance != UNLIMITED) {
      boolean isRenewed = renews() && arrivals[EXCESS] == 0;
      long regained = isRenewed ? FULL_ALLOWANCE : passed * ALLOWANCE_A_HALF_LIFE;
      allowance = (int) Math.min(FULL_ALLOWANCE, allowance + regained);
    }
  }

  /** The lane for a newcomer, given its key in lane 0. */
  int laneOf(Plan plan, SubscriptionKey key) {
    int total = count(TOTAL);
    int inBlock = count(BLOCKS + cell(key, BLOCK_BITS));
    int inTown = count(TOWNS + cell(key, TOWN_BITS));
    int home = GROUPS + (plan.lanes().getFirst().locate(key) & (SLOTS - 1));
    long quota = Math.max(GROUP_FLOOR, (long) TIMES_THE_MEAN * total / plan.groups().size());
    boolean crowded =
        inBlock > Math.max(GROUP_FLOOR / 4, total / BLOCK_ONE_IN)
            || inTown > Math.max(GROUP_FLOOR, total / TOWN_ONE_IN);
    int spareLanes = plan.lanes().size() - 1;
    boolean excess = crowded && arrivals[home] >= quota;
    if (excess && renews()) {
      count(EXCESS);
    }
    if (!excess || spareLanes == 0 || allowance == 0) {
      count(home);
      return 0;
    }
    if (allowance != UNLIMITED) {
      allowance--;
    }
    return 1 + Math.floorMod(dealt++ / HAND, spareLanes);
  }

  private int count(int slot) {
    arrivals[slot] = Math.min(arrivals[slot] + 1, Integer.MAX_VALUE - 1);
    return arrivals[slot];
  }

  private static int cell(SubscriptionKey key, int bits) {
    long cell = ((long) (key.latE7() >> bits) << Integer.SIZE) + (key.lonE7() >> bits);
    return (int) Terms.mix(cell) & (SLOTS - 1);
  }

  void write(WireWriter out) {
    out.ints(arrivals, arrivals.length).i64(period).varint(allowance).varint(dealt);
  }

  static SurgeRule read(WireReader in) {
    int[] arrivals = in.ints();
    if (arrivals.length != TOTAL + 1 && arrivals.length != EXCESS + 1) {
      throw new MalformedException("the counts of arrivals have the wrong size");
    }
    return new SurgeRule(arrivals, in.i64(), in.varint(), in.varlong());
  }
}
