package org.nearwatch.sim;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.ExtendWith;

/** The scripts about clocks and expiries, with results that sleep as they do by default. */
@ExtendWith(SleepingBazaars.class)
class SleepingClocksTest {
  @Nested
  class WrongClocks extends WrongClocksTest {}

  @Nested
  class NewExpiry extends NewExpiryTest {}
}
