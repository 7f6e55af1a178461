/** Chooses which subscriptions sleep, and says which are in use. Start with {@code SleepWriter}. */
@NullMarked
package org.nearwatch.matcher.sleep;

import org.jspecify.annotations.NullMarked;
