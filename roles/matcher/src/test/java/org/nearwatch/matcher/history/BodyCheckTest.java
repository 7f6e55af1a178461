package org.nearwatch.matcher.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;

class BodyCheckTest {
  private final byte[] inTheLog = subscribe(1, 5, "mine");

  @Test
  void aSubscribeThatARestoreMadeFitForAStoreIsStillTheLogs() {
    byte[] founded = SubscribeFacts.withSpares(inTheLog, "bike\nbikes".getBytes(UTF_8), 2);

    assertThat(BodyCheck.isSame(founded, inTheLog)).isTrue();
  }

  @Test
  void anotherSubscribeAtItsPositionIsNot() {
    assertThat(BodyCheck.isSame(subscribe(2, 5, "mine"), inTheLog)).isFalse();
    assertThat(BodyCheck.isSame(subscribe(1, 6, "mine"), inTheLog)).isFalse();
    assertThat(BodyCheck.isSame(subscribe(1, 5, "yours"), inTheLog)).isFalse();
  }

  private static byte[] subscribe(int latE7, int k, String body) {
    return Records.subscribe(latE7, 0, k, "bike".getBytes(UTF_8), ("\0" + body).getBytes(UTF_8));
  }
}
