package org.nearwatch.matcher.refill;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.engine.Want;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;

/**
 * The answer by which a sleeper was woken, kept for its fill. The store is then asked only for the
 * posts that have come since, which costs it next to nothing, and the log strikes out those that
 * have left since.
 *
 * @param asleep what it wanted then
 * @param nearest as many as it has places, or all within its cap
 * @param readAt they were live here or later, and lack no post up to here
 */
record WakeAnswer(Want asleep, List<StoredMatch> nearest, long readAt) {
  /** Whether a later want is for the fill of the same search. */
  boolean serves(Want want) {
    return !want.needsWiden()
        && want.places() == asleep.places()
        && want.after() == asleep.after()
        && want.rank() <= asleep.rank()
        && Arrays.equals(want.subscribe(), asleep.subscribe());
  }

  /** The part of the want's own question that it leaves open. */
  Question narrow(Question whole) {
    return new Question(
        whole.subscribe(), Math.max(whole.after(), readAt), whole.reach(), whole.count());
  }

  /**
   * What the want's own question would have brought. A shard that was ahead of the others has given
   * some of the later posts before.
   */
  List<StoredMatch> with(List<StoredMatch> later) {
    return Stream.concat(nearest.stream(), later.stream())
        .sorted()
        .distinct()
        .limit(asleep.places())
        .toList();
  }
}
