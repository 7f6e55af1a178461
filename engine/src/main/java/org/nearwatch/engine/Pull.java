package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.X;
import static org.nearwatch.engine.Runs.Y;
import static org.nearwatch.engine.Runs.Z;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;

/**
 * Lets a crowd fetch its posts, instead of having each post visit the crowd.
 *
 * <p>{@link Push} sets aside the probes that touch much of a list. Where a word has enough of them,
 * its list is walked once, and each subscription takes what it needs from the word's {@link
 * Nearest} posts: about k offers, most of which stay, and one cache miss for all of them. The other
 * probes go back to be pushed. An instance lasts for one batch.
 */
final class Pull {
  /** A word of a post, set aside. */
  record Probe(int post, int word, boolean hasListWord, int leaves) {}

  private final RecordBatch batch;
  private final Store store;
  private final Judge judge;
  private final Summaries summaries;
  private final int atVisits;

  private final List<Probe> probes = new ArrayList<>();

  /** For each probe its list, then its index, so that sorting groups them by word. */
  private final LongArrayList order = new LongArrayList();

  Pull(RecordBatch batch, Store store, Judge judge, Summaries summaries, int atVisits) {
    this.batch = batch;
    this.store = store;
    this.judge = judge;
    this.summaries = summaries;
    this.atVisits = atVisits;
  }

  /** Sets aside a probe that touches this many leaves of a directory. */
  void add(int directory, int post, int word, boolean hasListWord, int leaves) {
    order.add((long) directory << 32 | probes.size());
    probes.add(new Probe(post, word, hasListWord, leaves));
  }

  void finish(Push push) {
    long[] sorted = order.elements();
    Arrays.sort(sorted, 0, order.size());
    for (int next = 0; next < order.size(); ) {
      int directory = (int) (sorted[next] >>> 32);
      List<Probe> ofWord = new ArrayList<>();
      long visits = 0;
      for (; next < order.size() && sorted[next] >>> 32 == directory; next++) {
        ofWord.add(probes.get((int) sorted[next]));
        visits += ofWord.getLast().leaves();
      }
      if (visits >= (long) atVisits * store.index.runs.count(directory)) {
        walk(directory, batch.term(ofWord.getFirst().word()), ofWord);
      } else {
        ofWord.forEach(probe -> push.addProbe(probe.post(), probe.word()));
      }
    }
  }

  private void walk(int directory, int term, List<Probe> ofWord) {
    Runs runs = store.index.runs;
    Arena arena = store.subscriptions.arena;
    Nearest nearest = new Nearest(batch, ofWord, store.index.scan, judge);
    int[] indexes = new int[TermIndex.LEAF];
    int[] records = new int[TermIndex.LEAF];
    for (int leaf = 0; leaf < runs.count(directory); leaf++) {
      if (!isTouched(nearest, directory, leaf)) {
        continue;
      }
      int run = runs.get(directory, TARGET, leaf);
      int count = 0;
      for (int i = 0; i < runs.count(run); i++) {
        if (isTouched(nearest, run, i)) {
          indexes[count] = i;
          records[count++] = runs.get(run, TARGET, i);
        }
      }
      arena.warm(records, count, 5);
      for (int i = 0; i < count; i++) {
        byte[] page = arena.page(records[i]);
        int at = Arena.at(records[i]);
        nearest.offerTo(page, at);
        int cell = runs.cell(run, Z, indexes[i]);
        summaries.tighten(store.index, term, directory, cell, Subscriptions.bound(page, at));
      }
      store.index.leafBalls.refit(directory, leaf);
    }
  }

  private boolean isTouched(Nearest nearest, int run, int i) {
    Runs runs = store.index.runs;
    return nearest.anyInside(runs.get(run, X, i), runs.get(run, Y, i), runs.get(run, Z, i));
  }
}
