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

    /**
     * The position is trimmed, leapt over or in a hole. The feed has nothing up to {@code
     * oldestPosition}.
     */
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

              @Override
              public void onHole() {
                close();
                listener.onGone(0);
              }
            });
  }

  /**
   * Stops the node if the feed differs. Otherwise it runs {@code done}, if the log cannot tell too.
   */
  public static FeedCheck orStop(
      Env env, List<Address> logs, long position, int checksum, Runnable done) {
    Listener listener =
        new Listener() {
          @Override
          public void onCompared(boolean same) {
            if (!same) {
              throw new IllegalStateException(
                  ("the log has lost acknowledged writes: at position %d it has another feed than"
                       + " this node has seen. Use `nearwatch recover`, so that clients drop what"
                       + " they saw. Then start this node again, on an empty folder if this"
                       + " repeats")
                      .formatted(position));
            }
            done.run();
          }

          @Override
          public void onGone(long oldestPosition) {
            done.run();
          }
        };
    return new FeedCheck(env, logs, position, checksum, listener);
  }

  /** The listener hears no more. */
  public void close() {
    reader.close();
  }
}
