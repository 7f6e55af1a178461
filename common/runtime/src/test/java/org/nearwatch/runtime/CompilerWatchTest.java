package org.nearwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerWatchTest {
  private long compiledMillis = 700;
  private long nowMillis;
  private final CompilerWatch warmUp = new CompilerWatch(() -> compiledMillis, nowMillis);

  @Test
  void aProcessIsColdAtItsStartAndAgainWhenItsFirstLoadComes() {
    assertThat(afterSeconds(1, 0)).isTrue();
    assertThat(afterSeconds(3600, 0)).isFalse();
    assertThat(afterSeconds(1, 600)).isTrue();
    assertThat(afterSeconds(10, 10)).as("while what has queued goes").isTrue();
    assertThat(afterSeconds(10, 10)).isFalse();
  }

  private boolean afterSeconds(int seconds, long compilingMillisEach) {
    boolean isCold = false;
    for (int i = 0; i < 2 * seconds; i++) {
      nowMillis += 500;
      compiledMillis += compilingMillisEach / 2;
      isCold = warmUp.isUnderWay(nowMillis);
    }
    return isCold;
  }
}
