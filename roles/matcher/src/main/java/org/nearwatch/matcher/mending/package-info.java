/**
 * Finds again the bodies that this disk cannot give. Start with {@link
 * org.nearwatch.matcher.mending.BodyMender}.
 */
@NullMarked
package org.nearwatch.matcher.mending;

import org.jspecify.annotations.NullMarked;
