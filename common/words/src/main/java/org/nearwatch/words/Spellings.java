package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a keyword find a word that a post types in another way. Reusable, and confined to one
 * thread.
 *
 * <p>A post keeps its words as typed, which the keywords stored by earlier versions need. After
 * them it gets further fields: each stretch that reads otherwise in its {@link PlainSpelling}, or
 * with some of its hyphens closed up.
 */
public final class Spellings {
  /**
   * A stretch takes so many words on each side, so a keyword of one more is always found in it.
   * "iphone 13 pro max 256 gb" has six. Whole fields would double a listing's record: see
   * journal/words-as-sellers-type.md.
   */
  static final int CONTEXT_WORDS = 5;

  /** A keyword that covers so many joints may close any of them. One more doubles the stretches. */
  static final int MIXED_JOINTS = 3;

  /**
   * Each bit says whether a joint is closed, and the bits repeat along the post. There is one more
   * than a keyword covers, for the open joints on its two sides.
   */
  private static final int[] MIXES = {5, 10, 1, 2, 4, 8, 3, 6, 12, 9, 7, 14, 13, 11};

  private final Buffer out = new Buffer();
  private final Buffer source = new Buffer();

  /** Each word with its neighbours that is in a stretch already. */
  private Set<String> included = new HashSet<>();

  /** The stretch of the source that waits to be written; it grows while the next one meets it. */
  private int stretchFrom;

  private int stretchTo;

  /** True of "2,5kg" and "1,000", but not of a list such as "37,38,39". For occasional use. */
  public static boolean hasNumberWithComma(String text) {
    return PlainSpelling.of(Words.of(text)).contains(",");
  }

  /**
   * The words to store for a post, or null if they are the words as typed.
   *
   * @param mostBytes it stops once it is past this, so the caller must refuse a longer result
   */
  public byte @Nullable [] ofPost(Words post, int mostBytes) {
    byte[] words = post.buffer();
    int length = post.length();
    int telltale = PlainSpelling.nextTelltale(words, 0, length);
    if (telltale == length && post.joints() == 0) {
      return null;
    }
    out.length = 0;
    out.add(words, 0, length);
    while (telltale < length) {
      int end = Buffer.wordEnd(words, telltale, length);
      if (!isPlain(words, Buffer.wordStart(words, 0, telltale), end)) {
        include(words, telltale, length);
      }
      telltale = PlainSpelling.nextTelltale(words, end, length);
    }
    writeStretch(words);
    addClosedUp(post, _ -> true);
    addPairs(post);
    addMixes(post, mostBytes);
    included = new HashSet<>();
    return out.length == length ? null : out.toBytes();
  }

  private boolean isPlain(byte[] words, int from, int to) {
    int before = out.length;
    PlainSpelling.append(words, from, to, out);
    boolean same = out.endsWith(before, words, from, to);
    out.length = before;
    return same;
  }

  private void addMixes(Words post, int mostBytes) {
    addInnerModels(post.buffer(), post.length());
    for (int i = 0; i < MIXES.length && post.joints() > 1 && out.length <= mostBytes; i++) {
      int mix = MIXES[i];
      addClosedUp(post, joint -> (mix >> (joint % (MIXED_JOINTS + 1)) & 1) != 0);
    }
  }

  private void addClosedUp(Words post, IntPredicate isClosed) {
    post.closeUp(isClosed, source);
    for (int i = 0, dropped = 0, end = 0; i < post.joints(); i++) {
      if (isClosed.test(i)) {
        int at = post.joint(i) - dropped++;
        end = at < end ? end : include(source.bytes, at, source.length);
      }
    }
    writeStretch(source.bytes);
  }

  /** In a chain such as "e-bike-akku", each pair is a word. */
  private void addPairs(Words post) {
    byte[] words = post.buffer();
    for (int i = 0; i < post.joints(); i++) {
      int start = Buffer.wordStart(words, 0, post.joint(i));
      int end = Buffer.wordEnd(words, post.joint(i) + 1, post.length());
      if ((i > 0 && post.joint(i - 1) == start - 1)
          || (i + 1 < post.joints() && post.joint(i + 1) == end)) {
        source.length = 0;
        source.add(words, start, post.joint(i));
        source.add(words, post.joint(i) + 1, end);
        include(source.bytes, 0, source.length);
        writeStretch(source.bytes);
      }
    }
  }

  /** "55r16" has the word "r16". */
  private void addInnerModels(byte[] words, int length) {
    source.length = 0;
    for (int at = 0; at < length; at++) {
      if (startsInnerModel(words, at, length)) {
        source.add(' ');
      }
      source.add(words[at]);
    }
    for (int at = 0, added = 0; source.length > length && at < length; at++) {
      if (startsInnerModel(words, at, length)) {
        include(source.bytes, at + ++added, source.length);
      }
    }
    writeStretch(source.bytes);
  }

  /** The "x" of "4x4" is a times sign, and a model's number has no decimals. */
  private static boolean startsInnerModel(byte[] words, int at, int length) {
    if (at == 0 || !Words.isDigit(words[at - 1]) || !Words.isLetter(words[at])) {
      return false;
    }
    int end = at + 1;
    while (end < length && Words.isDigit(words[end])) {
      end++;
    }
    return words[at] != 'x' && end > at + 1 && (end == length || words[end] != ',');
  }

  /**
   * Adds a word and its neighbours in its field to the stretch, or starts another with them.
   * Returns the word's end.
   */
  private int include(byte[] words, int inside, int length) {
    int end = Buffer.wordEnd(words, inside, length);
    int from = Buffer.wordStart(words, 0, inside);
    int to = end;
    for (int n = 0; n < CONTEXT_WORDS; n++) {
      if (from > 0 && words[from - 1] == ' ') {
        from = Buffer.wordStart(words, 0, from - 1);
      }
      if (to < length && words[to] == ' ') {
        to = Buffer.wordEnd(words, to + 1, length);
      }
    }
    if (included.add(new String(words, from, to - from, ISO_8859_1))) {
      if (from > stretchTo) {
        writeStretch(words);
        stretchFrom = from;
      }
      stretchTo = to;
    }
    return end;
  }

  private void writeStretch(byte[] words) {
    if (stretchTo > stretchFrom) {
      out.add('\n');
      PlainSpelling.append(words, stretchFrom, stretchTo, out);
    }
    stretchFrom = 0;
    stretchTo = 0;
  }
}
