package org.nearwatch.core.record;

import java.util.function.IntConsumer;

/** The terms under which an index that knows no keywords files a post, and seeks a word. */
public final class IndexTerms {
  /**
   * Words with so many closed joints are filed only by so many first bytes. Else a chain of hyphens
   * would have {@link Respelling#REACH} terms for each of its parts.
   */
  private static final int STEM = 8;

  private IndexTerms() {}

  /**
   * Gives a term for each word in any of a post's spellings, some more than once. Words that are
   * barred count, since a phrase may have them.
   */
  public static void ofPost(byte[] post, IntConsumer terms) {
    int from = Records.wordsFrom(post, 0);
    int to = Records.wordsTo(post, 0);
    if (Respelling.isIn(post, from, to)) {
      var others = new Respelling();
      others.read(post, from, to);
      others.forEachRespelled(
          /* barredToo= */ true, (start, end) -> terms.accept(Terms.of(post, start, end)));
      others.forEachJoined(
          (hash, start, _, closed) -> {
            terms.accept(closed < STEM ? Terms.shorten(hash) : stem(others.letters, start));
            return closed < STEM;
          });
      to = Terms.beforeLastField(post, from, to);
    }
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.wordEnd(post, start, to);
      if (end > start) {
        terms.accept(Terms.of(post, start, end));
      }
    }
  }

  /** A post that has this word is filed under one of these. */
  public static int[] ofWord(byte[] data, int from, int to) {
    int term = Terms.of(data, from, to);
    return to - from > STEM ? new int[] {term, stem(data, from)} : new int[] {term};
  }

  private static int stem(byte[] data, int from) {
    return Terms.shorten(~Terms.longHash(data, from, from + STEM));
  }
}
