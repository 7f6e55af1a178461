package org.nearwatch.lab.placement;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.plan.Admission;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.engine.Engine;
import org.nearwatch.workload.Tidewell;

/**
 * The rivals that cut once, by count, knowing a sample of the subscriptions to come. Each matcher
 * has one group and so one index, which is the best that a fixed placement can do.
 *
 * <p>Where nearly every post goes to every matcher, only a few groups are run, the likeliest to be
 * the busiest among them. That can only flatter the rival.
 */
final class StaticPlacement implements Placement {
  private static final int SAMPLE = 300_000;

  /** Hashed groups all do alike, so a few stand for the rest. */
  private static final int HASHED_GROUPS_RUN = 4;

  /** Running all would take too long. They differ, so more are run than of hashed ones. */
  private static final int KEYWORD_GROUPS_RUN = 12;

  private static final Plan ONE_LANE =
      new Plan(
          1,
          0,
          List.of(new Branch.Leaf(1)),
          new TreeMap<>(Map.of(1, new Group(1, 0, List.of(), List.of()))),
          Collections.emptySortedMap(),
          2,
          1,
          false,
          "",
          0,
          List.of(),
          Losses.NONE);

  private final int parts;
  private final ToIntFunction<SubscriptionKey> groupOf;
  private int leaves;

  StaticPlacement(Strategy strategy, int matchers, SimCluster cluster, Tidewell tidewell) {
    parts = matchers / SimCluster.COPIES;
    groupOf =
        switch (strategy) {
          case AREA_COUNT -> cutByArea(sample(tidewell), parts)::locate;
          case KEYWORD_COUNT -> byKeyword(sample(tidewell));
          default -> key -> hashed(key.position());
        };
    for (int i = 0; i < cluster.matchers.size() / SimCluster.COPIES; i++) {
      SimGroup group = cluster.open(i + 1, new Engine());
      for (int copy = 0; copy < SimCluster.COPIES; copy++) {
        cluster.matchers.get(i * SimCluster.COPIES + copy).hold(group, cluster.nowMillis());
      }
    }
  }

  /** How many of a cluster's matchers are run for a strategy. */
  static int matchersRun(Strategy strategy, int matchers) {
    return switch (strategy) {
      case HASH_BROADCAST -> Math.min(matchers, HASHED_GROUPS_RUN * SimCluster.COPIES);
      case KEYWORD_COUNT -> Math.min(matchers, KEYWORD_GROUPS_RUN * SimCluster.COPIES);
      default -> matchers;
    };
  }

  @Override
  public Plan plan() {
    return ONE_LANE;
  }

  @Override
  public int groupOf(SubscriptionKey key) {
    return groupOf.applyAsInt(key);
  }

  private int hashed(long value) {
    return 1 + Math.floorMod(Terms.mix(value), parts);
  }

  private static List<SubscriptionKey> sample(Tidewell tidewell) {
    Admission admission = new Admission();
    List<SubscriptionKey> keys = new ArrayList<>();
    for (int i = 0; i < SAMPLE; i++) {
      admission.observePost(i, RecordTraffic.write(tidewell.post(i)).record(), 0);
    }
    for (int i = 0; i < SAMPLE; i++) {
      keys.add(
          admission.admit(ONE_LANE, i, RecordTraffic.write(tidewell.subscription(i)).record(), 0));
    }
    return keys;
  }

  private Branch cutByArea(List<SubscriptionKey> keys, int pieces) {
    if (pieces == 1) {
      return new Branch.Leaf(++leaves);
    }
    double stretch = Math.cos(keys.getFirst().latE7() * Sphere.RADIANS_PER_E7);
    boolean tall =
        spread(keys, SubscriptionKey::latE7) > spread(keys, SubscriptionKey::lonE7) * stretch;
    ToIntFunction<SubscriptionKey> coordinate =
        tall ? SubscriptionKey::latE7 : SubscriptionKey::lonE7;
    keys.sort(Comparator.comparingInt(coordinate));
    int low = pieces / 2;
    int middle = (int) ((long) keys.size() * low / pieces);
    int at = coordinate.applyAsInt(keys.get(middle));
    return new Branch.Fork(
        tall ? new Split.Latitude(at) : new Split.Longitude(at),
        cutByArea(new ArrayList<>(keys.subList(0, middle)), low),
        cutByArea(new ArrayList<>(keys.subList(middle, keys.size())), pieces - low));
  }

  private static double spread(List<SubscriptionKey> keys, ToIntFunction<SubscriptionKey> along) {
    double mean = keys.stream().mapToInt(along).average().orElse(0);
    return keys.stream().mapToDouble(key -> Math.abs(along.applyAsInt(key) - mean)).sum();
  }

  /** Largest first, so the busiest words go to the first groups, one each. */
  private ToIntFunction<SubscriptionKey> byKeyword(List<SubscriptionKey> keys) {
    Int2IntLinkedOpenHashMap counts = new Int2IntLinkedOpenHashMap();
    keys.forEach(key -> counts.addTo(key.anchor(), 1));
    int[] anchors = counts.keySet().toIntArray();
    IntArrays.stableSort(anchors, (a, b) -> Integer.compare(counts.get(b), counts.get(a)));
    int[] sizes = new int[parts];
    Int2IntOpenHashMap groups = new Int2IntOpenHashMap();
    for (int anchor : anchors) {
      int smallest = IntStream.range(0, parts).reduce(0, (a, b) -> sizes[b] < sizes[a] ? b : a);
      sizes[smallest] += counts.get(anchor);
      groups.put(anchor, smallest + 1);
    }
    return key -> groups.getOrDefault(key.anchor(), hashed(key.anchor()));
  }
}
