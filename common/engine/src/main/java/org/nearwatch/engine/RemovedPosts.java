package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;

/**
 * One word's removes in a batch, for a crowd to {@link Pull} from. A crowd is mostly of newcomers,
 * which can hold only the few of those posts that are younger still.
 */
final class RemovedPosts {
  /** Looking for so many posts by their ranks costs as much as reading a whole list. */
  private static final int FEW = 8;

  private final RecordBatch batch;
  private final Judge judge;
  private final Long2LongMap all;

  // Those of the newest posts first.
  private final int[] removes;
  private final long[] posts;

  RemovedPosts(RecordBatch batch, List<Pull.Probe> probes, Judge judge) {
    this.batch = batch;
    this.judge = judge;
    var words = Queues.ofThisThread().words;
    removes = new int[probes.size()];
    Arrays.setAll(removes, i -> probes.get(i).post());
    IntArrays.quickSort(removes, (a, b) -> Long.compare(words.subject(b), words.subject(a)));
    posts = new long[removes.length];
    Arrays.setAll(posts, i -> words.subject(removes[i]));
    all = new Long2LongOpenHashMap(posts.length);
    for (int i = 0; i < posts.length; i++) {
      all.put(posts[i], batch.position(removes[i]));
    }
  }

  /** Takes whichever of the posts a subscription has out of its list. */
  void takeFrom(byte[] page, int at) {
    judge.candidates++;
    if (!Subscriptions.has(page, at, Subscriptions.SPARED)) {
      return;
    }
    long after = Subscriptions.after(page, at);
    if (posts.length > FEW && posts[FEW] > after) {
      judge.reaches.removeAll(page, at, all);
      return;
    }
    for (int i = 0; i < posts.length && posts[i] > after; i++) {
      long key = Judge.key(page, at, batch.vectors(), removes[i]);
      if (Subscriptions.mayLose(page, at, key, posts[i])) {
        judge.reaches.remove(page, at, key, posts[i], batch.position(removes[i]));
      }
    }
  }
}
