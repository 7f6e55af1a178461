package org.nearwatch.store.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.IndexTerms;
import org.nearwatch.core.record.PostWords;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Where;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/**
 * The nearest matches of one question so far. Terms and boxes only propose posts. Each that is near
 * enough is then judged on its record.
 */
final class NearestSearch {
  /** The effort of looking at a doc and of reading its record. Judging a byte of words is one. */
  private static final int DOC_EFFORT = 32;

  static final int HEAP_RECORD_EFFORT = 128;
  static final int FILE_RECORD_EFFORT = 1024;

  /** Says how many of a run's docs have a term. */
  interface Frequency {
    int of(int term) throws IOException;
  }

  /** Says whether one doc has a term. */
  interface Presence {
    boolean has(int term) throws IOException;
  }

  /** For each word, the terms of which a post that has it has one. */
  private record Spelling(String text, List<int[]> words) {}

  /** What a {@link PastQuestion} adds to a search. */
  record Span(long from, long to, RecentRemoves removes) {}

  private final Question question;
  private final int shard;
  private final double[] pin = new double[3];
  private final byte[] where;
  private final List<AttributeCodes.Condition> conditions;

  /** A match has a spelling of each: the keywords, and then each keyword of {@code all}. */
  private final List<List<Spelling>> required = new ArrayList<>();

  private final List<Spelling> forbidden;

  /** If a match needs just one of some words, as most do, their terms. */
  private final int @Nullable [] anyOf;

  private final NavigableSet<StoredMatch> found = new TreeSet<>();
  private final List<PastAnswer.Removed> removed = new ArrayList<>(0);
  private final @Nullable Span span;
  private Reach reach;
  private long effortLeft;

  /** The place that was last ranked, since crowds of posts share one. */
  private long lastPlace = Long.MIN_VALUE;

  private final double[] lastVector = new double[3];

  NearestSearch(Question question, int shard, @Nullable Span span) {
    this.span = span;
    this.question = question;
    this.shard = shard;
    byte[] subscribe = question.subscribe();
    Sphere.unitVector(Records.latE7(subscribe, 0), Records.lonE7(subscribe, 0), pin, 0);
    SubscribeFacts facts = SubscribeFacts.of(subscribe, 0);
    where = facts.where();
    conditions = AttributeCodes.conditions(where);
    reach = Collections.min(List.of(question.reach(), Reach.through(facts.cap())));
    List<Spelling> spellings = spellings(subscribe);
    int next = facts.keywords();
    required.add(spellings.subList(0, next));
    for (int size : facts.all()) {
      required.add(spellings.subList(next, next + size));
      next += size;
    }
    forbidden = spellings.subList(next, spellings.size());
    anyOf = required.size() == 1 ? termsOfSingleWords(required.getFirst()) : null;
  }

  private static int @Nullable [] termsOfSingleWords(List<Spelling> spellings) {
    IntArraySet terms = new IntArraySet(spellings.size());
    for (Spelling spelling : spellings) {
      if (spelling.words().size() != 1) {
        return null;
      }
      for (int term : spelling.words().getFirst()) {
        terms.add(term);
      }
    }
    return terms.toIntArray();
  }

  private static List<Spelling> spellings(byte[] subscribe) {
    List<Spelling> spellings = new ArrayList<>();
    int to = Records.wordsTo(subscribe, 0);
    for (int start = Records.wordsFrom(subscribe, 0), end; start < to; start = end + 1) {
      end = Terms.fieldEnd(subscribe, start, to);
      List<int[]> words = new ArrayList<>();
      for (int word = start, wordEnd; word < end; word = wordEnd + 1) {
        wordEnd = Terms.wordEnd(subscribe, word, end);
        words.add(IndexTerms.ofWord(subscribe, word, wordEnd));
      }
      spellings.add(new Spelling(new String(subscribe, start, end - start, ISO_8859_1), words));
    }
    return spellings;
  }

  long after() {
    return question.after();
  }

  List<AttributeCodes.Condition> conditions() {
    return conditions;
  }

  void allow(long effort) {
    effortLeft = effort;
  }

  /** Counts the look at one more doc, unless the search is tired. */
  boolean mayLookAtAnother() {
    boolean may = effortLeft > 0;
    effortLeft -= DOC_EFFORT;
    return may;
  }

  List<StoredMatch> matches() {
    return List.copyOf(found);
  }

  /** Once it is done, for a search with a span. */
  PastAnswer past() {
    Span asked = Objects.requireNonNull(span);
    long since = asked.removes().since();
    if (since > asked.to()) {
      return PastAnswer.FORGOTTEN;
    }
    List<PastAnswer.Removed> near =
        removed.stream()
            .filter(each -> reach.includes(each.match().rank(), each.match().position()))
            .distinct()
            .toList();
    boolean isWhole = since <= asked.from() && near.size() <= PastAnswer.MOST_REMOVED;
    return isWhole
        ? new PastAnswer(matches(), near, PastAnswer.Memory.WHOLE)
        : new PastAnswer(matches(), List.of(), PastAnswer.Memory.END);
  }

  /** Terms of which every match in a run has one, and as few other docs as may be. */
  int[] rarestTerms(Frequency frequency) throws IOException {
    if (anyOf != null) {
      return anyOf;
    }
    IntArrayList best = new IntArrayList();
    long fewest = Long.MAX_VALUE;
    for (List<Spelling> spellings : required) {
      IntArrayList terms = new IntArrayList();
      long docs = 0;
      for (Spelling spelling : spellings) {
        docs += addRarestWord(spelling, frequency, terms);
      }
      best = docs < fewest ? terms : best;
      fewest = Math.min(fewest, docs);
    }
    return best.toIntArray();
  }

  private static int addRarestWord(Spelling spelling, Frequency frequency, IntArrayList terms)
      throws IOException {
    IntArrayList rarest = new IntArrayList();
    int fewest = Integer.MAX_VALUE;
    for (int[] word : spelling.words()) {
      IntArrayList present = new IntArrayList(word.length);
      int docs = 0;
      for (int term : word) {
        int more = frequency.of(term);
        docs += more;
        if (more > 0 && !terms.contains(term)) {
          present.add(term);
        }
      }
      rarest = docs < fewest ? present : rarest;
      fewest = Math.min(fewest, docs);
    }
    terms.addAll(rarest);
    return rarest.isEmpty() ? 0 : fewest;
  }

  /** Whether a doc with one of those has all the words that a match needs, in whatever order. */
  boolean mayMatch(Presence doc) throws IOException {
    if (anyOf != null) {
      return true;
    }
    for (List<Spelling> spellings : required) {
      boolean any = false;
      for (Spelling spelling : spellings) {
        any = any || hasWords(spelling, doc);
      }
      if (!any) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasWords(Spelling spelling, Presence doc) throws IOException {
    for (int[] word : spelling.words()) {
      boolean any = false;
      for (int term : word) {
        any = any || doc.has(term);
      }
      if (!any) {
        return false;
      }
    }
    return true;
  }

  double leastRank(BoxTree boxes, int node) {
    return boxes.leastRank(node, pin, question.after());
  }

  /** Whether a post of this rank could be among the nearest. Never for NaN. */
  boolean wants(double rank) {
    return rank <= reach.rank();
  }

  /** Whether a doc in its state could count. */
  boolean wants(States states, int doc) {
    return span == null ? states.isLive(doc) : !states.isGone(doc);
  }

  boolean wants(double rank, long position, boolean isLive) {
    return position > question.after()
        && reach.includes(rank, position)
        && (span == null
            || (position <= span.to() && (isLive || span.removes().of(position) > span.from())));
  }

  double rank(double[] vectors, int at) {
    return Sphere.rank(pin[0] - vectors[at], pin[1] - vectors[at + 1], pin[2] - vectors[at + 2]);
  }

  double rank(int latE7, int lonE7) {
    long place = (long) latE7 << Integer.SIZE | Integer.toUnsignedLong(lonE7);
    if (place != lastPlace) {
      Sphere.unitVector(latE7, lonE7, lastVector, 0);
      lastPlace = place;
    }
    return rank(lastVector, 0);
  }

  /** Considers a post that it wants, which it may have judged before. */
  void judge(double rank, long position, boolean isLive, byte[] post, int effort) {
    effortLeft -= effort;
    if (!matches(post)) {
      return;
    }
    var match =
        new StoredMatch(
            rank,
            position,
            Records.latE7(post, 0),
            Records.lonE7(post, 0),
            shard,
            question.withAttributes() ? StoredMatch.attributesOf(post) : null);
    long removedAt = span == null || isLive ? Long.MAX_VALUE : span.removes().of(position);
    if (span != null && removedAt <= span.to()) {
      removed.add(new PastAnswer.Removed(match, removedAt));
      return;
    }
    found.add(match);
    if (found.size() > question.count()) {
      found.removeLast();
    }
    if (found.size() == question.count()) {
      reach = new Reach(found.last().rank(), found.last().position());
    }
  }

  private boolean matches(byte[] post) {
    if (Records.kind(post, 0) != Records.POST || !Where.passes(where, 0, where.length, post, 0)) {
      return false;
    }
    effortLeft -= Records.wordsTo(post, 0) - Records.wordsFrom(post, 0);
    PostWords words = new PostWords(post);
    for (List<Spelling> spellings : required) {
      if (!mentionsAny(words, spellings)) {
        return false;
      }
    }
    return !mentionsAny(words, forbidden);
  }

  private static boolean mentionsAny(PostWords words, List<Spelling> spellings) {
    for (Spelling spelling : spellings) {
      if (words.mentions(spelling.text())) {
        return true;
      }
    }
    return false;
  }
}
