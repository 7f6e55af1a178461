package org.nearwatch.store.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.HoldingMark;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.PostWords;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SameLetters;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;

/**
 * What a question asks of a post's words. A keyword can have many spellings, which share their
 * letters and most of their words, so each of those is looked for only once.
 */
final class SoughtWords {
  private static final int FEW_WORDS = 16;

  /** For each word, the terms of which a post that has it has one. */
  final List<int[]> terms = new ArrayList<>();

  /**
   * A match has a spelling of each <em>demand</em>: the keywords unless they are implied, and then
   * each keyword of {@code all}. A spelling is given by its words' places in {@link #terms}.
   */
  final List<List<int[]>> demands = new ArrayList<>();

  /** If one word is all that a match needs, and they are few, the terms of which it has one. */
  final int @Nullable [] anyOneOf;

  /** The terms that a search looks up first. */
  final int[] firstTerms;

  private final List<List<SameLetters>> required = new ArrayList<>();
  private final List<SameLetters> forbidden;

  /** A {@link HoldingMark} in {@code none}, and the spellings that it lets a post off. */
  private final List<SameLetters> pardon;

  private final List<SameLetters> pardonable;
  private final Map<String, Integer> places = new HashMap<>();

  SoughtWords(byte[] subscribe, SubscribeFacts facts) {
    List<String> spellings = SameLetters.spellingsIn(subscribe);
    int next = facts.keywords();
    if (!ImpliedKeywords.is(
        subscribe, Records.wordsFrom(subscribe, 0), Records.wordsTo(subscribe, 0))) {
      demand(spellings.subList(0, next));
    }
    for (int size : facts.all()) {
      demand(spellings.subList(next, next + size));
      next += size;
    }
    List<String> none = spellings.subList(next, spellings.size());
    int mark = 0;
    while (mark < none.size() && !none.get(mark).startsWith(HoldingMark.PREFIX)) {
      mark++;
    }
    int afterMark = Math.min(mark + 1, none.size());
    forbidden = SameLetters.among(none.subList(0, mark));
    pardon = SameLetters.among(none.subList(mark, afterMark));
    pardonable = SameLetters.among(none.subList(afterMark, none.size()));
    boolean needsOneWord = demands.size() == 1;
    for (int[] spelling : needsOneWord ? demands.getFirst() : List.<int[]>of()) {
      needsOneWord &= spelling.length == 1;
    }
    IntSet first = new IntArraySet();
    for (int word = 0; word < Math.min(FEW_WORDS, terms.size()); word++) {
      for (int term : terms.get(word)) {
        first.add(term);
      }
    }
    firstTerms = first.toIntArray();
    anyOneOf = needsOneWord && terms.size() <= FEW_WORDS ? firstTerms : null;
  }

  private void demand(List<String> spellings) {
    required.add(SameLetters.among(spellings));
    demands.add(spellings.stream().map(this::wordsOf).toList());
  }

  private int[] wordsOf(String spelling) {
    byte[] bytes = spelling.getBytes(ISO_8859_1);
    IntArraySet words = new IntArraySet();
    for (int start = 0, end; start < bytes.length; start = end + 1) {
      end = Terms.wordEnd(bytes, start, bytes.length);
      int place = places.computeIfAbsent(spelling.substring(start, end), _ -> terms.size());
      if (place == terms.size()) {
        terms.add(IndexTerms.ofWord(bytes, start, end));
      }
      words.add(place);
    }
    return words.toIntArray();
  }

  boolean areIn(PostWords post) {
    for (List<SameLetters> keywords : required) {
      if (!mentionsAny(post, keywords)) {
        return false;
      }
    }
    return !mentionsAny(post, forbidden)
        && (!mentionsAny(post, pardonable) || mentionsAny(post, pardon));
  }

  private static boolean mentionsAny(PostWords post, List<SameLetters> keywords) {
    for (SameLetters keyword : keywords) {
      if (post.mentionsAny(keyword)) {
        return true;
      }
    }
    return false;
  }
}
