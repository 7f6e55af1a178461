package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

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

  /** Null until it is needed. */
  private @Nullable Respelling respelling;

  private @Nullable KeywordScan scan;

  public PostWords(byte[] post) {
    this.post = post;
    from = Records.wordsFrom(post, 0);
    int to = Records.wordsTo(post, 0);
    boolean hasBars = to > from && post[to - 1] == Terms.BARS_END;
    int end =
        hasBars || Respelling.isIn(post, from, to) ? Terms.beforeLastField(post, from, to) : to;
    bars = (hasBars ? end : to) + 1;
    text = new String(post, from, end - from, ISO_8859_1);
  }

  /** Whether a word or a phrase, given with a char for each byte, begins at one of the words. */
  public boolean mentions(String keyword) {
    return hasAsTyped(keyword) || hasRespelled(keyword);
  }

  private boolean hasRespelled(String keyword) {
    int to = Records.wordsTo(post, 0);
    if (!Respelling.isIn(post, from, to)) {
      return false;
    } else if (respelling == null || scan == null) {
      respelling = new Respelling();
      respelling.read(post, from, to);
      scan = new KeywordScan(respelling);
    }
    return scan.finds(keyword.getBytes(ISO_8859_1), 0, keyword.length(), 0, respelling.slots);
  }

  private boolean hasAsTyped(String keyword) {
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
