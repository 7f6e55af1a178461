/**
 * {@code nearwatch forward}, which passes alerts on at least once. Start with {@link
 * org.nearwatch.cli.forward.Forwarder}.
 */
@NullMarked
package org.nearwatch.cli.forward;

import org.jspecify.annotations.NullMarked;
