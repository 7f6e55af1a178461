package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Widen;

class SleepsTest {
  private final Hand hand = new Hand();
  private final long subscription = hand.play(Hand.search("a\nb c"));
  private final long first = hand.post(10, "a");

  private void sleep(long idleAt) {
    hand.play(Roll.sleep(0, idleAt, subscription).toRecord());
  }

  private long widen(Widen.Entry entry) {
    return hand.play(new Widen(0, List.of(entry)).toRecord());
  }

  private long wake() {
    hand.engine.setWatched(subscription, true);
    return widen(Objects.requireNonNull(hand.engine.want(subscription)).widenEntry());
  }

  @Test
  void aSleeperHasNoTermsAndWantsNothingUntilItIsWatched() {
    sleep(0);
    hand.reload();
    long nearer = hand.post(5, "a");

    assertThat(hand.engine.termCount()).isZero();
    assertThat(hand.engine.candidates()).isZero();
    assertThat(hand.view(subscription).isShort()).isTrue();
    assertThat(hand.engine.want(subscription)).isNull();

    hand.fill(subscription, wake(), nearer, 5);
    assertThat(hand.result(subscription)).containsExactly(nearer);
  }

  /** Gateways admit subscribes by the room that is left while those are awake. */
  @Test
  void trapFallingAsleepTakesLittleMoreHeapThanWasCounted() {
    hand.engine.setLazy(true);
    long[] all =
        LongStream.generate(() -> hand.play(Hand.search("bicycle"))).limit(20_000).toArray();
    long awake = hand.engine.bytes();

    for (int from = 0; from < all.length; from += 500) {
      hand.play(Roll.sleep(0, 0, Arrays.copyOfRange(all, from, from + 500)).toRecord());
      assertThat(hand.engine.bytes()).isLessThan(awake * 5 / 4);
    }
    assertThat(hand.engine.sleepers()).isEqualTo(all.length);
  }

  @Test
  void aKeepVoidsTheSleepsThatWereDecidedBeforeIt() {
    long kept = hand.play(Roll.keep(0, subscription).toRecord());
    hand.reload();

    sleep(kept - 1);
    assertThat(hand.result(subscription)).containsExactly(first);

    sleep(kept);
    assertThat(hand.view(subscription).isAsleep()).isTrue();
  }

  @Test
  void aSleepOfAllAlsoTakesTheLaterNewcomersOfItsTick() {
    long kept = hand.play(Roll.keep(0, subscription).toRecord());
    var batch = new RecordBatch();
    batch.add(kept + 1, Roll.sleepAll(0).toRecord());
    batch.add(kept + 2, Hand.search("a"));
    batch.endTick(kept + 2);
    batch.add(kept + 3, Hand.search("a"));
    batch.endTick(kept + 3);
    hand.engine.apply(batch);

    assertThat(hand.view(subscription).isAsleep()).isTrue();
    assertThat(hand.view(kept + 2).isAsleep()).isTrue();
    assertThat(hand.view(kept + 3).isAsleep()).isFalse();
  }

  /** A revision keeps the date of the last use, which only one of the two could know. */
  @Test
  void aCopyThatJoinsAtASleepOfAllIsEqualToOneThatWasThere() {
    long kept = hand.play(Roll.keep(0, subscription).toRecord());
    Engine joined = new Engine();
    var batch = new RecordBatch();
    batch.add(subscription, Hand.search("a\nb c"));
    joined.adoptAsleep(batch, kept);
    assertThat(joined.termCount()).isZero();

    long asleep = hand.play(Roll.sleepAll(0).toRecord());
    batch.clear();
    batch.add(asleep, Roll.sleepAll(0).toRecord());
    joined.apply(batch);

    assertThat(hand.view(subscription).usedAt()).isZero();
    assertThat(joined.subscribeOf(subscription)).isEqualTo(hand.engine.subscribeOf(subscription));
    hand.engine = joined;
    hand.reload();
    hand.fill(subscription, wake(), first, 10);
    assertThat(hand.result(subscription)).containsExactly(first);
  }

  @Test
  void trapALateFillOrPlainWidenWakesNothing() {
    var plain = new Widen.Entry(subscription, 0, 0, 1, new int[] {Terms.of("a"), Terms.of("b c")});
    long open = widen(plain);
    sleep(0);

    hand.fill(subscription, open, first, 10);
    widen(plain);

    assertThat(hand.view(subscription).isAsleep()).isTrue();
    assertThat(hand.result(subscription)).isEmpty();
  }
}
