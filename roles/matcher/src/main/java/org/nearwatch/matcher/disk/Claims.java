package org.nearwatch.matcher.disk;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bodies that are needed although no checkpoint may name them. Immutable.
 *
 * <p>But for the posts of fills, a copy can name only what its checkpoint names, and records of the
 * span that it has applied since. What lies ahead of it, it will store when it gets there.
 */
public final class Claims {
  public static final Claims NONE = new Claims(List.of(), new long[0]);
  static final Claims ALL = after(0);

  /** The positions after one, through another. */
  public record Span(long after, long through) {}

  /** Where the spans begin and end in turn, rising. The last is past every position. */
  private final long[] edges;

  private final long[] named;
  private final List<PositionList> lists;

  /** {@code named} are single positions, for engines that cannot be checkpointed. */
  public Claims(List<Span> spans, long[] named) {
    this(spans, named, List.of());
  }

  /** {@code lists} are of bodies that are kept if they are here, and not missed otherwise. */
  public Claims(List<Span> spans, long[] named, List<PositionList> lists) {
    this.lists = lists;
    this.named = named;
    LongArrayList merged = new LongArrayList();
    for (Span span : spans.stream().sorted(Comparator.comparingLong(Span::after)).toList()) {
      if (!merged.isEmpty() && span.after() <= merged.topLong()) {
        merged.push(Math.max(merged.popLong(), span.through()));
      } else if (span.after() < span.through()) {
        merged.push(span.after());
        merged.push(span.through());
      }
    }
    if (merged.isEmpty() || merged.topLong() != PositionList.END) {
      merged.push(PositionList.END);
    }
    edges = merged.toLongArray();
  }

  /** Every body after a position. */
  public static Claims after(long position) {
    return new Claims(List.of(new Span(position, PositionList.END)), new long[0]);
  }

  /** These, and every body up to a position. */
  Claims andThrough(long position) {
    List<Span> spans = new ArrayList<>(List.of(new Span(0, position)));
    for (int i = 0; i + 1 < edges.length; i += 2) {
      spans.add(new Span(edges[i], edges[i + 1]));
    }
    return new Claims(spans, named, lists);
  }

  /** A position is in a span if an odd number of edges lie below it. */
  long edge(int index) {
    return edges[index];
  }

  public boolean spans(long position) {
    int found = Arrays.binarySearch(edges, position);
    return (found >= 0 ? found : -found - 1) % 2 == 1;
  }

  Stream<PositionList> named() {
    return Stream.concat(Stream.of(PositionList.of(named.clone())), lists.stream());
  }
}
