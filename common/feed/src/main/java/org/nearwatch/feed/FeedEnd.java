package org.nearwatch.feed;

import java.util.List;
import org.nearwatch.core.plan.Losses;

/**
 * What a writer has heard of the feed's end, held against the retry window. A try that is stored a
 * window after it was sent may double a retry that the log has forgotten. No clock shows that in a
 * proxy or on a suspended machine, but positions do.
 *
 * <p>A try may be half a window old by this end, and this end a quarter old. The last quarter is
 * for the try's way to the log, and for earlier tries of the same write.
 */
public final class FeedEnd {
  /** Of 50 ms each. However small the window, an end stays good for 2 s at least. */
  private static final int BEATS_A_SAMPLE = 40;

  private long position;
  private int window;
  private int beats;

  /** The last position whose retry key the leader had forgotten when it spoke, or 0. */
  private long forgotten;

  private long lastSample;
  private long sampleBefore;

  FeedEnd() {}

  /** Whether a leader has spoken. Nothing else here means anything before that. */
  public boolean isKnown() {
    return window > 0;
  }

  public long position() {
    return position;
  }

  /** Whether a try comes too late, given a position that the feed had reached when it was sent. */
  public boolean isLongAfter(long seen) {
    return seen < Math.min(position - remembered() / 2, sampleBefore);
  }

  /** Whether a try is in time whenever it was sent. The positions in gaps fill no window. */
  public boolean reachesStart(List<Losses.Gap> gaps) {
    long skipped = gaps.stream().mapToLong(gap -> gap.before() - gap.after() - 1).sum();
    return forgotten == 0 && position - skipped <= window / 2;
  }

  /** A window that was widened brings back no key, so it takes a while to fill. */
  private long remembered() {
    return forgotten == 0 ? window : Math.min(window, position - forgotten);
  }

  /** Takes a new leader's word, and says whether the writer has been out of touch for too long. */
  boolean announced(long end, int retryWindow, long forgottenPosition) {
    long missed = end - position;
    boolean wasKnown = isKnown();
    window = retryWindow;
    forgotten = forgottenPosition;
    reached(end);
    boolean jumped = missed > remembered() / 4;
    if (jumped) {
      lastSample = end;
      sampleBefore = end;
    }
    return jumped && wasKnown;
  }

  void reached(long end) {
    position = Math.max(position, end);
  }

  void beat() {
    if (++beats == BEATS_A_SAMPLE) {
      beats = 0;
      sampleBefore = lastSample;
      lastSample = position;
    }
  }
}
