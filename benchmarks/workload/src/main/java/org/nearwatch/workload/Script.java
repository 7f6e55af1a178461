package org.nearwatch.workload;

import static org.nearwatch.workload.Schedule.FIRST_LOAD_POST;
import static org.nearwatch.workload.Schedule.FIRST_SURGE_SUBSCRIPTION;

import java.util.function.DoubleToLongFunction;
import java.util.function.LongConsumer;

/** Plays the whole workload in time order, to the millisecond, without waiting. */
public final class Script {
  /** Receives the writes. */
  public interface Sink {
    /** Takes a post. */
    void post(GeneratedPost post);

    /** Takes a new subscription. */
    void subscribe(GeneratedSubscription subscription);

    /** Drops the live subscription that has this number. */
    void unsubscribe(long number);
  }

  private final Tidewell tidewell;
  private final Schedule schedule;

  /** Makes the script of a workload. */
  public Script(Tidewell tidewell) {
    this.tidewell = tidewell;
    schedule = tidewell.schedule();
  }

  /** Plays the loading of all subscriptions, with the posts that flow meanwhile. */
  public void load(Sink sink) {
    long total = tidewell.options().subscriptions;
    for (long millis = 0; schedule.loadedBefore(millis / 1e3) < total; millis++) {
      due(millis, schedule::loadedBefore, n -> sink.subscribe(tidewell.subscription(n)));
      due(millis, schedule::loadPostsBefore, n -> sink.post(tidewell.post(FIRST_LOAD_POST + n)));
    }
  }

  /** Plays what is due from one time after loading up to, but not at, another. */
  public void play(long fromMillis, long toMillis, Sink sink) {
    long loaded = tidewell.options().subscriptions;
    for (long millis = fromMillis; millis < toMillis; millis++) {
      due(
          millis,
          schedule::newcomersBefore,
          n -> sink.subscribe(tidewell.subscription(loaded + n)));
      due(millis, schedule::newcomersBefore, sink::unsubscribe);
      due(
          millis,
          schedule::surgeArrivalsBefore,
          n -> sink.subscribe(tidewell.surgeSubscription(n)));
      due(
          millis,
          schedule::surgeDeparturesBefore,
          n -> sink.unsubscribe(FIRST_SURGE_SUBSCRIPTION + n));
      due(millis, schedule::postsBefore, n -> sink.post(tidewell.post(n)));
    }
  }

  private static void due(long millis, DoubleToLongFunction countBefore, LongConsumer action) {
    long end = countBefore.applyAsLong((millis + 1) / 1e3);
    for (long n = countBefore.applyAsLong(millis / 1e3); n < end; n++) {
      action.accept(n);
    }
  }
}
