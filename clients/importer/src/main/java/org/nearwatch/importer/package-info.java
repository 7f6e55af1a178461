/** Reads exported files, and stores their rows through the Java client. */
@NullMarked
package org.nearwatch.importer;

import org.jspecify.annotations.NullMarked;
