package org.nearwatch.core.record;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The keywords that somebody subscribes to, for finding those that are not simply one of a post's
 * words. A run of words is extended only while a phrase begins with it. That is asked of a Bloom
 * filter, which is small enough to stay in the cache. A wrong yes gives the post a term that nobody
 * waits for.
 */
public final class Phrases {
  /**
   * A word of more bytes counts as a phrase. Shorter ones may be known by their terms alone, so
   * each that closed joints can make has to be looked up.
   */
  static final int LONGEST_PLAIN_WORD = 32;

  /** A phrase's letters are marked after each so many, which ends a walk that meets no gap. */
  private static final int LETTERS_A_MARK = 16;

  /** A phrase's array, its links, and its places in two maps while those double. */
  private static final int PHRASE_BYTES = 24 + 32 + 64;

  /** A term's places in a set while that doubles. */
  private static final int WORD_BYTES = 16;

  /** It is in two chains. That of its letters can be long, so it is linked both ways. */
  private static final class Phrase {
    final byte[] bytes;
    @Nullable Phrase nextOfTerm;
    @Nullable Phrase previousOfLetters;
    @Nullable Phrase nextOfLetters;

    Phrase(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  /** Runs of two or more words, by {@link #extend}. */
  final RunFilter runs = new RunFilter();

  /** The same runs, by the hash of their {@link Respelling#isLetter letters}. */
  final RunFilter letterRuns = new RunFilter();

  /** A phrase has a mark for itself, and one for each run that it goes on from. */
  private long marks;

  /** The marks that have gone, but whose bits are still set. */
  private long stale;

  private long phraseBytes;
  private int implied;

  private final Int2ObjectOpenHashMap<Phrase> byTerm = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Phrase> byLetters = new Int2ObjectOpenHashMap<>();
  private final IntOpenHashSet words = new IntOpenHashSet();
  private final IntPredicate otherWords;

  public Phrases() {
    this(_ -> false);
  }

  /** For a caller who knows the terms of the keywords of one word, and need not add those. */
  public Phrases(IntPredicate words) {
    otherWords = words;
  }

  /** Whether a keyword has more than one word, is a very long one, or is implied. */
  public static boolean isPhrase(byte[] data, int from, int to) {
    return to - from > LONGEST_PLAIN_WORD
        || Terms.wordEnd(data, from, to) < to
        || ImpliedKeywords.is(data, from, to);
  }

  /** Adds a keyword, unless it is here. The array is kept. */
  public void add(byte[] keyword) {
    int term = Terms.of(keyword, 0, keyword.length);
    if (!isPhrase(keyword, 0, keyword.length)) {
      words.add(term);
      return;
    }
    if (find(term, keyword) != null) {
      return;
    }
    var phrase = new Phrase(keyword);
    phrase.nextOfTerm = byTerm.put(term, phrase);
    phrase.nextOfLetters = byLetters.put(lettersOf(keyword), phrase);
    if (phrase.nextOfLetters != null) {
      phrase.nextOfLetters.previousOfLetters = phrase;
    }
    count(keyword, 1);
    mark(keyword);
    refit();
  }

  private @Nullable Phrase find(int term, byte[] keyword) {
    Phrase known = byTerm.get(term);
    while (known != null && !Arrays.equals(known.bytes, keyword)) {
      known = known.nextOfTerm;
    }
    return known;
  }

  /** Gives those of a post's or a remove's {@link ImpliedKeywords} that are here. */
  void findImplied(byte[] data, int at, Consumer<byte[]> keywords) {
    if (implied > 0) {
      ImpliedKeywords.forEach(
          data,
          at,
          keyword -> {
            Phrase known = find(Terms.of(keyword, 0, keyword.length), keyword);
            if (known != null) {
              keywords.accept(known.bytes);
            }
          });
    }
  }

  /** Adds a subscribe's keywords. */
  public void addKeywordsOf(byte[] data, int at) {
    int search = Revision.searchAt(data, at);
    int to = Records.wordsTo(data, search);
    for (int start = Records.wordsFrom(data, search), end; start < to; start = end + 1) {
      end = Terms.fieldEnd(data, start, to);
      add(Arrays.copyOfRange(data, start, end));
    }
  }

  /** Forgets every phrase that has this term. */
  public void remove(int term) {
    for (Phrase gone = byTerm.remove(term); gone != null; gone = gone.nextOfTerm) {
      count(gone.bytes, -1);
      unlink(gone);
    }
    refit();
  }

  private void unlink(Phrase phrase) {
    Phrase next = phrase.nextOfLetters;
    if (next != null) {
      next.previousOfLetters = phrase.previousOfLetters;
    }
    if (phrase.previousOfLetters != null) {
      phrase.previousOfLetters.nextOfLetters = next;
    } else if (next != null) {
      byLetters.put(lettersOf(phrase.bytes), next);
    } else {
      byLetters.remove(lettersOf(phrase.bytes));
    }
  }

  private static int lettersOf(byte[] phrase) {
    return Terms.shorten(Terms.mix(withLetters(Terms.START, phrase, 0, phrase.length)));
  }

  private static long withLetters(long before, byte[] phrase, int from, int to) {
    long state = before;
    for (int at = from; at < to; at++) {
      state = Respelling.isLetter(phrase[at]) ? Terms.extend(state, phrase[at]) : state;
    }
    return state;
  }

  /** What a phrase adds to {@link #bytes}. */
  public static int bytesOf(byte[] data, int from, int to) {
    return PHRASE_BYTES + to - from + 2 * Long.BYTES * marksOf(data, from, to);
  }

  private static int marksOf(byte[] data, int from, int to) {
    int gaps = 0;
    for (int at = from; at < to; at++) {
      gaps += Terms.isGap(data[at]) ? 1 : 0;
    }
    return Math.max(1, gaps) + (to - from - gaps) / LETTERS_A_MARK;
  }

  private void count(byte[] phrase, int sign) {
    int own = marksOf(phrase, 0, phrase.length);
    marks += (long) sign * own;
    stale += sign < 0 ? own : 0;
    implied += ImpliedKeywords.is(phrase, 0, phrase.length) ? sign : 0;
    phraseBytes += (long) sign * (PHRASE_BYTES + phrase.length);
  }

  private void mark(byte[] phrase) {
    long run = 0;
    long letters = Terms.START;
    for (int start = 0, end; start < phrase.length; start = end + 1) {
      end = Terms.wordEnd(phrase, start, phrase.length);
      run = extend(run, Terms.longHash(phrase, start, end));
      letters = withLetters(letters, phrase, start, end);
      if (start > 0) {
        runs.mark(run, end == phrase.length);
        letterRuns.mark(Terms.mix(letters), end == phrase.length);
      }
    }
    letterRuns.mark(Terms.mix(letters), /* isWhole= */ true);
    markBeginnings(phrase);
  }

  private void markBeginnings(byte[] phrase) {
    long state = Terms.START;
    int letters = 0;
    for (byte b : phrase) {
      if (Respelling.isLetter(b)) {
        state = Terms.extend(state, b);
        if (++letters % LETTERS_A_MARK == 0) {
          letterRuns.mark(Terms.mix(state), /* isWhole= */ false);
        }
      }
    }
  }

  /** Whether a phrase may begin with so many letters, whose hash has this state. */
  boolean mayBeginWith(long state, int letters) {
    return letters % LETTERS_A_MARK != 0
        || (letterRuns.look(Terms.mix(state)) & RunFilter.GOES_ON) != 0;
  }

  /**
   * The marks are worked out again from the phrases, since to keep them takes ten times as much.
   */
  private void refit() {
    if (!runs.hasRoomFor(marks) || stale > marks / 4) {
      runs.clearFor(marks);
      letterRuns.clearFor(marks);
      stale = 0;
      for (Phrase first : byTerm.values()) {
        for (Phrase phrase = first; phrase != null; phrase = phrase.nextOfTerm) {
          mark(phrase.bytes);
        }
      }
    }
  }

  /** The number of terms that are phrases. */
  public int size() {
    return byTerm.size();
  }

  /** The heap that it holds, with room for the filters to double. */
  public long bytes() {
    return phraseBytes
        + (long) WORD_BYTES * words.size()
        + 2 * Math.max(marks, runs.cells()) * Long.BYTES;
  }

  /**
   * The hash of a run with one more word: a polynomial, with the words' hashes for coefficients.
   * That of no words is 0.
   */
  static long extend(long run, long wordHash) {
    return run * 0x9e3779b97f4a7c15L + wordHash;
  }

  boolean mayHaveWord(int term) {
    return otherWords.test(term) || words.contains(term);
  }

  /** Gives the phrases whose letters have this term. */
  void forEachWithLetters(int term, Consumer<byte[]> visitor) {
    for (Phrase phrase = byLetters.get(term); phrase != null; phrase = phrase.nextOfLetters) {
      visitor.accept(phrase.bytes);
    }
  }
}
