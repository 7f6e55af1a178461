package org.nearwatch.lab.placement;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Schedule;
import org.nearwatch.workload.Script;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;

/** The workload as records, a tick at a time: first the loading, and then the run. */
final class RecordTraffic {
  private static final byte[] NONE = {};

  /** A post, a subscribe of a number, or, with no bytes, an unsubscribe of a number. */
  record Write(byte[] record, long number) {}

  private final Tidewell tidewell;
  private final Schedule schedule;

  /** The number of the subscription that is loaded at each turn. */
  private final LongUnaryOperator loadOrder;

  RecordTraffic(Tidewell tidewell, boolean sortedLoad) {
    this.tidewell = tidewell;
    schedule = tidewell.schedule();
    loadOrder = sortedLoad ? byPlace(tidewell) : LongUnaryOperator.identity();
  }

  /** By cells of about 90 km, row after row, as a file that is sorted by postal district. */
  private static LongUnaryOperator byPlace(Tidewell tidewell) {
    long[] sorted =
        LongStream.range(0, tidewell.options().subscriptions)
            .parallel()
            .map(
                number -> {
                  GeneratedSubscription each = tidewell.subscription(number);
                  long cell = ((long) (each.latE7() >> 23) << 10) + (each.lonE7() >> 23);
                  return cell << Integer.SIZE | number;
                })
            .sorted()
            .toArray();
    return turn -> (int) sorted[(int) turn];
  }

  /** How many whole seconds the loading takes. */
  int loadSeconds() {
    return IntStream.iterate(0, second -> second + 1)
        .filter(second -> schedule.loadedBefore(second) >= tidewell.options().subscriptions)
        .findFirst()
        .orElseThrow();
  }

  long newcomersBefore(int second) {
    return schedule.newcomersBefore(second);
  }

  /** The writes between two times, counted from the end of loading. */
  List<Write> between(long fromMillis, long toMillis) {
    if (fromMillis < 0) {
      return loading(loadSeconds() + fromMillis / 1e3, loadSeconds() + toMillis / 1e3);
    }
    List<Write> writes = new ArrayList<>();
    new Script(tidewell)
        .play(
            fromMillis,
            toMillis,
            new Script.Sink() {
              @Override
              public void post(GeneratedPost post) {
                writes.add(write(post));
              }

              @Override
              public void subscribe(GeneratedSubscription subscription) {
                writes.add(write(subscription));
              }

              @Override
              public void unsubscribe(long number) {
                writes.add(new Write(NONE, number));
              }
            });
    return writes;
  }

  private List<Write> loading(double from, double to) {
    List<Write> writes = new ArrayList<>();
    LongStream.range(schedule.loadedBefore(from), schedule.loadedBefore(to))
        .map(loadOrder)
        .forEach(number -> writes.add(write(tidewell.subscription(number))));
    LongStream.range(schedule.loadPostsBefore(from), schedule.loadPostsBefore(to))
        .forEach(number -> writes.add(write(tidewell.post(Schedule.FIRST_LOAD_POST + number))));
    return writes;
  }

  static Write write(GeneratedPost post) {
    byte[] words = Spelling.join(post.words(), Terms.WORD_GAP);
    return new Write(Records.post(post.latE7(), post.lonE7(), words, NONE), post.number());
  }

  static Write write(GeneratedSubscription each) {
    byte[] words =
        String.join(Character.toString(Terms.FIELD_GAP), each.keywords()).getBytes(UTF_8);
    return new Write(
        Records.subscribe(each.latE7(), each.lonE7(), each.k(), words, NONE), each.number());
  }
}
