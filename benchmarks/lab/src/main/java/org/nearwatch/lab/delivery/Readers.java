package org.nearwatch.lab.delivery;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Results;

/** Renders the streams of a run as a gateway would, and counts what their readers get. */
final class Readers {
  /** How many waits lasted each number of milliseconds. */
  static final class Waits {
    private final long[] counts = new long[2000];
    private long all;

    private void add(long millis) {
      counts[(int) Math.min(millis, counts.length - 1)]++;
      all++;
    }

    int percentile(int percent) {
      int millis = 0;
      for (long below = counts[0]; below * 100 < all * percent; below += counts[millis]) {
        millis++;
      }
      return millis;
    }
  }

  /** For each result but a first: the age of its nearest new post. */
  final Waits changes = new Waits();

  /** For each first result: the age of its subscribe. */
  final Waits firsts = new Waits();

  long results;
  long progresses;
  long writes;

  private final LongUnaryOperator ageMillis;
  private final JsonOut out = new JsonOut();
  private final Results renderer = new Results();

  /** {@code ageMillis} gives the time since the end of the tick that has a position. */
  Readers(LongUnaryOperator ageMillis) {
    this.ageMillis = ageMillis;
  }

  /** {@code opened} is the feed's position when the stream is opened. */
  EventSink sink(Events events, long opened) {
    boolean[] begun = new boolean[events.keys().size()];
    return new EventSink() {
      @Override
      public void result(int index, long position, long[] order, List<SharedPost> matches) {
        results++;
        events.result(out, renderer, index, position, order, matches);
        if (begun[index]) {
          changes.add(ageMillis.applyAsLong(matches.getFirst().position()));
        } else {
          firsts.add(ageMillis.applyAsLong(opened));
          begun[index] = true;
        }
      }

      @Override
      public long touch(int index) {
        return events.touch(index);
      }

      @Override
      public void end(int index, long position, Ending reason) {
        throw new IllegalStateException("no subscription ends in this run");
      }

      @Override
      public void progress(long position) {
        progresses++;
        events.flush(out);
        Events.progress(out, position, null);
      }

      @Override
      public void flush() {
        writes++;
        events.flush(out);
        out.clear();
      }

      @Override
      public boolean isWritable() {
        return true;
      }

      @Override
      public void finished() {}

      @Override
      public void refused(String reason) {
        throw new IllegalStateException(reason);
      }
    };
  }
}
