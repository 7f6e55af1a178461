package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.RecordBatch;

/**
 * Lets a crowd fetch its posts, instead of having each post visit the crowd.
 *
 * <p>{@link Push} sets aside the probes that touch much of a list. Where a word has enough of them,
 * its list is walked once, and each subscription takes what it needs from the word's {@link
 * Nearest} posts: about k offers, most of which stay, and one cache miss for all of them. The other
 * probes go back to be pushed. Removes are taken from {@link RemovedPosts}. An instance lasts for
 * one push.
 */
final class Pull {
  /** A word of a post, set aside, which touches so many leaves. */
  record Probe(int post, int word, boolean hasListWord, int leaves) {}

  private final RecordBatch batch;
  private final Arena arena;
  private final TermIndex index;
  private final Judge judge;
  private final Candidates candidates;
  private final Summaries summaries;
  private final int atVisits;
  private final boolean removing;

  private record Crowd(int term, List<Probe> probes) {}

  /** By list, in the order of their first probes. */
  private final Int2ObjectMap<Crowd> crowds = new Int2ObjectLinkedOpenHashMap<>(0);

  Pull(
      RecordBatch batch,
      Arena arena,
      TermIndex index,
      Judge judge,
      Candidates candidates,
      Summaries summaries,
      int atVisits,
      boolean removing) {
    this.removing = removing;
    this.batch = batch;
    this.arena = arena;
    this.index = index;
    this.judge = judge;
    this.candidates = candidates;
    this.summaries = summaries;
    this.atVisits = atVisits;
  }

  /** Sets aside a probe of a list that has a directory. */
  void add(int list, int term, Probe probe) {
    crowds.computeIfAbsent(list, (int _) -> new Crowd(term, new ArrayList<>())).probes.add(probe);
  }

  void finish(Push push) {
    for (var entry : crowds.int2ObjectEntrySet()) {
      int list = entry.getIntKey();
      Crowd crowd = entry.getValue();
      long visits = crowd.probes.stream().mapToLong(Probe::leaves).sum();
      if (visits >= (long) atVisits * index.directories.count(index.labels.root(list))) {
        walk(list, crowd.term, crowd.probes);
      } else {
        crowd.probes.forEach(probe -> push.addProbe(probe.word()));
      }
    }
  }

  private void walk(int list, int term, List<Probe> ofWord) {
    int directory = index.labels.root(list);
    Directories directories = index.directories;
    Leaves leaves = index.leaves;
    Nearest nearest = new Nearest(batch, ofWord, index.scan, candidates);
    RemovedPosts removed = removing ? new RemovedPosts(batch, ofWord, judge) : null;
    int[] cells = new int[Leaves.MOST];
    int[] records = new int[Leaves.MOST];
    for (int place = 0; place < directories.count(directory); place++) {
      if (!nearest.anyInside(directories.ball(directory, place))) {
        continue;
      }
      int leaf = directories.leaf(directory, place);
      int count = 0;
      for (int i = 0; i < leaves.count(leaf); i++) {
        if (nearest.anyInside(leaves.ball(leaf, i))) {
          cells[count] = Leaves.cell(leaf, i);
          records[count++] = leaves.record(leaf, i);
        }
      }
      candidates.warm(records, count);
      for (int i = 0; i < count; i++) {
        byte[] page = arena.page(records[i]);
        int at = Arena.at(records[i]);
        if (removed != null) {
          removed.takeFrom(page, at);
        } else {
          nearest.offerTo(page, records[i]);
        }
        int code = Subscriptions.code(page, at);
        int old = leaves.swapCode(cells[i], code);
        summaries.noteShrunk(index, term, list, old, code);
        candidates.follow(records[i], old, code);
      }
      directories.refit(directory, directories.link(directory, place));
    }
  }
}
