package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.Z;

import org.nearwatch.core.record.RecordBatch;

/**
 * Takes a batch's posts through the index, to the results that they may change.
 *
 * <p>Each word of a post is a <em>probe</em>, and leads by a chain of cache misses from the table
 * to a list, to leaves, and to candidates. So each link is a stage with a queue. A full queue is
 * warmed at once and then worked through, and the misses overlap instead of adding up.
 *
 * <p>A candidate's ball is tightened as it is met, whether or not the post got in. The same
 * subscription's other balls stay too wide until a post falls into them, which costs at most the
 * one miss that updating them at once would have.
 *
 * <p>An instance lasts for one batch.
 */
final class Push {
  // The length at which each queue is worked through.
  private static final int PROBES = 256;
  private static final int VISITS = 64;
  private static final int CANDIDATES = 96;

  // The cache lines warmed for each item. Reading its exact size first costs more than it saves.
  private static final int LIST_LINES = 5;
  private static final int LEAF_LINES = 7;
  private static final int RECORD_LINES = 5;

  /** A probe that touches less than one in so many of its list's leaves meets no crowd. */
  private static final int CROWD_SHARE = 16;

  /** The leaf of a candidate whose list has no directory. */
  private static final int NO_LEAF = -1;

  /**
   * The queues, which are empty between batches. A thread's engines share them, so they take no
   * room in an engine and stay in the cache.
   */
  private static final class Queues {
    final int[] post = new int[PROBES];
    final int[] word = new int[PROBES];
    final int[] term = new int[PROBES];
    final int[] list = new int[PROBES];
    final int[] point = new int[3 * PROBES];

    final int[] visitProbe = new int[VISITS + Scan.WIDTH];
    final int[] visitLeaf = new int[VISITS + Scan.WIDTH];
    final int[] visitRun = new int[VISITS + Scan.WIDTH];

    final int[] candidateProbe = new int[CANDIDATES + Scan.WIDTH];
    final int[] candidateLeaf = new int[CANDIDATES + Scan.WIDTH];
    final int[] candidateCell = new int[CANDIDATES + Scan.WIDTH];
    final int[] candidateRecord = new int[CANDIDATES + Scan.WIDTH];

    final Words words = new Words();
    long[] touched = new long[1];
  }

  private static final ThreadLocal<Queues> QUEUES = ThreadLocal.withInitial(Queues::new);

  private final Queues queues = QUEUES.get();
  private final RecordBatch batch;
  private final TermIndex index;
  private final Arena runs;
  private final Arena records;
  private final Scan scan;
  private final Judge judge;
  private final Summaries summaries;
  private final Pull pull;

  private int crowdLeaves;
  private int probes;
  private int visits;
  private int candidates;

  Push(RecordBatch batch, Store store, Judge judge, Summaries summaries, Tuning tuning) {
    this.batch = batch;
    this.index = store.index;
    this.runs = index.runs.arena;
    this.records = store.subscriptions.arena;
    this.scan = index.scan;
    this.judge = judge;
    this.summaries = summaries;
    this.pull = new Pull(batch, store, judge, summaries, tuning.pullAtVisits());
    this.crowdLeaves = tuning.crowdLeaves();
  }

  /** Matches the posts among the picks. */
  void run(int[] picks, int count) {
    Words words = queues.words;
    words.sort(batch, picks, count);
    for (int i = 0; i < words.size(); i++) {
      if (!words.isRepeat(batch, i)) {
        addProbe(words.post(i), words.word(i));
      }
    }
    runProbes();
    crowdLeaves = Integer.MAX_VALUE;
    pull.finish(this);
    runProbes();
  }

  void addProbe(int post, int word) {
    queues.post[probes] = post;
    queues.word[probes] = word;
    queues.term[probes] = batch.term(word);
    if (++probes == PROBES) {
      runProbes();
    }
  }

  private void runProbes() {
    Queues q = queues;
    index.lists.warm(q.term, probes);
    int found = 0;
    for (int i = 0; i < probes; i++) {
      int list = index.lists.get(q.term[i]);
      q.post[found] = q.post[i];
      q.word[found] = q.word[i];
      q.term[found] = q.term[i];
      q.list[found] = list;
      found += list == Arena.NONE ? 0 : 1;
    }
    runs.warm(q.list, found, LIST_LINES);
    for (int probe = 0; probe < found; probe++) {
      scanList(probe);
    }
    runVisits();
    runCandidates();
    probes = 0;
  }

  private void scanList(int probe) {
    Queues q = queues;
    int post = q.post[probe];
    double[] vector = batch.vector(post);
    for (int axis = 0; axis < 3; axis++) {
      q.point[3 * probe + axis] = Balls.coordinate(vector[3 * post + axis]);
    }
    int list = q.list[probe];
    if (index.runs.isDirectory(list)) {
      scanDirectory(probe, list);
    } else {
      scanEntries(probe, NO_LEAF, list);
    }
  }

  private boolean hasListWord(int probe) {
    int word = queues.word[probe];
    int from = batch.termFrom(word);
    byte[] data = batch.array(queues.post[probe]);
    return index.keeps(queues.list[probe], data, from, batch.termTo(word) - from);
  }

  private void scanDirectory(int probe, int directory) {
    Queues q = queues;
    byte[] page = runs.page(directory);
    int at = Arena.at(directory);
    int columns = Runs.columns(page, at);
    int stride = Runs.stride(page, at);
    int count = Runs.count(page, at);
    int blocks = Math.ceilDiv(count, Scan.WIDTH);
    if (blocks > q.touched.length) {
      q.touched = new long[2 * blocks];
    }
    int x = q.point[3 * probe];
    int y = q.point[3 * probe + 1];
    int z = q.point[3 * probe + 2];
    int leaves = 0;
    for (int block = 0; block < blocks; block++) {
      int first = block * Scan.WIDTH;
      int width = Math.min(Scan.WIDTH, count - first);
      q.touched[block] = scan.touching(page, columns + 4 * first, stride, width, x, y, z, 0);
      leaves += Long.bitCount(q.touched[block]);
    }
    if (leaves >= crowdLeaves && leaves * CROWD_SHARE >= count) {
      pull.add(directory, q.post[probe], q.word[probe], hasListWord(probe), leaves);
      return;
    }
    for (int block = 0; block < blocks; block++) {
      for (long hits = q.touched[block]; hits != 0; hits &= hits - 1) {
        int leaf = block * Scan.WIDTH + Long.numberOfTrailingZeros(hits);
        q.visitProbe[visits] = probe;
        q.visitLeaf[visits++] = leaf;
      }
      if (visits >= VISITS) {
        runVisits();
      }
    }
  }

  private void runVisits() {
    Queues q = queues;
    for (int i = 0; i < visits; i++) {
      q.visitRun[i] = index.runs.get(q.list[q.visitProbe[i]], TARGET, q.visitLeaf[i]);
    }
    runs.warm(q.visitRun, visits, LEAF_LINES);
    for (int i = 0; i < visits; i++) {
      scanEntries(q.visitProbe[i], q.visitLeaf[i], q.visitRun[i]);
    }
    visits = 0;
  }

  private void scanEntries(int probe, int leaf, int run) {
    Queues q = queues;
    byte[] page = runs.page(run);
    int at = Arena.at(run);
    int columns = Runs.columns(page, at);
    int stride = Runs.stride(page, at);
    long hits =
        scan.touching(
            page,
            columns,
            stride,
            Runs.count(page, at),
            q.point[3 * probe],
            q.point[3 * probe + 1],
            q.point[3 * probe + 2],
            0);
    for (; hits != 0; hits &= hits - 1) {
      int cell = columns + 4 * Long.numberOfTrailingZeros(hits);
      q.candidateProbe[candidates] = probe;
      q.candidateLeaf[candidates] = leaf;
      q.candidateCell[candidates] = Arena.within(run, cell + Z * stride);
      q.candidateRecord[candidates++] = Arena.within(run, cell + TARGET * stride);
    }
    if (candidates >= CANDIDATES) {
      runCandidates();
    }
  }

  private void runCandidates() {
    Queues q = queues;
    runs.gather(q.candidateRecord, candidates);
    records.warm(q.candidateRecord, candidates, RECORD_LINES);
    boolean hasListWord = false;
    int previous = -1;
    for (int i = 0; i < candidates; i++) {
      int probe = q.candidateProbe[i];
      if (probe != previous) {
        hasListWord = hasListWord(probe);
        previous = probe;
      }
      int record = q.candidateRecord[i];
      judge.offer(records.page(record), Arena.at(record), batch, q.post[probe], hasListWord);
    }
    tightenCandidates();
    candidates = 0;
  }

  private void tightenCandidates() {
    Queues q = queues;
    int shrunk = 0;
    for (int i = 0; i < candidates; i++) {
      int probe = q.candidateProbe[i];
      int leaf = q.candidateLeaf[i];
      int record = q.candidateRecord[i];
      double bound = Subscriptions.bound(records.page(record), Arena.at(record));
      boolean changed =
          summaries.tighten(index, q.term[probe], q.list[probe], q.candidateCell[i], bound);
      // The front of the queue is spent, and takes the leaves to refit.
      q.candidateProbe[shrunk] = probe;
      q.candidateLeaf[shrunk] = leaf;
      shrunk += changed && leaf != NO_LEAF ? 1 : 0;
    }
    for (int i = 0; i < shrunk; i++) {
      int probe = q.candidateProbe[i];
      int leaf = q.candidateLeaf[i];
      if (i == 0 || leaf != q.candidateLeaf[i - 1] || probe != q.candidateProbe[i - 1]) {
        index.leafBalls.refit(q.list[probe], leaf);
      }
    }
  }
}
