/**
 * The benchmark of alerts. Read {@link org.nearwatch.bench.alerts.AlertRun} first. One event loop
 * owns the writes, and each stream has another. What they have recorded is read once they have
 * stopped.
 */
@NullMarked
package org.nearwatch.bench.alerts;

import org.jspecify.annotations.NullMarked;
