/** The gateway's end of alerts. Begin with {@link AlertStream}. */
@NullMarked
package org.nearwatch.alerts.client;

import org.jspecify.annotations.NullMarked;
