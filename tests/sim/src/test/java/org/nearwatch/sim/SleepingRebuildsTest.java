package org.nearwatch.sim;

import org.junit.jupiter.api.extension.ExtendWith;

/** The same scripts, with results that sleep as they do by default. */
@ExtendWith(SleepingBazaars.class)
class SleepingRebuildsTest extends RebuildsTest {}
