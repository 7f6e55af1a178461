/** Commands that people run against a cluster, all through the Java client. */
@NullMarked
package org.nearwatch.cli.user;

import org.jspecify.annotations.NullMarked;
