package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Widen;

class RevisionTest {
  private final Hand hand = new Hand();
  private final long subscription = hand.play(Hand.search("a"));
  private final long old = hand.post(10, "b");

  private long revise(String keywords) {
    return revise(Hand.search(keywords));
  }

  private long revise(byte[] search) {
    return hand.play(Revision.of(hand.engine.key(subscription), search));
  }

  private static byte[] searchAt(int degrees) {
    return Records.subscribe(
        degrees * Hand.DEGREE,
        0,
        1,
        "b".getBytes(UTF_8),
        SubscribeFacts.plain(1, false, 1),
        new byte[0]);
  }

  private void widen(int... terms) {
    hand.play(new Widen(0, List.of(new Widen.Entry(subscription, 0, 0, 1, terms))).toRecord());
  }

  @Test
  void itWaitsForItsOwnFillAndKeepsItsVersion() {
    long first = revise("a\nb");
    long second = revise("b");
    hand.reload();
    hand.fill(subscription, first, old, 10);
    assertThat(hand.view(subscription).isShort()).isTrue();

    hand.fill(subscription, second, old, 10);

    assertThat(hand.view(subscription).version()).isEqualTo(second);
    assertThat(hand.result(subscription)).containsExactly(old);
  }

  @Test
  void oneThatHasMovedKeepsItsKeyAndNamesOnlyItsLatestRecord() {
    SubscriptionKey key = hand.engine.key(subscription);
    long moved = revise(searchAt(30));
    hand.reload();
    hand.fill(subscription, moved, old, 10);
    long near = hand.post(29, "b");

    assertThat(hand.engine.key(subscription)).isEqualTo(key);
    assertThat(hand.result(subscription)).containsExactly(near);
    assertThat(hand.engine.referencedPositions()).containsExactlyInAnyOrder(moved, near);
    hand.play(Records.unsubscribe(key));
    assertThat(hand.engine.size()).isZero();
  }

  @Test
  void aRebuildKeepsNoBodyOfAFirstSearch() {
    var batch = new RecordBatch(new Phrases());
    batch.add(10, Hand.search("a"));
    batch.add(12, Revision.of(Records.key(Hand.search("a"), 0, 10), Hand.search("b")));
    batch.add(11, Hand.search("c"));

    hand.engine.adopt(batch, 20);

    assertThat(List.of(batch.isKept(0), batch.isKept(1), batch.isKept(2)))
        .containsExactly(false, true, true);
  }

  private long dropK() {
    var facts =
        new SubscribeFacts(
            0,
            false,
            Double.POSITIVE_INFINITY,
            1,
            new int[0],
            new byte[0],
            new byte[0],
            Tags.NONE.with(Tags.Tag.ALERT, new byte[0]));
    return revise(Records.subscribe(0, 0, 0, "a".getBytes(UTF_8), facts, new byte[0]));
  }

  @Test
  void trapTheEndOfOneThatLostItsKIsDatedByItsOwnTick() {
    hand.engine.keepTrail(new Trail.Room(1 << 20));
    dropK();
    var _ = hand.engine.takeTrail();

    long end = hand.play(Records.unsubscribe(hand.engine.key(subscription)));

    assertThat(hand.engine.takeTrail().pasts()).extracting(Trail.Past::until).containsOnly(end);
  }

  @Test
  void oneThatLosesItsKIsEmptyFromThereAndMayGetOneAgain() {
    hand.post(1, "a");
    long emptied = dropK();
    hand.reload();
    hand.post(1, "a");
    assertThat(hand.view(subscription).result())
        .isEqualTo(new DatedResult(List.of(), emptied, false));

    hand.fill(subscription, revise("b"), old, 10);
    assertThat(hand.result(subscription)).containsExactly(old);
  }

  @Test
  void trapAWidenRoundAnOldPinIsPassedOver() {
    hand.fill(subscription, revise(searchAt(30)), old, 10);
    hand.post(20, "b");

    widen(Terms.of("b"));
    assertThat(hand.engine.want(subscription)).as("an open widen").isNull();
  }

  @Test
  void trapAWidenThatLacksANewTermIsPassedOverSinceRoutersHaveNotOpenedThat() {
    hand.fill(subscription, revise("a\nb"), old, 10);
    hand.post(20, "b");

    widen(Terms.of("a"));
    assertThat(hand.engine.want(subscription)).as("an open widen").isNull();

    widen(Terms.of("a"), Terms.of("b"));
    assertThat(hand.engine.want(subscription)).as("an open widen").isNotNull();
  }
}
