/** The store node's end of alerts. Begin with {@link AlertServer}. */
@NullMarked
package org.nearwatch.alerts.server;

import org.jspecify.annotations.NullMarked;
