/** Measures what keywords find in real text. */
@NullMarked
package org.nearwatch.lab.words;

import org.jspecify.annotations.NullMarked;
