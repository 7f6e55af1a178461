package org.nearwatch.delivery;

import org.jspecify.annotations.Nullable;

/** The stored records that a matcher's results refer to. Called on the matcher's loop. */
@FunctionalInterface
public interface Bodies {
  /**
   * The whole record, as in the feed, of a live subscription of this group or of a post in one of
   * its results. Null means that it is damaged: the server then stops offering that copy.
   */
  byte @Nullable [] read(int group, long position);
}
