package org.nearwatch.engine;

import org.nearwatch.core.record.RecordBatch;

/**
 * Takes a batch's posts through the index, to the results that they may change.
 *
 * <p>Each word of a post is a <em>probe</em>, and leads by a chain of cache misses from the table
 * to a list, to leaves, and to {@link Candidates}. So each link is a stage with a queue. A full
 * queue is warmed at once and then worked through, and the misses overlap instead of adding up.
 *
 * <p>An instance lasts for one run, of posts or of removes. A remove takes the way of its post.
 */
final class Push {
  /** A probe that touches less than one in so many of its list's leaves meets no crowd. */
  private static final int CROWD_SHARE = 16;

  /** For each of {@link Tuning#pullAtVisits}: twice what a leaf holds. See {@link #isBusy}. */
  private static final int CANDIDATES_A_LEAF = 2 * Leaves.MOST;

  private final Queues q = Queues.ofThisThread();
  private final RecordBatch batch;
  private final TermIndex index;
  private final Summaries summaries;
  private final Candidates candidates;
  private final Pull pull;
  private final Judge judge;
  private final boolean hasFiltered;
  private final long busyCandidatesALeaf;
  private int crowdLeaves;
  private int bucket = -1;
  private long candidatesBeforeBucket;
  private int probes;

  Push(
      RecordBatch batch,
      Store store,
      TermIndex index,
      Judge judge,
      Summaries summaries,
      Tuning tuning,
      boolean removing) {
    this.judge = judge;
    this.batch = batch;
    this.index = index;
    this.summaries = summaries;
    hasFiltered = store.subscriptions.hasFiltered();
    candidates = new Candidates(q, batch, store, index, judge, summaries, removing);
    Arena arena = store.subscriptions.arena;
    pull =
        new Pull(
            batch, arena, index, judge, candidates, summaries, tuning.pullAtVisits(), removing);
    crowdLeaves = tuning.crowdLeaves();
    boolean isOneTicksPosts = store.subscriptions.hasSpared() && !removing;
    busyCandidatesALeaf = isOneTicksPosts ? (long) CANDIDATES_A_LEAF * tuning.pullAtVisits() : 0;
  }

  /** Takes so many words, which are in the order of their posts. */
  void run(int[] words, int count) {
    // A batch that threw may have left hits behind.
    q.visits.clear();
    q.candidates.clear();
    q.words.sort(words, count);
    for (int i = 0; i < count; i++) {
      addProbe(q.words.sorted(i));
    }
    runProbes();
    crowdLeaves = Integer.MAX_VALUE;
    pull.finish(this);
    runProbes();
  }

  /** This may move subscriptions to the other index, so the batch must have been through both. */
  void setGates() {
    candidates.setGates();
  }

  void addProbe(int word) {
    q.word[probes] = word;
    q.term[probes] = q.words.term(word);
    if (++probes == Queues.PROBES) {
      runProbes();
    }
  }

  private void runProbes() {
    int found = findLists();
    index.slab.warm(q.list, found, Slab.WARM_BYTES);
    describe(found);
    for (int probe = 0; probe < found; probe++) {
      summaries.noteProbes(index, q.term[probe], q.list[probe], 1);
      if (index.labels.hasDirectory(q.list[probe])) {
        scanDirectory(probe);
      } else if (q.visits.add(probe, Blocks.NONE, 1)) {
        runVisits();
      }
    }
    runVisits();
    probes = 0;
  }

  /** Keeps the probes whose terms have lists, and returns their number. */
  private int findLists() {
    index.lists.warm(q.term, probes);
    int found = 0;
    for (int i = 0; i < probes; i++) {
      int list = index.lists.get(q.term[i]);
      q.word[found] = q.word[i];
      q.term[found] = q.term[i];
      q.list[found] = list;
      found += list == Blocks.NONE ? 0 : 1;
    }
    return found;
  }

  private void describe(int count) {
    for (int probe = 0; probe < count; probe++) {
      int word = q.word[probe];
      q.post[probe] = q.words.post(word);
      q.point[3 * probe] = q.words.x(word);
      q.point[3 * probe + 1] = q.words.y(word);
      q.point[3 * probe + 2] = q.words.z(word);
      q.hasListWord[probe] = q.words.isKeptBy(index.labels, q.list[probe], batch, word);
    }
  }

  private void scanDirectory(int probe) {
    Directories directories = index.directories;
    int directory = index.labels.root(q.list[probe]);
    int count = directories.count(directory);
    int blocks = (count + Scan.WIDTH - 1) / Scan.WIDTH;
    if (blocks > q.touched.length) {
      q.touched = new long[2 * blocks];
    }
    // A word's probes come together. Warming directories of one block too measured 1% slower.
    if (blocks > 1 && (probe == 0 || q.list[probe] != q.list[probe - 1])) {
      directories.warm(directory);
    }
    int x = q.point[3 * probe];
    int y = q.point[3 * probe + 1];
    int z = q.point[3 * probe + 2];
    int leaves = 0;
    for (int block = 0; block != blocks; block++) {
      q.touched[block] = directories.holding(directory, block * Scan.WIDTH, x, y, z);
      leaves += Long.bitCount(q.touched[block]);
    }
    if (isBusy(q.term[probe], count)
        && leaves >= crowdLeaves
        && leaves * CROWD_SHARE >= count
        && leaves - pickyLeavesTouched(directory) >= crowdLeaves) {
      pull.add(
          q.list[probe],
          q.term[probe],
          new Pull.Probe(q.post[probe], q.word[probe], q.hasListWord[probe], leaves));
      return;
    }
    int links = directories.link(directory, 0);
    for (int block = 0; block != blocks; block++) {
      if (q.visits.add(probe, links + block * Scan.WIDTH, q.touched[block])) {
        runVisits();
      }
    }
  }

  /**
   * Whether a word has cost enough in this run for the rest of its probes to be set aside. With
   * spares a run is one tick, in which a surge's word has too few posts for a pull to pay. So it
   * must first have met its list several times over, as in a burst. See journal/matcher-surge.md.
   */
  private boolean isBusy(int term, int leaves) {
    // The probes of words that share a bucket are mixed, so they are counted together.
    if (q.words.bucket(term) != bucket) {
      bucket = q.words.bucket(term);
      candidatesBeforeBucket = judge.candidates;
    }
    return judge.candidates - candidatesBeforeBucket >= busyCandidatesALeaf * leaves;
  }

  /** These are no crowd: their gates take less to pass than their records to read. */
  private int pickyLeavesTouched(int directory) {
    int touched = 0;
    int last = index.directories.search(directory, Curve.LAST_PICKY);
    for (int i = index.directories.search(directory, Curve.FIRST_PICKY) + 1; i <= last; i++) {
      touched += (int) (q.touched[i / Scan.WIDTH] >>> (i % Scan.WIDTH)) & 1;
    }
    return touched;
  }

  private void runVisits() {
    int count = q.visits.take(q.visitor, q.link);
    findLeaves(count);
    // More than the scan reads, so that most candidates' addresses come with it.
    index.slab.warm(q.leaf, count, Slab.WARM_BYTES);
    if (hasFiltered) {
      warmGates(count);
    }
    for (int visit = 0; visit < count; ) {
      visit = scanLeaves(visit, count);
      candidates.run();
    }
  }

  private void warmGates(int count) {
    int gated = 0;
    for (int visit = 0; visit < count; visit++) {
      q.part[gated] = index.leaves.gates(q.leaf[visit]);
      gated += index.leaves.isGated(q.leaf[visit]) ? 1 : 0;
    }
    index.slab.warm(q.part, gated, Slab.WARM_BYTES);
  }

  private void findLeaves(int count) {
    for (int visit = 0; visit < count; visit++) {
      int link = q.link[visit];
      q.leaf[visit] =
          link == Blocks.NONE ? index.labels.root(q.list[q.visitor[visit]]) : index.slab.ints[link];
    }
  }

  /** Scans until there are enough candidates, and returns the next visit. */
  private int scanLeaves(int from, int to) {
    for (int visit = from; visit < to; visit++) {
      int leaf = q.leaf[visit];
      int at = 3 * q.visitor[visit];
      long hits = index.leaves.holding(leaf, q.point[at], q.point[at + 1], q.point[at + 2]);
      if (index.leaves.isGated(leaf)) {
        judge.gated += Long.bitCount(hits);
        hits =
            q.gates.admit(
                batch, q.post[q.visitor[visit]], index.slab, index.leaves.gates(leaf), hits);
      }
      if (q.candidates.add(visit, Leaves.cell(leaf, 0), hits)) {
        return visit + 1;
      }
    }
    return to;
  }
}
