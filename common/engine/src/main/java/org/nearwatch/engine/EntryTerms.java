package org.nearwatch.engine;

import org.jspecify.annotations.Nullable;

/**
 * The terms by which each post may have come into a list. Few of a long post's words brought it
 * into any, so its remove need not try the others.
 *
 * <p>Marks are never taken out. They are made anew from the lists when removes have had enough
 * futile probes to pay for that, so an engine whose posts are short never has any.
 */
final class EntryTerms {
  /** With so few probes for each removal, marks would cost what they save. */
  private static final int FAIR_PROBES = 6;

  /** That lets about one futile probe in ten through. */
  private static final int ENTRIES_A_LONG = 4;

  private final Subscriptions subscriptions;
  private @Nullable TermMarks marks;
  private long futile;

  EntryTerms(Subscriptions subscriptions) {
    this.subscriptions = subscriptions;
  }

  /** The {@link TermMarks} of at least one term of each holder of a post. */
  long of(long post) {
    return marks == null ? -1 : marks.get(post);
  }

  /** Takes the {@link TermMarks} of some keywords of the holder, of which the post has one. */
  void took(long post, long terms) {
    if (marks != null) {
      marks.add(post, terms);
    }
  }

  /** Notes all that a record holds, under all its terms. */
  void tookAll(int record) {
    if (marks == null) {
      return;
    }
    byte[] page = subscriptions.arena.page(record);
    int at = Arena.at(record);
    long terms = Subscriptions.filled(page, at) == 0 ? 0 : Subscriptions.termMarks(page, at);
    for (int i = Subscriptions.filled(page, at) - 1; i >= 0; i--) {
      marks.add(Subscriptions.post(page, at, i), terms);
    }
  }

  /**
   * Hears what a run of removes came to. Marking an entry costs about a twentieth of a probe, and a
   * candidate about half. In a crowd of newcomers, one probe finds dozens that are too young.
   */
  void review(int probes, long candidates, long removals) {
    futile = Math.max(0, futile + probes + candidates / 2 - FAIR_PROBES * removals);
    int longs = subscriptions.awakePlaces() / ENTRIES_A_LONG;
    if (futile > longs + subscriptions.byPosition.size() / ENTRIES_A_LONG) {
      futile = 0;
      marks = new TermMarks(1 + longs);
      subscriptions.forEachInMemory(this::tookAll);
    }
  }

  long bytes() {
    return marks == null ? 0 : marks.bytes();
  }
}
