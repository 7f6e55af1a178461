package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;

/**
 * Asks the log whether its feed had a given checksum at a position. A log that has forgotten writes
 * may have given that position out again. No answer comes while the log ends before it.
 */
public final class FeedCheck {
  /** Hears one of the two, once. */
  public interface Listener {
    void onCompared(boolean same);

    /** The position is trimmed or leapt over. The feed begins after {@code oldestPosition}. */
    void onGone(long oldestPosition);
  }

  private final FeedReader reader;

  public FeedCheck(Env env, List<Address> logs, long position, int checksum, Listener listener) {
    List<Address> sources = new ArrayList<>(logs);
    Collections.rotate(sources, env.loop().random().nextInt(sources.size()));
    reader =
        FeedReader.ofOutlines(
            env,
            sources,
            position,
            new FeedReader.Listener() {
              @Override
              public void onTick(Tick tick) {
                close();
                listener.onCompared(
                    tick.startPosition() >= position && tick.checksumBefore() == checksum);
              }

              @Override
              public void onTrimmed(long oldestPosition) {
                listener.onGone(oldestPosition);
              }
            });
  }

  /** The listener hears no more. */
  public void close() {
    reader.close();
  }
}
