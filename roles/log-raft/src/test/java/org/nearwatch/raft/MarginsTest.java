package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarginsTest {
  @Test
  void aMarginIsASecondOfTicksOfAnyLength() {
    Margins margins = new Margins();
    margins.advanced("light", 40, 250);
    margins.advanced("idle", 3, 250);
    margins.advanced("catching up", 9000, 0);

    assertThat(margins.of("light")).isEqualTo(160);
    assertThat(margins.of("idle")).isEqualTo(50).isEqualTo(margins.of("unheard"));
    assertThat(margins.of("catching up")).isEqualTo(200);
  }
}
