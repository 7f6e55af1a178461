package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.KnownBug;

/** Long posts go through a queue of a given speed, in steps of 10 ms. */
class LongPostsTest {
  private static final Write LONG = post(16_000);

  private final ArrayDeque<Long> takenAtMillis = new ArrayDeque<>();
  private long nowMillis;
  private long end;
  private long taken;
  private long refused;
  private long worstMillis;
  private int stepsAMatch = 1;
  private boolean paused;
  private final LongPosts pace = new LongPosts(() -> end, _ -> paused);
  private final List<Runnable> answers = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private Status status = Status.STORED;

  private static Write post(int wordBytes) {
    return new Write(Records.post(0, 0, new byte[wordBytes], new byte[0]), null);
  }

  @Test
  void postsThatOutrunTheMatchingAreSlowedToItsSpeed() {
    run(1, 0, 2);
    run(20, 6, 2);
    assertThat(worstMillis).isLessThan(2000);
    assertThat(taken).isGreaterThan(20 * 180);
    assertThat(pace.refusal(LongPosts.excessBytes(List.of(post(1000)))))
        .as("for a short post")
        .isNull();
  }

  @Test
  @KnownBug(
      value = "2 MiB of words may always wait, which a slow router takes over 2 s to get through",
      failsWith = "to be less than: 2000L")
  void postsThatASlowRouterMatchesAreSlowedToItsSpeedToo() {
    stepsAMatch = 2;
    run(1, 0, 1);
    run(10, 6, 1);
    worstMillis = 0;
    run(10, 6, 1);
    assertThat(worstMillis).isLessThan(2000);
  }

  @Test
  void aStreamThatTurnsDearIsSlowedToo() {
    run(10, 6, 50);
    run(10, 6, 2);
    worstMillis = 0;
    run(10, 6, 2);
    assertThat(worstMillis).isLessThan(2000);
  }

  @Test
  void aStallRefusesNoneOfAStreamThatWasKeptUpWith() {
    run(10, 6, 50);
    run(10, 6, 0);
    assertThat(refused).isZero();
  }

  @Test
  void oneBatchOfDearPostsDelaysNobody() {
    run(1, 0, 2);
    offer(1000);
    run(10, 0, 2);
    assertThat(worstMillis).isLessThan(2000);
    assertThat(outcomes).hasSize(1000).extracting(Outcome::position).isSorted();
  }

  @Test
  void aBatchIsAnsweredInTimeThoughNothingIsMatched() {
    offer(1000);
    run(6, 0, 0);
    assertThat(outcomes).hasSize(1000).allMatch(Outcome::isInFeed);
  }

  @Test
  void aLaterRunOfABatchWaitsOnlyForWhatIsLeftOfItsTime() {
    pace.send(Collections.nCopies(1000, LONG), 4500, this::append, outcomes::addAll);
    run(1, 0, 1);
    assertThat(outcomes).hasSize(1000);
  }

  @Test
  void aRetryOfStoredPostsDoesNotWaitForAFeedThatRests() {
    Outcome duplicate = new Outcome(Status.DUPLICATE, 1, null);
    LongPosts.Log log =
        (writes, done) ->
            answers.add(() -> done.accept(Collections.nCopies(writes.size(), duplicate)));
    pace.send(Collections.nCopies(1000, LONG), 0, log, outcomes::addAll);
    run(1, 0, 0);
    assertThat(outcomes).hasSize(1000);
  }

  @Test
  void nothingOfABatchIsSentAfterAPieceThatMayYetBeStored() {
    status = Status.UNKNOWN;
    offer(1000);
    run(1, 0, 2);
    assertThat(taken).isLessThan(50);
    assertThat(outcomes).hasSize(1000).allMatch(each -> each.status() == Status.UNKNOWN);
  }

  @Test
  void theRestOfABatchThatWaitedThroughAPauseIsNotSent() {
    offer(1000);
    run(1, 0, 2);
    long before = taken;
    paused = true;
    run(6, 0, 2);
    assertThat(taken).isEqualTo(before);
    assertThat(outcomes).hasSize(1000).last().extracting(Outcome::status).isEqualTo(Status.UNKNOWN);
  }

  private void run(int seconds, int offeredAStep, int matchedAStep) {
    for (int step = 0; step < 100 * seconds; step++) {
      nowMillis += 10;
      for (int i = 0; i < offeredAStep; i++) {
        offer(1);
      }
      List<Runnable> due = List.copyOf(answers);
      answers.clear();
      due.forEach(Runnable::run);
      int matched = step % stepsAMatch == 0 ? matchedAStep : 0;
      for (int i = 0; i < matched && !takenAtMillis.isEmpty(); i++) {
        worstMillis = Math.max(worstMillis, nowMillis - takenAtMillis.removeFirst());
      }
      if (nowMillis % 50 == 0) {
        pace.review(end - takenAtMillis.size(), nowMillis);
      }
    }
  }

  private void offer(int posts) {
    List<Write> writes = Collections.nCopies(posts, LONG);
    if (pace.refusal(LongPosts.excessBytes(writes)) == null) {
      pace.send(writes, 0, this::append, outcomes::addAll);
    } else {
      refused++;
    }
  }

  private void append(List<Write> writes, Consumer<List<Outcome>> done) {
    List<Outcome> stored = new ArrayList<>();
    for (int i = 0; i < writes.size(); i++) {
      taken++;
      takenAtMillis.add(nowMillis);
      stored.add(new Outcome(status, ++end, null));
    }
    answers.add(() -> done.accept(stored));
  }
}
