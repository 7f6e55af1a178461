package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;
import org.nearwatch.testkit.KnownBug;

class OldExpiriesTest {
  private static final int SEARCHES = 20_000;

  @Test
  @KnownBug(value = "a group remembers only its last expiries", failsWith = "[the first expiry]")
  void aCopyKnowsThatASearchExpiredHoweverManyHaveSince() {
    byte[] subscribe = Records.subscribe(0, 0, 1, new byte[] {'a'}, new byte[0]);
    var batch = new RecordBatch();
    for (int position = 1; position <= SEARCHES; position++) {
      batch.add(position, subscribe);
    }
    for (int position = 1; position <= SEARCHES; position++) {
      batch.add(SEARCHES + position, Records.expiry(Records.key(subscribe, 0, position)));
    }
    var engine = new Engine();

    engine.apply(batch);

    assertThat(engine.ended().hasJustExpired(SEARCHES)).isTrue();
    assertThat(engine.ended().hasJustExpired(1)).as("the first expiry").isTrue();
  }
}
