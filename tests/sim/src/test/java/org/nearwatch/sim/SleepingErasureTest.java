package org.nearwatch.sim;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.ExtendWith;

/** The scripts about erasure, with results that sleep as they do by default. */
@ExtendWith(SleepingBazaars.class)
class SleepingErasureTest {
  @Nested
  class Erasure extends ErasureTest {}
}
