package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** What the postings of one run can tell of which docs have some {@link SoughtWords}. */
final class WordSieve {
  private static final byte UNKNOWN = 0;
  private static final byte PRESENT = 1;
  private static final byte ABSENT = 2;

  /** Says how many of a run's docs have a term. */
  interface Frequency {
    int of(int term) throws IOException;
  }

  /** Says whether one doc has a term. */
  interface Presence {
    boolean has(int term) throws IOException;
  }

  // For each word: those of its terms that the run has, how many docs have them, and whether the
  // doc in hand does.
  private final int[][] terms;
  private final int[] docs;
  private final byte[] known;

  /** As in {@link SoughtWords#demands}, with each spelling's rarest word first. */
  private final int[][][] demands;

  private final boolean needsOneWord;

  WordSieve(SoughtWords sought, Frequency frequency) throws IOException {
    terms = new int[sought.terms.size()][];
    docs = new int[terms.length];
    known = new byte[terms.length];
    for (int word = 0; word < terms.length; word++) {
      IntArrayList present = new IntArrayList(2);
      for (int term : sought.terms.get(word)) {
        int count = frequency.of(term);
        docs[word] += count;
        if (count > 0) {
          present.add(term);
        }
      }
      terms[word] = present.toIntArray();
    }
    demands = new int[sought.demands.size()][][];
    Arrays.setAll(demands, i -> rarestFirst(sought.demands.get(i)));
    needsOneWord =
        demands.length == 1 && Arrays.stream(demands[0]).allMatch(words -> words.length == 1);
  }

  /** Leaves out the spellings that no doc can have. */
  private int[][] rarestFirst(List<int[]> spellings) {
    int[][] possible = new int[spellings.size()][];
    int count = 0;
    for (int[] spelling : spellings) {
      int[] words = spelling.clone();
      IntArrays.unstableSort(words, (a, b) -> Integer.compare(docs[a], docs[b]));
      if (words.length > 0 && docs[words[0]] > 0) {
        possible[count++] = words;
      }
    }
    return Arrays.copyOf(possible, count);
  }

  /** Whether a match needs no word, and so has no {@link #rarestTerms}. */
  boolean takesAnyDoc() {
    return demands.length == 0;
  }

  /** Terms of which every match has one, and as few other docs as may be. */
  int[] rarestTerms() {
    IntArraySet best = new IntArraySet();
    long fewest = Long.MAX_VALUE;
    for (int[][] spellings : demands) {
      IntArraySet rarest = new IntArraySet();
      long count = 0;
      for (int[] words : spellings) {
        count += rarest.addAll(IntArrayList.wrap(terms[words[0]])) ? docs[words[0]] : 0;
      }
      best = count < fewest ? rarest : best;
      fewest = Math.min(fewest, count);
    }
    return best.toIntArray();
  }

  /** Whether a doc with one of those has all the words that a match needs, in whatever order. */
  boolean mayMatch(Presence doc) throws IOException {
    if (needsOneWord) {
      return true;
    }
    Arrays.fill(known, UNKNOWN);
    for (int[][] spellings : demands) {
      boolean any = false;
      for (int i = 0; i < spellings.length && !any; i++) {
        any = hasAll(spellings[i], doc);
      }
      if (!any) {
        return false;
      }
    }
    return true;
  }

  private boolean hasAll(int[] words, Presence doc) throws IOException {
    for (int word : words) {
      if (known[word] == UNKNOWN) {
        boolean any = false;
        for (int term : terms[word]) {
          any = any || doc.has(term);
        }
        known[word] = any ? PRESENT : ABSENT;
      }
      if (known[word] == ABSENT) {
        return false;
      }
    }
    return true;
  }
}
