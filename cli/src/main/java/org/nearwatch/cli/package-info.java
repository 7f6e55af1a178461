/** The {@code nearwatch} command. {@link org.nearwatch.cli.Main} lists what it can do. */
@NullMarked
package org.nearwatch.cli;

import org.jspecify.annotations.NullMarked;
