package org.nearwatch.lab.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.workload.Post;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Subscription;
import org.nearwatch.workload.Tidewell;

/**
 * The workload as ticks, with the hotspot still. Its groups, numbered from 1, divide the map into
 * equal counts of subscriptions, and neighbours have neighbouring numbers.
 */
final class AreaFeed {
  static final int TICKS_PER_SECOND = 100;

  private static final int SAMPLE_PER_GROUP = 300;

  /** Brings a post to about the 120 bytes that it has in a real feed. */
  private static final byte[] BODY = new byte[80];

  private final Tidewell workload;
  private final Branch groups;
  private final LongArrayList positionByNumber = new LongArrayList();
  private long number;
  private long position;
  private long posts;
  private int oldest;

  AreaFeed(Tidewell workload, int groupCount) {
    this.workload = workload;
    long sample = (long) SAMPLE_PER_GROUP * groupCount;
    groups =
        divide(
            LongStream.range(0, sample).mapToObj(workload::subscription).toList(), 1, groupCount);
  }

  private static Branch divide(List<Subscription> sample, int first, int count) {
    if (count == 1) {
      return new Branch.Leaf(first);
    }
    boolean tall = extent(sample, Subscription::latE7) > extent(sample, Subscription::lonE7);
    ToIntFunction<Subscription> axis = tall ? Subscription::latE7 : Subscription::lonE7;
    List<Subscription> sorted = sample.stream().sorted(Comparator.comparingInt(axis)).toList();
    int low = count / 2;
    int cut = sorted.size() / count * low;
    int at = axis.applyAsInt(sorted.get(cut));
    return new Branch.Fork(
        tall ? new Split.Latitude(at) : new Split.Longitude(at),
        divide(sorted.subList(0, cut), first, low),
        divide(sorted.subList(cut, sorted.size()), first + low, count - low));
  }

  private static long extent(List<Subscription> sample, ToIntFunction<Subscription> axis) {
    var range = sample.stream().mapToInt(axis).summaryStatistics();
    return (long) range.getMax() - range.getMin();
  }

  /** So many seconds of ticks at the given rates. */
  List<Tick> play(int seconds, int postRate, int subscribeRate, int unsubscribeRate) {
    return Stream.generate(
            () ->
                tick(
                    postRate / TICKS_PER_SECOND,
                    subscribeRate / TICKS_PER_SECOND,
                    unsubscribeRate / TICKS_PER_SECOND))
        .limit((long) seconds * TICKS_PER_SECOND)
        .toList();
  }

  /** The next tick, with its changes spread evenly among its posts. The oldest leave first. */
  Tick tick(int postCount, int subscribes, int unsubscribes) {
    WireWriter out = new WireWriter();
    long start = position;
    long slots = Math.max(postCount, Math.max(subscribes, unsubscribes));
    for (long slot = 0; slot < slots; slot++) {
      if (isDue(slot, slots, subscribes)) {
        append(out, subscribe());
      }
      if (isDue(slot, slots, unsubscribes) && oldest < positionByNumber.size()) {
        append(out, unsubscribe());
      }
      if (isDue(slot, slots, postCount)) {
        Post post = workload.post(posts++, 0);
        append(out, Records.post(post.latE7(), post.lonE7(), spell(post.words(), " "), BODY));
      }
    }
    long millis = ++number * 1000 / TICKS_PER_SECOND;
    return new Tick(number, position, millis, (int) (position - start), out.array(), 0, out.size());
  }

  private static boolean isDue(long slot, long slots, int count) {
    return (slot + 1) * count / slots > slot * count / slots;
  }

  private void append(WireWriter out, byte[] record) {
    out.bytes(record);
    position++;
  }

  private byte[] subscribe() {
    Subscription next = workload.subscription(positionByNumber.size());
    positionByNumber.add(position + 1);
    byte[] keywords = spell(next.words(), "\n");
    return stamped(Records.subscribe(next.latE7(), next.lonE7(), next.k(), keywords, new byte[0]));
  }

  private byte[] unsubscribe() {
    Subscription gone = workload.subscription(oldest);
    long made = positionByNumber.getLong(oldest++);
    return stamped(
        Records.unsubscribe(new SubscriptionKey(made, gone.latE7(), gone.lonE7(), 0, 0)));
  }

  private byte[] stamped(byte[] record) {
    Records.stamp(record, 0, 0, 0, groups.locate(Records.key(record, 0, position + 1)));
    return record;
  }

  private static byte[] spell(int[] words, String gap) {
    return String.join(gap, Spelling.of(words)).getBytes(UTF_8);
  }
}
