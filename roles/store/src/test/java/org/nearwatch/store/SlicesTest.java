package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.feed.ReadProtocol;

/** A store node reads only the part of the feed that its shards need. */
class SlicesTest {
  private long sentBytes;
  private long feedBytes;

  private void count(Rig rig) {
    rig.onRecord = (_, _, _, length) -> feedBytes += length + 1;
    rig.world
        .network()
        .tap(
            ReadProtocol.SERVICE.name(),
            () ->
                (_, _, message) -> {
                  sentBytes += message.length;
                  return message;
                });
  }

  @Test
  void eightNodesAreSentEachRecordThreeTimesAlsoOnceShardsHaveMoved() {
    Rig rig = new Rig(1, this::count, "a", "b", "c", "d", "e", "f", "g", "h");
    rig.awaitWhole();
    assertSentThrice(rig);

    rig.drain("s0");
    rig.await("the drain", () -> rig.figure("s0", "shard_feed_readers") == 0);
    rig.awaitWhole();

    assertSentThrice(rig);
  }

  private void assertSentThrice(Rig rig) {
    sentBytes = 0;
    feedBytes = 0;
    rig.churn(3000);
    rig.world.runFor(100);

    assertThat((double) sentBytes / feedBytes).isBetween(3.0, 3.5);
    assertThat(rig.answers()).isTrue();
  }
}
