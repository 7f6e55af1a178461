package org.nearwatch.engine;

/**
 * What waits between the stages of a {@link Push} or a {@link Lookahead}. The queues are empty
 * between batches. A thread's engines share them, so they take no room in an engine and stay in the
 * cache.
 */
final class Queues {

  /** Not sensitive: 128 measured the same; see journal/engine-lean-probes.md. */
  static final int PROBES = 256;

  private static final ThreadLocal<Queues> OWN = ThreadLocal.withInitial(Queues::new);

  final BatchWords words = new BatchWords();
  final Gates gates = new Gates();
  final Lookahead lookahead = new Lookahead();

  /** The words that have passed a {@link Sieve}. */
  int[] sifted = {};

  /** Those that go with one of their post's {@link Values}. */
  int[] valued = {};

  int valuedCount;

  /** For each post in a sieve: its pick, and the {@link TermMarks} of its holders and values. */
  long[] marked = {};

  // For each probe. Its word is one of the words.
  final int[] word = new int[PROBES];
  final int[] term = new int[PROBES];
  final int[] list = new int[PROBES];
  final int[] post = new int[PROBES];
  final int[] point = new int[3 * PROBES];
  final boolean[] hasListWord = new boolean[PROBES];

  /** For one probe, a bit for each leaf of its directory. */
  long[] touched = new long[1];

  // For each visit of a probe to a leaf. A leaf that is a whole list has no link.
  final Hits visits = new Hits();
  final int[] visitor = new int[Hits.MOST];
  final int[] link = new int[Hits.MOST];
  final int[] leaf = new int[Hits.MOST];

  // For each candidate that a visit has found.
  final Hits candidates = new Hits();
  final int[] visit = new int[Hits.MOST];
  final int[] cell = new int[Hits.MOST];
  final int[] record = new int[Hits.MOST];
  final long[] key = new long[Hits.MOST];

  /** The candidates that may hold their removes' posts. */
  final int[] finalist = new int[Hits.MOST];

  /** What is to be warmed next. */
  final int[] part = new int[Hits.MOST];

  private Queues() {}

  static Queues ofThisThread() {
    return OWN.get();
  }
}
