package org.nearwatch.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's result as of a position, which has changed.
 *
 * @param order the positions of all its matches, nearest first
 * @param added the new ones, which may have come before
 * @param owner the subscription's, if it has one
 */
public record Change(
    String id, long position, List<Long> order, List<Match> added, @Nullable String owner) {
  public Change(String id, long position, List<Long> order, List<Match> added) {
    this(id, position, order, added, null);
  }
}
