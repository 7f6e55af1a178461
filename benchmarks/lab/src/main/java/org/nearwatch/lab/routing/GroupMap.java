package org.nearwatch.lab.routing;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Tidewell;

/** Groups, numbered from 1, that divide the map into equal counts of subscriptions. */
final class GroupMap {
  /** Enough pins to cut the groups about evenly. */
  private static final int SAMPLE_A_GROUP = 200;

  /** So many neighbouring groups share their matchers, as the planner's packing roughly does. */
  private static final int RUN = 4;

  final int count;

  /** By group: a subscription near its middle. */
  final GeneratedSubscription[] middles;

  private final Branch root;

  GroupMap(Tidewell workload, int count) {
    this.count = count;
    middles = new GeneratedSubscription[count + 1];
    LongStream sample = LongStream.range(0, (long) SAMPLE_A_GROUP * count);
    root = divide(sample.mapToObj(workload::subscription).toList(), 1, count);
  }

  private Branch divide(List<GeneratedSubscription> sample, int first, int groups) {
    boolean tall =
        extent(sample, GeneratedSubscription::latE7) > extent(sample, GeneratedSubscription::lonE7);
    ToIntFunction<GeneratedSubscription> axis =
        tall ? GeneratedSubscription::latE7 : GeneratedSubscription::lonE7;
    List<GeneratedSubscription> sorted =
        sample.stream().sorted(Comparator.comparingInt(axis)).toList();
    if (groups == 1) {
      middles[first] = sorted.get(sorted.size() / 2);
      return new Branch.Leaf(first);
    }
    int low = groups / 2;
    int cut = sorted.size() / groups * low;
    int at = axis.applyAsInt(sorted.get(cut));
    return new Branch.Fork(
        tall ? new Split.Latitude(at) : new Split.Longitude(at),
        divide(sorted.subList(0, cut), first, low),
        divide(sorted.subList(cut, sorted.size()), first + low, groups - low));
  }

  private static long extent(
      List<GeneratedSubscription> sample, ToIntFunction<GeneratedSubscription> axis) {
    var range = sample.stream().mapToInt(axis).summaryStatistics();
    return (long) range.getMax() - range.getMin();
  }

  int groupOf(GeneratedSubscription subscription) {
    return root.locate(new SubscriptionKey(1, subscription.latE7(), subscription.lonE7(), 0, 0));
  }

  /** For each matcher, the groups of which it has one of the two copies. */
  int[][] deal(int matchers) {
    return IntStream.range(0, matchers)
        .mapToObj(
            matcher ->
                IntStream.rangeClosed(1, count)
                    .filter(group -> holds(matcher, (group - 1) / RUN, matchers))
                    .toArray())
        .toArray(int[][]::new);
  }

  private static boolean holds(int matcher, int run, int matchers) {
    int other = run + 1 + run / matchers % (matchers - 1);
    return matcher == run % matchers || matcher == other % matchers;
  }
}
