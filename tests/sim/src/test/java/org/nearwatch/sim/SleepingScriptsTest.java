package org.nearwatch.sim;

import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * The other scripts, with results that sleep as they do by default. Those that count the fills of
 * unwatched results, or read them with the store down, have no meaning then.
 */
@ExtendWith(SleepingBazaars.class)
class SleepingScriptsTest {
  @Nested
  class CostOfChanges extends CostOfChangesTest {}

  @Nested
  class LongBodies extends LongBodiesTest {}

  @Nested
  class StoreRoom extends StoreRoomTest {}
}
