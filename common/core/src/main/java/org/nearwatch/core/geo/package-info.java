/**
 * Locations on the sphere. {@link org.nearwatch.core.geo.Sphere} is the one exact measure; {@link
 * org.nearwatch.core.geo.Box} is a filter that rounds outward.
 */
@NullMarked
package org.nearwatch.core.geo;

import org.jspecify.annotations.NullMarked;
