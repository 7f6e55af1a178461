package org.nearwatch.placement.meter;

import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.placement.cost.CostCause;
import org.nearwatch.placement.cost.CostModel;
import org.nearwatch.placement.cost.Work;
import org.nearwatch.placement.meter.GroupSample.Passed;

/**
 * Finds a cheap way to cut a group into pieces, one cut at a time.
 *
 * <p>A subscription's load is the chance that a post falls inside its radius and has one of its
 * keywords, taken over the horizon as the radius shrinks. The sum of those is the same however the
 * group is cut, so it decides only <em>where</em> a cut goes. <em>Which</em> cut is taken depends
 * on the posts that each side's summary would let through.
 */
final class SplitPricer {
  /**
   * A cut by area may let this many times more posts through. Radii shrink for as long as the cut
   * stands, and each shrinking makes a cut by area better and does nothing for the other.
   */
  private static final double KEYWORD_HANDICAP = 1.3;

  /** So that the samples' noise does not make strips, a cut along the longer side pays this. */
  private static final double STRIP_HANDICAP = 1.08;

  /** Pins this close together, about a kilometre, share the few cells of a summary's box. */
  private static final double TIGHT_E7 = 1e5;

  /** An anchor with more than this share of the load is given a side by name, not by hash. */
  private static final double NAMED_ANCHOR = 0.02;

  /** A cut must leave each side at least this share of what it was meant to get. */
  private static final double FAIR = 0.5;

  /** Some sampled subscriptions, and the sampled posts that reach them. */
  private record Part(int[] members, Passed passed, double weight, double load) {}

  private record Cut(Split split, Part low, Part high) {
    double load() {
      return low.load() + high.load();
    }
  }

  private final GroupSample sample;
  private final SplitAsk ask;
  private final RandomGenerator random;
  private final List<SplitOffer.Share> shares = new ArrayList<>();

  /** For each subscription, the load that follows it to any side, and what a cut evens out. */
  private final double[] ownLoads;

  private final double[] weights;
  private final double loadOfAPost;
  private final double loadOfATerm;
  private final Part whole;
  private double areaPrice;
  private double keywordPrice;

  SplitPricer(
      GroupSample sample, Work expected, CostModel model, SplitAsk ask, RandomGenerator random) {
    this.sample = sample;
    this.ask = ask;
    this.random = random;
    int count = sample.subscriptions.size();
    int[] members = IntStream.range(0, count).toArray();
    Passed passed = sample.letThrough(members, IntStream.range(0, sample.posts.size()).toArray());
    double postRate = expected.get(CostCause.PROBE) / Math.max(1, sample.posts.size());
    loadOfAPost = postRate * (model.seconds(CostCause.PROBE) + model.seconds(CostCause.RECEIPT));
    loadOfATerm = postRate * model.seconds(CostCause.TERM);
    double[] hits = sample.subscriptions.stream().mapToDouble(s -> hitRate(s, postRate)).toArray();
    double allHits = Arrays.stream(hits).sum();
    double total = model.cost(expected);
    double hitLoad =
        allHits == 0
            ? 0
            : model.cost(expected, Forecaster.HITS)
                + model.cost(expected, List.of(CostCause.GATE, CostCause.REMOVAL));
    // Posts that no sampled circle wants were sent for newcomers, who come wherever the others are.
    double evenLoad = Math.max(0, total - hitLoad - load(passed));
    double[] claims = sample.claims(loadOfAPost, loadOfATerm);
    double unclaimed = Math.max(0, total - hitLoad - Arrays.stream(claims).sum());
    ownLoads = new double[count];
    weights = new double[count];
    for (int i = 0; i < count; i++) {
      double ofHits = allHits == 0 ? 0 : hitLoad * hits[i] / allHits;
      ownLoads[i] = ofHits + evenLoad / count;
      weights[i] = ask.bySize() ? 1 : ofHits + claims[i] + unclaimed / count;
    }
    whole = part(members, passed);
  }

  /** A result that changes h times a second now changes {@code k ln(1 + hT/k)} times in T. */
  private static double hitRate(GroupSample.Subscription subscription, double postRate) {
    double perSlot =
        subscription.hits() * postRate * Forecaster.HORIZON_SECONDS / subscription.places();
    return subscription.places() * StrictMath.log1p(perSlot) / Forecaster.HORIZON_SECONDS;
  }

  SplitOffer offer() {
    Branch tree = divide(whole, ask.pieces());
    return new SplitOffer(ask.group(), tree, shares, areaPrice, keywordPrice);
  }

  private Branch divide(Part part, int pieces) {
    Cut cut = pieces > 1 && part.members().length > 1 ? cheapestCut(part, pieces) : null;
    if (cut == null) {
      double size = part.members().length / (double) Math.max(1, whole.members().length);
      shares.add(new SplitOffer.Share(whole.load() > 0 ? part.load() / whole.load() : size, size));
      return new Branch.Leaf(shares.size());
    }
    int low = Math.clamp(Math.round(pieces * cut.low().weight() / part.weight()), 1, pieces - 1);
    return new Branch.Fork(cut.split(), divide(cut.low(), low), divide(cut.high(), pieces - low));
  }

  private @Nullable Cut cheapestCut(Part part, int pieces) {
    double lowShare = Math.floorDiv(pieces, 2) / (double) pieces;
    Cut northSouth = cutAlong(part, lowShare, SubscriptionKey::latE7, Split.Latitude::new);
    Cut eastWest = cutAlong(part, lowShare, SubscriptionKey::lonE7, Split.Longitude::new);
    Cut area =
        isTall(part)
            ? cheaper(northSouth, eastWest, STRIP_HANDICAP)
            : cheaper(eastWest, northSouth, STRIP_HANDICAP);
    Cut keyword = ask.byKeyword() ? cut(part, lowShare, keywordSplit(part, lowShare)) : null;
    if (pieces == ask.pieces() && whole.load() > 0) {
      areaPrice = area == null ? 0 : area.load() / whole.load();
      keywordPrice = keyword == null ? 0 : keyword.load() / whole.load();
    }
    // A group that is merely large is young, and its wide radii flatter a cut by keyword. That is
    // trusted only where area has nothing to separate.
    Cut best =
        cheaper(
            area,
            ask.bySize() && area != null && !isTight(part) ? null : keyword,
            KEYWORD_HANDICAP);
    return best != null ? best : cut(part, 0, new Split.Hash(random.nextInt()));
  }

  private @Nullable Cut cheaper(@Nullable Cut usual, @Nullable Cut other, double handicap) {
    return usual == null || (other != null && traffic(other) * handicap < traffic(usual))
        ? other
        : usual;
  }

  /** The load of the posts that the sides receive, and a few more, so a handful decides nothing. */
  private double traffic(Cut cut) {
    return load(cut.low().passed()) + load(cut.high().passed()) + 16 * loadOfAPost;
  }

  /** Whether the subscriptions are spread further north to south than east to west. */
  private boolean isTall(Part part) {
    double latitude = key(part.members()[0]).latE7() * Sphere.RADIANS_PER_E7;
    return spread(part, SubscriptionKey::latE7)
        > spread(part, SubscriptionKey::lonE7) * StrictMath.cos(latitude);
  }

  private boolean isTight(Part part) {
    return middleHalf(part, SubscriptionKey::latE7) + middleHalf(part, SubscriptionKey::lonE7)
        < TIGHT_E7;
  }

  private double middleHalf(Part part, ToIntFunction<SubscriptionKey> coordinate) {
    int[] sorted =
        Arrays.stream(part.members()).map(i -> coordinate.applyAsInt(key(i))).sorted().toArray();
    return (double) sorted[3 * sorted.length / 4] - sorted[sorted.length / 4];
  }

  private double spread(Part part, ToIntFunction<SubscriptionKey> coordinate) {
    double mean = 0;
    for (int member : part.members()) {
      mean += coordinate.applyAsInt(key(member)) / (double) part.members().length;
    }
    double sum = 0;
    for (int member : part.members()) {
      sum += Math.abs(coordinate.applyAsInt(key(member)) - mean);
    }
    return sum;
  }

  private @Nullable Cut cutAlong(
      Part part,
      double lowShare,
      ToIntFunction<SubscriptionKey> coordinate,
      IntFunction<Split> splitAt) {
    long[] sorted = new long[part.members().length];
    Arrays.setAll(
        sorted,
        i -> (long) coordinate.applyAsInt(key(part.members()[i])) << 32 | part.members()[i]);
    Arrays.sort(sorted);
    double below = weights[(int) sorted[0]];
    int at = 1;
    while (at < sorted.length - 1
        && below + weights[(int) sorted[at]] / 2 < lowShare * part.weight()) {
      below += weights[(int) sorted[at++]];
    }
    long between = Math.ceilDiv((sorted[at - 1] >> 32) + (sorted[at] >> 32), 2);
    return cut(part, lowShare, splitAt.apply((int) between));
  }

  /** Deals the heavy anchors by name, heaviest first, and lets a hash even out the rest. */
  private Split keywordSplit(Part part, double lowShare) {
    Int2DoubleLinkedOpenHashMap byAnchor = new Int2DoubleLinkedOpenHashMap();
    for (int member : part.members()) {
      byAnchor.addTo(key(member).anchor(), weights[member] / part.weight());
    }
    int[] named =
        byAnchor
            .keySet()
            .intStream()
            .filter(anchor -> byAnchor.get(anchor) > NAMED_ANCHOR)
            .toArray();
    IntArrays.stableSort(named, (a, b) -> Double.compare(byAnchor.get(b), byAnchor.get(a)));
    IntArrayList low = new IntArrayList();
    IntArrayList high = new IntArrayList();
    double lowRoom = lowShare;
    double highRoom = 1 - lowShare;
    for (int anchor : named) {
      if (lowRoom >= highRoom) {
        low.add(anchor);
        lowRoom -= byAnchor.get(anchor);
      } else {
        high.add(anchor);
        highRoom -= byAnchor.get(anchor);
      }
    }
    double rest = lowRoom + highRoom;
    int restHigh = rest > 1e-9 ? Math.clamp(Math.round(256 * highRoom / rest), 0, 256) : 128;
    return new Split.Keyword(
        low.intStream().sorted().toArray(),
        high.intStream().sorted().toArray(),
        restHigh,
        random.nextInt());
  }

  /** Null if the split is too lopsided to be of use. A share of 0 accepts any two sides. */
  private @Nullable Cut cut(Part part, double lowShare, Split split) {
    IntArrayList lowMembers = new IntArrayList();
    IntArrayList highMembers = new IntArrayList();
    for (int member : part.members()) {
      (split.isHigh(key(member)) ? highMembers : lowMembers).add(member);
    }
    if (lowMembers.isEmpty() || highMembers.isEmpty()) {
      return null;
    }
    Part low = side(part, lowMembers.toIntArray());
    Part high = side(part, highMembers.toIntArray());
    boolean fair = Math.min(low.weight(), high.weight()) >= FAIR * lowShare * part.weight();
    return fair ? new Cut(split, low, high) : null;
  }

  private Part side(Part parent, int[] members) {
    return part(members, sample.letThrough(members, parent.passed().posts()));
  }

  private Part part(int[] members, Passed passed) {
    double weight = 0;
    double load = load(passed);
    for (int member : members) {
      weight += weights[member];
      load += ownLoads[member];
    }
    return new Part(members, passed, weight, load);
  }

  private double load(Passed passed) {
    return passed.posts().length * loadOfAPost + passed.furtherTerms() * loadOfATerm;
  }

  private SubscriptionKey key(int member) {
    return sample.subscriptions.get(member).key();
  }
}
