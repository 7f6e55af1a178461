package org.nearwatch.matcher.disk;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Some bodies, in memory or in a file. */
interface BodySource {
  /** False only if it has no body from {@code first} to {@code last}. */
  boolean overlaps(long first, long last);

  /** The record, or null if it is absent here or damaged. */
  byte @Nullable [] read(long position) throws IOException;
}
