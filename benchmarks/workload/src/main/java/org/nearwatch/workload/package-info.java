/**
 * The seeded {@code tidewell} workload: listings and standing searches over a map of cities.
 *
 * <p>Read {@link org.nearwatch.workload.Tidewell} first. It gives post or subscription number
 * {@code n} as a pure function of the options and {@code n}, bit for bit the same on every machine,
 * so any share of a run can be generated, or generated again, anywhere and in any order. {@link
 * org.nearwatch.workload.Schedule} says when each item is due, and {@link
 * org.nearwatch.workload.Script} plays all of them in time order. {@link
 * org.nearwatch.workload.Lives} adds edits, withdrawals and expiries.
 *
 * <p>Times are seconds since loading ended. Nothing here depends on the product's own code, so that
 * it can feed an independent check of it.
 */
@NullMarked
package org.nearwatch.workload;

import org.jspecify.annotations.NullMarked;
