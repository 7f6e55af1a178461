/**
 * Sends one share of a run and records what comes back. Read {@link
 * org.nearwatch.bench.load.ShareRun} first.
 *
 * <p>One event loop, the driver, owns the timetable, the writes and the reads. Each stream is
 * confined to one of the other loops. The caller's thread steps through the phases. All meet only
 * in {@code Observations}, and in the volatile fields of {@code Issued}.
 */
@NullMarked
package org.nearwatch.bench.load;

import org.jspecify.annotations.NullMarked;
