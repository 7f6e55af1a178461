package org.nearwatch.delivery;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The watches that no copy can answer yet. Asked now, they would all be answered at once when a
 * copy came that far. Here they cost the matchers nothing, and then they go to the {@link
 * Turnstile} like any others.
 */
final class Lobby {
  private static final Comparator<Watch> BY_FLOOR =
      Comparator.comparingLong(Watch::startFloor)
          .thenComparingLong(watch -> watch.starter().number)
          .thenComparingInt(watch -> watch.index);

  private final Map<Source, NavigableSet<Watch>> waiting = new LinkedHashMap<>();

  void add(Watch watch, Source source) {
    waiting.computeIfAbsent(source, _ -> new TreeSet<>(BY_FLOOR)).add(watch);
  }

  /** Sends a watch back to its stream, if it is here. */
  void dismiss(Watch watch, Source source) {
    NavigableSet<Watch> watches = waiting.get(source);
    if (watches != null && watches.remove(watch)) {
      watch.starter().retry(watch);
    }
  }

  /** Dismisses those that can now be answered. To be called every {@link Pump#PASS_MILLIS}. */
  void pass() {
    waiting.forEach(
        (source, watches) -> {
          while (!watches.isEmpty() && watches.first().isWithinReachOf(source.copy())) {
            Watch watch = watches.removeFirst();
            watch.starter().retry(watch);
          }
        });
    waiting.values().removeIf(NavigableSet::isEmpty);
  }
}
