package org.nearwatch.store;

import org.nearwatch.core.plan.Losses;
import org.nearwatch.feed.History;

/** How far a copy has come, and by which way. What it saw in the feed's gaps, no log has. */
record Seen(long position, LeapTrail trail) {
  static final Seen NOTHING = new Seen(0, LeapTrail.NONE);

  /** How many records it has seen that the feed has lost. */
  long lostWrites(Losses losses) {
    return losses.gaps().stream().mapToLong(gap -> trail.seenIn(gap, position)).sum();
  }

  /** The feed as it has seen it. */
  History history(Ancestry ancestry) {
    return new History(
        ancestry.runs(), trail.skips().stream().map(LeapTrail.Skip::gap).toList(), position);
  }

  /** Whether it has seen a lost record that the other has not. */
  boolean exceeds(Seen other, Losses losses) {
    return losses.gaps().stream()
        .anyMatch(gap -> trail.seenIn(gap, position) > other.trail.seenIn(gap, other.position));
  }
}
