package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowedLagTest {
  @Test
  void aMarginIsASecondOfTicksOfAnyLength() {
    AllowedLag allowedLag = new AllowedLag();
    allowedLag.advanced("light", 40, 250);
    allowedLag.advanced("idle", 3, 250);
    allowedLag.advanced("catching up", 9000, 0);

    assertThat(allowedLag.of("light")).isEqualTo(160);
    assertThat(allowedLag.of("idle")).isEqualTo(50).isEqualTo(allowedLag.of("unheard"));
    assertThat(allowedLag.of("catching up")).isEqualTo(200);
  }
}
