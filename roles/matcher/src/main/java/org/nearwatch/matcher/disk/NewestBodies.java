package org.nearwatch.matcher.disk;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;

/** Finds the last bodies that the files have of a span, by their indexes alone. */
public final class NewestBodies {
  private NewestBodies() {}

  /** Calls back later with up to {@code most} positions, rising, of which none is in a gap. */
  public static void find(
      Loop loop,
      BodyStore store,
      Claims.Span span,
      Losses losses,
      int most,
      Consumer<List<Long>> done) {
    List<BodySegment> files =
        store.segments().stream()
            .filter(file -> file.overlaps(span.after() + 1, span.through()))
            .sorted(Comparator.comparingLong(BodySegment::lastPosition).reversed())
            .toList();
    loop.offload(
        () -> {
          NavigableSet<Long> newest = new TreeSet<>();
          long floor = span.after();
          for (BodySegment file : files) {
            BodyIndex.Cursor body = file.cursor();
            for (; body.position <= span.through() && floor < file.lastPosition(); body.advance()) {
              if (body.position > floor && !losses.isLost(body.position)) {
                newest.add(body.position);
                floor = newest.size() > most ? newest.removeFirst() : floor;
              }
            }
          }
          return List.copyOf(newest);
        },
        done,
        e -> {
          throw new UncheckedIOException(e);
        });
  }
}
