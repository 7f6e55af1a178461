package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Bounds;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostWords;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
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

  private static final int FILTER_BYTES_AN_EFFORT = 4;

  static final int HEAP_RECORD_EFFORT = 128;
  static final int FILE_RECORD_EFFORT = 1024;

  /** What a {@link PastQuestion} adds to a search. */
  record Span(long from, long to, List<RecentRemoves> removes) {}

  final Viewpoint viewpoint;

  private final Question question;
  private final double[] pin = new double[3];
  private final byte[] where;
  private final List<AttributeCodes.Condition> conditions;

  private final SoughtWords words;

  /** With the expiry that each one's record has. */
  private final NavigableMap<StoredMatch, Long> found = new TreeMap<>();

  private final List<PastAnswer.Removed> removed = new ArrayList<>(0);
  private final @Nullable Span span;
  private Reach reach;
  private long effortLeft;

  /** The place that was last ranked, since crowds of posts share one. */
  private long lastPlace = Long.MIN_VALUE;

  private final double[] lastVector = new double[3];

  NearestSearch(Question question, @Nullable Span span) {
    this.span = span;
    this.question = question;
    byte[] subscribe = question.subscribe();
    Sphere.unitVector(Records.latE7(subscribe, 0), Records.lonE7(subscribe, 0), pin, 0);
    SubscribeFacts facts = SubscribeFacts.of(subscribe, 0);
    where = facts.where();
    conditions = AttributeCodes.conditions(where);
    Bounds area = Where.bounds(where);
    viewpoint = new Viewpoint(pin, area == null ? null : area.extent());
    reach = Collections.min(List.of(question.reach(), Reach.through(facts.cap())));
    words = new SoughtWords(subscribe, facts);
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
    return List.copyOf(found.keySet());
  }

  void forEachMatch(ObjLongConsumer<StoredMatch> withFirstExpiry) {
    found.forEach(withFirstExpiry::accept);
  }

  /** Once it is done, for a search with a span. */
  PastAnswer past() {
    Span asked = Objects.requireNonNull(span);
    long since = asked.removes().stream().mapToLong(RecentRemoves::since).max().orElseThrow();
    if (since > asked.to()) {
      return PastAnswer.FORGOTTEN;
    }
    List<PastAnswer.Removed> near =
        removed.stream()
            .filter(each -> reach.includes(each.match().rank(), each.match().position()))
            .distinct()
            .toList();
    boolean isWhole =
        since <= asked.from() && near.size() <= PastAnswer.MOST_REMOVED * asked.removes().size();
    return isWhole
        ? new PastAnswer(matches(), near, PastAnswer.Memory.WHOLE)
        : new PastAnswer(matches(), List.of(), PastAnswer.Memory.END);
  }

  SoughtWords words() {
    return words;
  }

  /** No post of a greater rank could be among the nearest. */
  double mostRank() {
    return reach.rank();
  }

  WordSieve sieve(WordSieve.Frequency ofRun) throws IOException {
    return new WordSieve(words, ofRun);
  }

  double leastRank(BoxTree boxes, int node) {
    double[] extent = viewpoint.extent;
    return extent == null || boxes.meets(node, extent)
        ? boxes.leastRank(node, pin, question.after())
        : Double.NaN;
  }

  /** Those of a segment that have all its matches near the pin, if it is one of a crowd. */
  Neighbourhood @Nullable [] neighbourhoods(Neighbourhoods ofSegment) {
    int[] terms = words.anyOneOf;
    byte[] subscribe = question.subscribe();
    return terms == null
        ? null
        : ofSegment.of(terms, Records.latE7(subscribe, 0), Records.lonE7(subscribe, 0));
  }

  /** The cells that a post which it wants now can be in. */
  CoarseCells.Range cellsInReach() {
    return CoarseCells.around(pin, reach.rank());
  }

  /** Counts the look at so many docs' cells. */
  void spend(int cells) {
    effortLeft -= cells;
  }

  /** Whether a post of this rank could be among the nearest. Never for NaN. */
  boolean wants(double rank) {
    return rank <= reach.rank();
  }

  /** Whether a doc in its state could count. */
  boolean wants(States states, int doc) {
    return span == null ? states.isLive(doc) : !states.isGone(doc);
  }

  boolean wants(View.Slice of, double rank, long position, boolean isLive) {
    return position > question.after()
        && reach.includes(rank, position)
        && (span == null
            || (position <= span.to() && (isLive || of.removes().of(position, span.from()) > 0)));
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
  void judge(View.Slice of, double rank, long position, boolean isLive, byte[] post, int effort) {
    effortLeft -= effort + where.length / FILTER_BYTES_AN_EFFORT;
    long since = PostFacts.since(post, 0, position);
    if (since <= question.after() || !matches(post)) {
      return;
    }
    var match =
        new StoredMatch(
            rank,
            position,
            since,
            Records.latE7(post, 0),
            Records.lonE7(post, 0),
            of.shard(),
            question.withAttributes() ? StoredMatch.attributesOf(post) : null);
    long removedAt =
        span == null || isLive ? Long.MAX_VALUE : of.removes().of(position, span.from());
    if (span != null && removedAt <= span.to()) {
      // One that came expired was in no result, and so has pushed nothing out.
      if (!PostFacts.isOverdue(post, 0)) {
        removed.add(new PastAnswer.Removed(match, removedAt));
      }
      return;
    }
    found.put(match, PostFacts.expiresAtMillis(post, 0));
    if (found.size() > question.count()) {
      found.pollLastEntry();
    }
    if (found.size() == question.count()) {
      reach = new Reach(found.lastKey().rank(), found.lastKey().position());
    }
  }

  private boolean matches(byte[] post) {
    if (!RecordKind.POST.isAt(post, 0) || !Where.passes(where, 0, where.length, post, 0)) {
      return false;
    }
    effortLeft -= Records.wordsTo(post, 0) - Records.wordsFrom(post, 0);
    return words.areIn(new PostWords(post));
  }
}
