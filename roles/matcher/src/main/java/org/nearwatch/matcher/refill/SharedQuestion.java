package org.nearwatch.matcher.refill;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/**
 * One question for all the subscriptions that have the same pin, words, filters and k. They may
 * differ in age and in reach, so it asks for what any of them could take.
 *
 * <p>The answer always serves the oldest of them: each post in it is either one of that one's
 * matches, or proves that there are no more within its reach. A younger one may have to ask again.
 */
final class SharedQuestion {
  /** So many times the places are asked for if ages differ, which serves most of a crowd. */
  private static final int SURPLUS = 4;

  /** All of one subscription's live matches out to a bound, nearest first. */
  record Share(List<StoredMatch> matches, Reach bound) {}

  private final Want first;
  private long after;
  private double rank;
  private int count;
  private boolean isShared;

  SharedQuestion(Want first) {
    this.first = first;
    after = first.after();
    rank = first.rank();
    count = first.places();
  }

  boolean isShared() {
    return isShared;
  }

  void join(Want want) {
    isShared = true;
    count = want.after() == after ? count : SURPLUS * first.places();
    after = Math.min(after, want.after());
    rank = Math.max(rank, want.rank());
  }

  boolean hasWhere() {
    return SubscribeFacts.of(first.subscribe(), 0).where().length > 0;
  }

  Question question() {
    return new Question(first.subscribe(), after, Reach.through(rank), count);
  }

  /** What the answer has for one of those who asked, or null if that is too little. */
  @Nullable Share shareOf(Want want, List<StoredMatch> answer) {
    List<StoredMatch> own =
        answer.stream()
            .filter(match -> match.since() > want.after() && match.rank() <= want.rank())
            .limit(want.places())
            .toList();
    if (own.size() == want.places()) {
      return new Share(own, new Reach(own.getLast().rank(), own.getLast().position()));
    }
    boolean coversReach = answer.size() < count || answer.getLast().rank() > want.rank();
    return coversReach ? new Share(own, Reach.through(want.rank())) : null;
  }
}
