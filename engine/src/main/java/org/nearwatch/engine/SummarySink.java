package org.nearwatch.engine;

import org.nearwatch.core.geo.Box;

/** Receives the parts of a summary. It must not change the engine. */
@FunctionalInterface
public interface SummarySink {
  /**
   * Takes one term.
   *
   * @param box holds the circles of all the group's subscriptions with this term, as of now; {@link
   *     Box#EMPTY} if there are none
   */
  void accept(int term, long box);
}
