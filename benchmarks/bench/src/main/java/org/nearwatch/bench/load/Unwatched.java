package org.nearwatch.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Subscriptions that nobody watches, drawn at random. None comes again before all have had a turn,
 * so a cluster gains nothing by keeping what was just asked for. Confined to the driver.
 */
final class Unwatched {
  private final SplittableRandom random;
  private final List<Issued> waiting = new ArrayList<>();
  private final List<Issued> nextRound = new ArrayList<>();

  Unwatched(Share share) {
    random = new SplittableRandom(share.index());
  }

  void add(Issued issued) {
    waiting.add(issued);
  }

  /** Returns one that has not been dropped and forgets it, or null if there is none. */
  @Nullable Issued take() {
    while (!waiting.isEmpty()) {
      Collections.swap(waiting, random.nextInt(waiting.size()), waiting.size() - 1);
      Issued issued = waiting.removeLast();
      if (!issued.dropSent) {
        return issued;
      }
    }
    return null;
  }

  /** Returns one that has not been dropped and keeps it for the next round, or else null. */
  @Nullable Issued borrow() {
    Issued issued = take();
    if (issued == null) {
      waiting.addAll(nextRound);
      nextRound.clear();
      issued = take();
    }
    if (issued != null) {
      nextRound.add(issued);
    }
    return issued;
  }
}
