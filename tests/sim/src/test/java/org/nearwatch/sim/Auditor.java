package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.ACKNOWLEDGED_WRITES_SURVIVE;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/** Reads back all that one log node keeps of the feed, and holds it to what was committed. */
final class Auditor implements FeedReader.Listener {
  private final Env env;
  private final Address source;
  private final Feed feed;
  private FeedReader reader;
  private long position;

  Auditor(Env env, Address source, Feed feed) {
    this.env = env;
    this.source = source;
    this.feed = feed;
    reader = new FeedReader(env, List.of(source), 0, this);
  }

  long position() {
    return position;
  }

  void close() {
    reader.close();
  }

  @Override
  public void onTick(Tick tick) {
    tick.forEach(
        (at, data, from, length) ->
            ACKNOWLEDGED_WRITES_SURVIVE.require(
                Arrays.equals(feed.stored(at), Arrays.copyOfRange(data, from, from + length)),
                () -> source + " has another record at " + at));
    position = tick.endPosition();
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    reader = new FeedReader(env, List.of(source), oldestPosition, this);
  }
}
