package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.BitSet;

/**
 * One post's words, for a caller with a few keywords and many posts. It agrees with {@link
 * TermFinder}, but looks only at the places that have a keyword's bytes, and stops at the first
 * that counts.
 */
public final class PostWords {
  private final byte[] post;
  private final int from;

  /** Where the field of bars begins, or one past the words if there is none. */
  private final int bars;

  private final String text;

  public PostWords(byte[] post) {
    this.post = post;
    from = Records.wordsFrom(post, 0);
    int to = Records.wordsTo(post, 0);
    String all = new String(post, from, to - from, ISO_8859_1);
    boolean hasBars = to > from && post[to - 1] == Terms.BARS_END;
    int end = hasBars ? Math.max(0, all.lastIndexOf(Terms.FIELD_GAP)) : all.length();
    bars = from + end + 1;
    text = all.substring(0, end);
  }

  /** Whether a word or a phrase, given with a char for each byte, begins at one of the words. */
  public boolean mentions(String keyword) {
    BitSet barred = null;
    int word = 0;
    int counted = 0;
    for (int at = text.indexOf(keyword); at >= 0; at = text.indexOf(keyword, at + 1)) {
      if (isEdge(at - 1) && isEdge(at + keyword.length())) {
        for (; counted < at; counted++) {
          word += isEdge(counted) ? 1 : 0;
        }
        if (barred == null) {
          barred = new BitSet();
          Terms.readBars(post, bars, Records.wordsTo(post, 0), text.length() + 1, barred);
        }
        if (!barred.get(word)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean isEdge(int at) {
    return at < 0 || at == text.length() || Terms.isGap(post[from + at]);
  }
}
