package org.nearwatch.engine;

import static org.nearwatch.engine.Runs.TARGET;
import static org.nearwatch.engine.Runs.Z;

import java.util.Arrays;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.wire.Bytes;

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
  private static final int PROBES = Integer.getInteger("probes", 256);
  private static final int VISITS = Integer.getInteger("visits", 64);
  private static final int CANDIDATES = Integer.getInteger("cands", 96);
  private static final int LW = Integer.getInteger("lw", 3),
      VW = Integer.getInteger("vw", 6),
      CW = Integer.getInteger("cw", 4);

  /** A probe meets a crowd if it touches this many leaves, and this share of its list's or more. */
  private static final int CROWD_LEAVES = 8;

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
    final boolean[] hasListWord = new boolean[PROBES];

    final int[] visitProbe = new int[VISITS + Scan.WIDTH];
    final int[] visitLeaf = new int[VISITS + Scan.WIDTH];
    final int[] visitRun = new int[VISITS + Scan.WIDTH];

    final int[] candidateProbe = new int[CANDIDATES + Scan.WIDTH];
    final int[] candidateLeaf = new int[CANDIDATES + Scan.WIDTH];
    final int[] candidateCell = new int[CANDIDATES + Scan.WIDTH];
    final int[] candidateRecord = new int[CANDIDATES + Scan.WIDTH];

    final int[] lastWordByTerm = new int[256];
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

  private boolean settingAside;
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
    this.settingAside = tuning.pullAtVisits() != Tuning.NEVER_PULL;
  }

  /** Adds a post. It may be matched at once, and is by the time that {@link #finish} returns. */
  void add(int post) {
    int first = batch.firstTerm(post);
    int end = batch.firstTerm(post + 1);
    for (int word = first; word < end; word++) {
      // A repeat would change nothing. This spares nearly all of them in constant time.
      int term = batch.term(word);
      int earlier = queues.lastWordByTerm[term & 0xff];
      queues.lastWordByTerm[term & 0xff] = word;
      if (Integer.compareUnsigned(earlier - first, word - first) >= 0
          || batch.term(earlier) != term
          || !sameWord(post, earlier, word)) {
        addProbe(post, word);
      }
    }
  }

  void finish() {
    runProbes();
    settingAside = false;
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

  private boolean sameWord(int post, int one, int other) {
    byte[] words = batch.array(post);
    return Arrays.equals(
        words,
        batch.termFrom(one),
        batch.termTo(one),
        words,
        batch.termFrom(other),
        batch.termTo(other));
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
    runs.warm(q.list, found, LW);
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
    int from = batch.termFrom(q.word[probe]);
    q.hasListWord[probe] =
        index.keeps(list, batch.array(post), from, batch.termTo(q.word[probe]) - from);
    if (index.runs.isDirectory(list)) {
      scanDirectory(probe, list);
    } else {
      scanEntries(probe, NO_LEAF, list);
    }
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
    if (leaves >= CROWD_LEAVES && leaves * CROWD_SHARE >= count && settingAside) {
      pull.add(directory, q.post[probe], q.word[probe], q.hasListWord[probe], leaves);
      return;
    }
    for (int block = 0; block < blocks; block++) {
      for (long hits = q.touched[block]; hits != 0; hits &= hits - 1) {
        int leaf = block * Scan.WIDTH + Long.numberOfTrailingZeros(hits);
        q.visitProbe[visits] = probe;
        q.visitLeaf[visits] = leaf;
        q.visitRun[visits++] = Bytes.getInt(page, columns + TARGET * stride + 4 * leaf);
      }
      if (visits >= VISITS) {
        runVisits();
      }
    }
  }

  private void runVisits() {
    Queues q = queues;
    runs.warm(q.visitRun, visits, VW);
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
      q.candidateRecord[candidates++] = Bytes.getInt(page, cell + TARGET * stride);
    }
    if (candidates >= CANDIDATES) {
      runCandidates();
    }
  }

  private void runCandidates() {
    Queues q = queues;
    records.warm(q.candidateRecord, candidates, CW);
    for (int i = 0; i < candidates; i++) {
      int probe = q.candidateProbe[i];
      int record = q.candidateRecord[i];
      judge.offer(
          records.page(record), Arena.at(record), batch, q.post[probe], q.hasListWord[probe]);
    }
    boolean shrunk = false;
    for (int i = 0; i < candidates; i++) {
      int probe = q.candidateProbe[i];
      int leaf = q.candidateLeaf[i];
      int record = q.candidateRecord[i];
      double bound = Subscriptions.bound(records.page(record), Arena.at(record));
      shrunk |= summaries.tighten(index, q.term[probe], q.list[probe], q.candidateCell[i], bound);
      if (i + 1 == candidates
          || q.candidateLeaf[i + 1] != leaf
          || q.candidateProbe[i + 1] != probe) {
        if (shrunk && leaf != NO_LEAF) {
          index.refit(q.list[probe], leaf);
        }
        shrunk = false;
      }
    }
    candidates = 0;
  }
}
