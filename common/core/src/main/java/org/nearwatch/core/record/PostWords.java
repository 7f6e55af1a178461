package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One post's words, for a caller with a few keywords and many posts. It agrees with {@link
 * TermFinder}, but looks only at the places that have a keyword's bytes, and stops at the first
 * that counts.
 */
public final class PostWords {
  /** The post's other spellings. */
  private record Others(String letters, KeywordScan scan, int slots) {
    boolean have(String keyword) {
      return scan.finds(keyword.getBytes(ISO_8859_1), 0, keyword.length(), 0, slots);
    }
  }

  private final byte[] post;
  private final int from;

  /** Where the field of bars begins, or one past the words if there is none. */
  private final int bars;

  private final String text;

  // Null until they are needed.
  private @Nullable String typedLetters;
  private @Nullable Others others;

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
    return mentionsAny(new SameLetters(SameLetters.lettersOf(keyword), List.of(keyword)));
  }

  /** The same for many spellings, at about the cost of one if the post has none of them. */
  public boolean mentionsAny(SameLetters keyword) {
    List<String> spellings = keyword.spellings();
    if (spellings.size() == 1) {
      return hasAsTyped(spellings.getFirst()) || hasRespelled(keyword);
    }
    return hasRespelled(keyword)
        || (typedLetters().contains(keyword.letters())
            && spellings.stream().anyMatch(this::hasAsTyped));
  }

  private boolean hasRespelled(SameLetters keyword) {
    return Respelling.isIn(post, from, Records.wordsTo(post, 0))
        && others().letters().contains(keyword.letters())
        && keyword.spellings().stream().anyMatch(others()::have);
  }

  private String typedLetters() {
    if (typedLetters == null) {
      typedLetters = SameLetters.lettersOf(text);
    }
    return typedLetters;
  }

  private Others others() {
    if (others == null) {
      var all = new Respelling();
      all.read(post, from, Records.wordsTo(post, 0));
      String letters = new String(all.letters, 0, all.starts[all.slots], ISO_8859_1);
      others = new Others(letters, new KeywordScan(all), all.slots);
    }
    return others;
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
