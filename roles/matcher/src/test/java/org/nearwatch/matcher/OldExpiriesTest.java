package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;
import org.nearwatch.testkit.KnownBug;

class OldExpiriesTest {
  private static final int SEARCHES = 20_000;

  private final Engine engine = new Engine();

  @Test
  void aWatchIsToldOfItsExpiryHoweverManyComeWithIt() {
    expireAll(/* watched= */ 1);

    assertThat(engine.ended().hasJustExpired(1)).isTrue();
    var _ = engine.setWatched(1, false);
    assertThat(engine.ended().hasJustExpired(1)).as("once it has been told").isFalse();
  }

  @Test
  @KnownBug(value = "a group remembers only its last expiries", failsWith = "[the first expiry]")
  void soIsOneThatAsksAfterwards() {
    expireAll(/* watched= */ SEARCHES);

    assertThat(engine.ended().hasJustExpired(SEARCHES - 1)).isTrue();
    assertThat(engine.ended().hasJustExpired(1)).as("the first expiry").isTrue();
  }

  private void expireAll(long watched) {
    byte[] subscribe = Records.subscribe(0, 0, 1, new byte[] {'a'}, new byte[0]);
    var subscribes = new RecordBatch();
    var expiries = new RecordBatch();
    for (int position = 1; position <= SEARCHES; position++) {
      subscribes.add(position, subscribe);
      expiries.add(SEARCHES + position, Records.expiry(Records.key(subscribe, 0, position)));
    }
    engine.apply(subscribes);
    assertThat(engine.setWatched(watched, true)).isTrue();
    engine.apply(expiries);
  }
}
