package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Widen;

class RevisionTest {
  private final Hand hand = new Hand();
  private final long subscription = hand.play(Hand.search("a"));
  private final long old = hand.post(10, "b");

  private long revise(long basis, String keywords) {
    return hand.play(Revision.of(hand.engine.key(subscription), basis, Hand.search(keywords)));
  }

  private void widen(int... terms) {
    hand.play(new Widen(0, List.of(new Widen.Entry(subscription, 0, 0, 1, terms))).toRecord());
  }

  @Test
  void itWaitsForItsOwnFillAndKeepsItsVersion() {
    long first = revise(subscription, "a\nb");
    long second = revise(first, "b");
    hand.reload();
    hand.fill(subscription, first, old, 10);
    assertThat(hand.view(subscription).isShort()).isTrue();

    hand.fill(subscription, second, old, 10);
    revise(first, "c");

    assertThat(hand.view(subscription).version()).isEqualTo(second);
    assertThat(hand.result(subscription)).containsExactly(old);
  }

  @Test
  void trapAWidenThatLacksANewTermIsPassedOverSinceRoutersHaveNotOpenedThat() {
    hand.fill(subscription, revise(subscription, "a\nb"), old, 10);
    hand.post(20, "b");

    widen(Terms.of("a"));
    assertThat(hand.engine.want(subscription)).as("an open widen").isNull();

    widen(Terms.of("a"), Terms.of("b"));
    assertThat(hand.engine.want(subscription)).as("an open widen").isNotNull();
  }
}
