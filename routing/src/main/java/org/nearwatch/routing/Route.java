package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import org.jspecify.annotations.Nullable;
import org.nearwatch.engine.Picks;

/** The router's end of one route. */
final class Route {
  /** Its id in the {@link SummaryTable}. */
  final int id;

  final int handle;
  final int group;
  final long openedAt;

  /** Indexes into its convoy's records, for the tick in hand. */
  final Picks picks = new Picks();

  /** The terms of its summary so far. Emptied when it starts. */
  final IntOpenHashSet openingTerms = new IntOpenHashSet();

  /** Null while its summary is still arriving. */
  @Nullable Convoy convoy;

  /** How many looks in a row have found it at the newest tick or, if negative, behind that. */
  int looksLive;

  Route(int id, int handle, int group, long openedAt) {
    this.id = id;
    this.handle = handle;
    this.group = group;
    this.openedAt = openedAt;
  }
}
