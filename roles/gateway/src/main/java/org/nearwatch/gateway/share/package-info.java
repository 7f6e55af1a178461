/**
 * Shares the cluster's time among the callers who write, so that none can delay the others.
 *
 * <p>{@link org.nearwatch.gateway.share.FairShare} has the rule. It decides only when a write goes
 * to the log, so a wrong price or a stale bill can cost time, and never a right answer.
 */
@NullMarked
package org.nearwatch.gateway.share;

import org.jspecify.annotations.NullMarked;
