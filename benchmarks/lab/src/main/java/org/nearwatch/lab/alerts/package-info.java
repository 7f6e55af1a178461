/** Times the finding and the rendering of alerts. Begin with {@link AlertBench}. */
@NullMarked
package org.nearwatch.lab.alerts;

import org.jspecify.annotations.NullMarked;
