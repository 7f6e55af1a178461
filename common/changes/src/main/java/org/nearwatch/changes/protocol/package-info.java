/**
 * What gateways and matchers say to each other about changes. Start with {@link
 * org.nearwatch.changes.protocol.ChangeProtocol}.
 */
@NullMarked
package org.nearwatch.changes.protocol;

import org.jspecify.annotations.NullMarked;
