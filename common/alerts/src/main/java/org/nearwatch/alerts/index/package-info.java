/**
 * Finds the alerts that ticks call for. {@link AlertIndex} has one shard's searches, and {@link
 * AlertFinder} takes posts through it. No alert is stored.
 */
@NullMarked
package org.nearwatch.alerts.index;

import org.jspecify.annotations.NullMarked;
