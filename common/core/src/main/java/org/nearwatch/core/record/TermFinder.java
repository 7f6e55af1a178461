package org.nearwatch.core.record;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a post's distinct words, and then its distinct phrases. A repeated word costs one probe of
 * a small table, and a step along a phrase one probe of the {@link Phrases}. So the most that a
 * word can cost is a probe for each word of the longest phrase. Its other spellings come last,
 * through a {@link JointWalk}.
 */
final class TermFinder {
  /** Hears where a phrase starts and ends. */
  interface Spans {
    void accept(int from, int to);
  }

  private final RecordBatch batch;
  private final Phrases phrases;
  private final Respelling respelling = new Respelling();
  private final KeywordScan scan = new KeywordScan(respelling);
  private final JointWalk jointWalk;

  /** Whether the post that was last split has other spellings. */
  private boolean isRespelled;

  // For each word of the post: where it starts, and its hash. One more start closes the last word.
  private int[] starts = new int[64];
  private long[] hashes = new long[starts.length];

  /** The words at which the post lets no term begin. */
  private final BitSet barred = new BitSet();

  // The post that was last split for {@link #mentions}. All of a slice's lie in one array.
  private @Nullable Object splitIn;
  private int splitFrom;
  private int splitWords;

  /** The words at which a phrase may begin. */
  private int[] openers = {};

  // The whole phrases that begin at one word, shortest first: the word after each, and its hash.
  private int[] wholeEnds = {};
  private long[] wholeHashes = {};

  /** A hash table of the post's terms so far, each as one more than its place among them. */
  private int[] seen = {};

  private long[] seenHashes = {};
  private int seenBits;
  private int firstTerm;
  private int found;

  /** Scatters {@link #seen} anew for each post, so that nobody can pick words that crowd it. */
  private long salt;

  TermFinder(RecordBatch batch, Phrases phrases) {
    this.batch = batch;
    this.phrases = phrases;
    jointWalk = new JointWalk(respelling, phrases);
  }

  /**
   * Gives the batch's last record, which is a post, the terms of these words.
   *
   * @return false if it gave up on the phrases, having found more than {@code mostTerms}
   */
  boolean find(long position, byte[] data, int from, int to, int mostTerms) {
    int words = split(data, from, to);
    salt = Terms.mix(salt + position) | 1;
    firstTerm = batch.firstTerm(batch.size());
    found = 0;
    clearSeen(words);
    for (int word = 0; word < words; word++) {
      int start = starts[word];
      int end = starts[word + 1] - 1;
      if (end > start && !barred.get(word) && isNew(data, hashes[word], start, end)) {
        batch.addTerm(Terms.shorten(hashes[word]), start, end);
      }
    }
    int count = phrases.size() == 0 ? 0 : findOpeners(words);
    for (int i = 0, fieldEnd = 0; i < count; i++) {
      int word = openers[i];
      fieldEnd = word < fieldEnd ? fieldEnd : fieldEnd(data, word, words);
      addPhrases(data, word, walk(word, fieldEnd));
      if (found > mostTerms) {
        return false;
      }
    }
    if (isRespelled) {
      addOtherSpellings(data, mostTerms);
      return found <= mostTerms;
    }
    return true;
  }

  private void addOtherSpellings(byte[] data, int mostTerms) {
    respelling.forEachRespelled(
        /* barredToo= */ false,
        (from, to) -> {
          if (isNew(data, Terms.longHash(data, from, to), from, to)) {
            batch.addTerm(from, to);
          }
        });
    findLoose(
        keyword -> {
          if (found <= mostTerms && isNew(keyword, runOf(keyword), 0, keyword.length)) {
            batch.addLooseTerm(keyword);
          }
        });
  }

  private static long runOf(byte[] keyword) {
    long run = 0;
    for (int start = 0, end; start < keyword.length; start = end + 1) {
      end = Terms.wordEnd(keyword, start, keyword.length);
      run = Phrases.extend(run, Terms.longHash(keyword, start, end));
    }
    return run;
  }

  /** Gives the known keywords that a post mentions although their bytes may not stand in it. */
  void findLoose(byte[] data, int at, Consumer<byte[]> keywords) {
    phrases.findImplied(data, at, keywords);
    int from = Records.wordsFrom(data, at);
    int to = Records.wordsTo(data, at);
    if (Respelling.isIn(data, from, to)) {
      var _ = split(data, from, to);
      findLoose(keywords);
    }
  }

  private void findLoose(Consumer<byte[]> keywords) {
    jointWalk.find(word -> (lookAtPair(word) & RunFilter.GOES_ON) != 0, keywords);
  }

  /** Gives the longest phrase that begins at each of a post's words, if any does. */
  void findLongest(byte[] data, int from, int to, Spans spans) {
    int words = split(data, from, to);
    int count = phrases.size() == 0 ? 0 : findOpeners(words);
    for (int i = 0, fieldEnd = 0; i < count; i++) {
      int word = openers[i];
      fieldEnd = word < fieldEnd ? fieldEnd : fieldEnd(data, word, words);
      int wholes = walk(word, fieldEnd);
      if (wholes > 0) {
        spans.accept(starts[word], starts[wholeEnds[wholes - 1]] - 1);
      }
    }
  }

  /**
   * Whether a keyword begins at one of a post's words. A post is split once for many keywords. An
   * implied one is left to its search's filter.
   */
  boolean mentions(byte[] data, int from, int to, byte[] keyword, int keyFrom, int keyTo) {
    if (ImpliedKeywords.is(keyword, keyFrom, keyTo)) {
      return true;
    } else if (!batch.filling().equals(splitIn) || from != splitFrom) {
      splitWords = split(data, from, to);
      splitIn = batch.filling();
      splitFrom = from;
    }
    long first = Terms.longHash(keyword, keyFrom, Terms.wordEnd(keyword, keyFrom, keyTo));
    for (int word = 0; word < splitWords; word++) {
      int end = starts[word] + keyTo - keyFrom;
      if (hashes[word] == first
          && !barred.get(word)
          && (end == to || (end < to && Terms.isGap(data[end])))
          && Arrays.equals(data, starts[word], end, keyword, keyFrom, keyTo)) {
        return true;
      }
    }
    return isRespelled && scan.finds(keyword, keyFrom, keyTo, 0, respelling.slots);
  }

  /** Returns the number of words as typed, empty ones included. */
  private int split(byte[] data, int from, int to) {
    splitIn = null;
    isRespelled = Respelling.isIn(data, from, to);
    if (isRespelled) {
      respelling.read(data, from, to);
    }
    int words = hashWords(data, from, isRespelled ? Terms.beforeLastField(data, from, to) : to);
    barred.clear();
    if (to > from && data[to - 1] == Terms.BARS_END) {
      Terms.readBars(data, starts[--words], to, words, barred);
    }
    return words;
  }

  private int hashWords(byte[] data, int from, int to) {
    int words = 0;
    for (int at = from; at <= to; at++) {
      if (words + 1 == starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
        hashes = Arrays.copyOf(hashes, starts.length);
      }
      starts[words] = at;
      long state = Terms.START;
      for (; at < to && !Terms.isGap(data[at]); at++) {
        state = Terms.extend(state, data[at]);
      }
      hashes[words++] = Terms.mix(state);
    }
    starts[words] = to + 1;
    return words;
  }

  /** Probes every pair of words before any answer is needed, so that the cache's misses overlap. */
  private int findOpeners(int words) {
    if (words > openers.length) {
      openers = new int[starts.length];
      wholeEnds = new int[starts.length];
      wholeHashes = new long[starts.length];
    }
    int count = 0;
    for (int word = 0; word < words - 1; word++) {
      openers[count] = word;
      count += Integer.signum(lookAtPair(word));
    }
    return barred.isEmpty() ? count : dropBarredOpeners(count);
  }

  private int lookAtPair(int word) {
    return phrases.runs.look(Phrases.extend(hashes[word], hashes[word + 1]));
  }

  private int dropBarredOpeners(int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      openers[kept] = openers[i];
      kept += barred.get(openers[i]) ? 0 : 1;
    }
    return kept;
  }

  /** The first word after this one's field. */
  private int fieldEnd(byte[] data, int word, int words) {
    int end = word + 1;
    while (end < words && data[starts[end] - 1] != Terms.FIELD_GAP) {
      end++;
    }
    return end;
  }

  /** Extends a run from this word while a phrase begins with it, and counts the whole phrases. */
  private int walk(int word, int fieldEnd) {
    int wholes = 0;
    long run = hashes[word];
    for (int last = word + 1; last < fieldEnd; last++) {
      run = Phrases.extend(run, hashes[last]);
      int look = phrases.runs.look(run);
      if ((look & RunFilter.IS_WHOLE) != 0) {
        wholeEnds[wholes] = last + 1;
        wholeHashes[wholes++] = run;
      }
      if ((look & RunFilter.GOES_ON) == 0) {
        break;
      }
    }
    return wholes;
  }

  /** Longest first: once one has been seen before, so have all that it begins with. */
  private void addPhrases(byte[] data, int word, int wholes) {
    for (int i = wholes - 1; i >= 0; i--) {
      int end = starts[wholeEnds[i]] - 1;
      if (!isNew(data, wholeHashes[i], starts[word], end)) {
        return;
      }
      batch.addTerm(starts[word], end);
    }
  }

  /** If the post has no such term yet, the caller must add it next. */
  private boolean isNew(byte[] data, long hash, int from, int to) {
    if (2 * found == 1 << seenBits) {
      growSeen();
    }
    int slot = slot(hash);
    for (; seen[slot] != 0; slot = (slot + 1) & ((1 << seenBits) - 1)) {
      int other = firstTerm + seen[slot] - 1;
      if (seenHashes[seen[slot] - 1] == hash
          && batch.spells(batch.size() - 1, other, data, from, to)) {
        return false;
      }
    }
    seenHashes[found] = hash;
    seen[slot] = ++found;
    return true;
  }

  private int slot(long hash) {
    return (int) ((hash * salt) >>> -seenBits);
  }

  /** Leaves the table at most a quarter full with so many terms. */
  private void clearSeen(int terms) {
    seenBits = Integer.SIZE - Integer.numberOfLeadingZeros(4 * terms - 1);
    if (1 << seenBits > seen.length) {
      seen = new int[1 << seenBits];
      seenHashes = Arrays.copyOf(seenHashes, seen.length / 2);
    }
    Arrays.fill(seen, 0, 1 << seenBits, 0);
  }

  private void growSeen() {
    clearSeen(found);
    for (int i = 0; i < found; i++) {
      int slot = slot(seenHashes[i]);
      while (seen[slot] != 0) {
        slot = (slot + 1) & ((1 << seenBits) - 1);
      }
      seen[slot] = i + 1;
    }
  }
}
