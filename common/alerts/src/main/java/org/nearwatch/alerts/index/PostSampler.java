package org.nearwatch.alerts.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedReader;

/**
 * Draws a {@link OutputSample} by a glance at the feed about once a second. It does nothing unless
 * it is asked to. Confined to its loop.
 */
public final class PostSampler {
  /** A glance lasts for the first tick or heartbeat past this, so it has a few ticks. */
  private static final long GLANCE_MILLIS = 50;

  private static final int MEAN_PAUSE_MILLIS = 1000;

  /** Together they have about a thousand posts. */
  private static final int GLANCES = 30;

  private static final int POSTS_OF_A_GLANCE = 32;

  /** A glance is forgotten at this age, even if no others have been taken since. */
  private static final long KEPT_MILLIS = 2L * GLANCES * MEAN_PAUSE_MILLIS;

  private final Env env;
  private final List<Address> logs;
  private final ArrayDeque<Glance> glances = new ArrayDeque<>();
  private @Nullable Glance open;
  private boolean isDue;

  public PostSampler(Env env, List<Address> logs) {
    this.env = env;
    this.logs = new ArrayList<>(logs);
  }

  /**
   * Call it several times a second for as long as a sample is wanted. Says whether it has changed.
   */
  public boolean review() {
    long now = env.loop().nowMillis();
    boolean hasChanged = false;
    if (open != null && open.tookMillis > 0) {
      glances.add(open);
      if (glances.size() > GLANCES) {
        glances.remove();
      }
      open = null;
      hasChanged = true;
    }
    hasChanged |= glances.removeIf(old -> now - old.beganAtMillis > KEPT_MILLIS);
    if (open == null && !isDue) {
      isDue = true;
      // At random, so as not to fall into step with a writer.
      int pause = glances.isEmpty() ? 0 : env.loop().random().nextInt(2 * MEAN_PAUSE_MILLIS);
      env.loop().schedule(pause, this::glance);
    }
    return hasChanged;
  }

  private void glance() {
    isDue = false;
    Collections.rotate(logs, 1);
    open = new Glance();
  }

  /** Returns a new one, which the caller may hand to another thread. */
  public OutputSample sample() {
    double seconds = glances.stream().mapToLong(each -> each.tookMillis).sum() / 1e3;
    List<OutputSample.Drawn> drawn = new ArrayList<>();
    for (Glance glance : glances) {
      double perSecond = glance.seen / seconds / glance.posts.size();
      glance.posts.forEach(post -> drawn.add(new OutputSample.Drawn(post, perSecond)));
    }
    return new OutputSample(drawn);
  }

  private final class Glance implements FeedReader.Listener {
    private final FeedReader reader = new FeedReader(env, logs, FeedReader.NEWEST, this);
    private List<FedPost> posts = new ArrayList<>();
    private boolean hasBegun;
    private long beganAtMillis;
    private long tookMillis;
    private int seen;

    /** The first only starts the clock. */
    @Override
    public void onTick(Tick tick) {
      long now = env.loop().nowMillis();
      if (!hasBegun) {
        hasBegun = true;
        beganAtMillis = now;
        return;
      }
      FedPost.forEachIn(tick, posts::add);
      if (now - beganAtMillis >= GLANCE_MILLIS) {
        reader.close();
        tookMillis = now - beganAtMillis;
        List<FedPost> all = posts;
        seen = all.size();
        int kept = Math.min(seen, POSTS_OF_A_GLANCE);
        posts = IntStream.range(0, kept).mapToObj(i -> all.get(i * seen / kept)).toList();
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      open = null;
    }
  }
}
