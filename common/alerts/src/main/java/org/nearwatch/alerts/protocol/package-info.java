/** What gateways and store nodes say of alerts. Begin with {@link AlertProtocol}. */
@NullMarked
package org.nearwatch.alerts.protocol;

import org.jspecify.annotations.NullMarked;
