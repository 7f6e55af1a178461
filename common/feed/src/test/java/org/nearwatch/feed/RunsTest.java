package org.nearwatch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

class RunsTest {
  /** Run 8 is empty, and run 7 is named by a second entry. */
  private final Runs runs = Runs.NONE.with(7, 2).with(7, 3).with(8, 4).with(-9, 4);

  @Test
  void eachPositionIsOfTheRunThatGaveItOutAlsoAfterStoring() {
    WireWriter out = new WireWriter();
    runs.write(out);

    assertThat(LongStream.range(0, 7).map(Runs.read(new WireReader(out.toBytes()))::at))
        .containsExactly(0L, 0L, 0L, 7L, 7L, -9L, -9L);
  }

  @Test
  void twoFeedsAreTheSameUntilEitherBeginsARunThatTheOtherDoesNot() {
    Runs earlier = Runs.NONE.with(7, 2);
    Runs sibling = earlier.with(5, 3);

    assertThat(runs.sharedWith(runs)).isEqualTo(Long.MAX_VALUE);
    assertThat(earlier.sharedWith(runs)).isEqualTo(4);
    assertThat(runs.sharedWith(sibling)).isEqualTo(3);
    assertThat(runs.hasPartedFrom(sibling)).isTrue();
    assertThat(runs.hasPartedFrom(earlier)).isFalse();
    assertThat(runs.hasPartedFrom(earlier.with(8, 5))).as("a fork in one log").isFalse();
  }

  @Test
  void aRunEndsWhereTheNextBegins() {
    assertThat(LongStream.of(Runs.UNNAMED, 7, 8, -9, 5).map(runs::endOf))
        .containsExactly(2L, 4L, 4L, Long.MAX_VALUE, -1L);
  }
}
