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

  /** The part of the heap that a sample may take. It has fewer posts if they are long. */
  private static final int HEAP_PART = 16;

  /** A glance is forgotten at this age, even if no others have been taken since. */
  private static final long KEPT_MILLIS = 2L * GLANCES * MEAN_PAUSE_MILLIS;

  private final Env env;
  private final List<Address> logs;
  private final ArrayDeque<Glance> glances = new ArrayDeque<>();
  private final long mostBytes;
  private @Nullable Glance open;
  private boolean isDue;

  public PostSampler(Env env, List<Address> logs, long heapBytes) {
    mostBytes = heapBytes / HEAP_PART;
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
      while (glances.size() > GLANCES || (glances.size() > 1 && bytes() > mostBytes)) {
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

  /** The most heap that its sample takes. */
  public long bytes() {
    return glances.stream().mapToLong(Glance::bytes).sum();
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

    /** It has one of each so many posts that it has seen. */
    private int stride = 1;

    long bytes() {
      return posts.stream().mapToLong(OutputSample::mostBytesOf).sum();
    }

    private boolean see(FedPost post) {
      if (seen++ % stride == 0) {
        posts.add(post);
        if (posts.size() > 1
            && (posts.size() > 2 * POSTS_OF_A_GLANCE || bytes() > 2 * mostBytes / GLANCES)) {
          stride *= 2;
          thinTo(Math.ceilDiv(posts.size(), 2));
        }
      }
      return true;
    }

    private void thinTo(int count) {
      List<FedPost> all = posts;
      posts = new ArrayList<>();
      IntStream.range(0, count).forEach(i -> posts.add(all.get(i * all.size() / count)));
    }

    /** The first only starts the clock. */
    @Override
    public void onTick(Tick tick) {
      long now = env.loop().nowMillis();
      if (!hasBegun) {
        hasBegun = true;
        beganAtMillis = now;
        return;
      }
      var _ = FedPost.visitIn(tick, 0, this::see);
      if (now - beganAtMillis >= GLANCE_MILLIS) {
        reader.close();
        tookMillis = now - beganAtMillis;
        long fitting = posts.size() * (mostBytes / GLANCES) / Math.max(1, bytes());
        thinTo(Math.min(posts.size(), Math.clamp(fitting, 1, POSTS_OF_A_GLANCE)));
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      open = null;
    }
  }
}
