/**
 * What work costs. {@link org.nearwatch.placement.cost.Work} counts events by {@link
 * org.nearwatch.placement.cost.CostCause}, a {@link org.nearwatch.placement.cost.CostModel} prices
 * them in processor time, and {@link org.nearwatch.placement.cost.CostFit} fits the prices to what
 * matchers measure. A <em>load</em> is always in cores: seconds of processor time a second.
 */
@NullMarked
package org.nearwatch.placement.cost;

import org.jspecify.annotations.NullMarked;
