package org.nearwatch.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ParserWarmUpTest {
  /** Otherwise it would train the compiler on the refusals. */
  @Test
  void everyLineIsGood() {
    assertThat(ParserWarmUp.run(ParserWarmUp.BATCHES))
        .isEqualTo(ParserWarmUp.BATCHES * ParserWarmUp.LINES);
  }
}
