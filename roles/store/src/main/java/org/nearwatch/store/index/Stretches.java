package org.nearwatch.store.index;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** A set of positions, as stretches that do not overlap. */
public final class Stretches {
  private static final int MOST_NAMED = 10;

  /** The last position of each, by its first. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  /** It must have none of them yet. */
  void add(long first, long last) {
    if (first <= last) {
      ends.put(first, last);
    }
  }

  /** The same. */
  void addAll(Stretches others) {
    ends.putAll(others.ends);
  }

  /** Of some that do not overlap. */
  public static Stretches union(List<Stretches> parts) {
    Stretches all = new Stretches();
    parts.forEach(all::addAll);
    return all;
  }

  void remove(long first, long last) {
    while (meets(first, last)) {
      Map.Entry<Long, Long> met = Objects.requireNonNull(ends.floorEntry(last));
      ends.remove(met.getKey());
      add(met.getKey(), first - 1);
      if (last < met.getValue()) {
        add(last + 1, met.getValue());
      }
    }
  }

  void removeAll(Stretches others) {
    others.ends.forEach(this::remove);
  }

  public boolean meets(long first, long last) {
    Map.Entry<Long, Long> nearest = ends.floorEntry(last);
    return first <= last && nearest != null && nearest.getValue() >= first;
  }

  boolean has(long position) {
    return meets(position, position);
  }

  /** How many positions it has. */
  public long size() {
    return ends.entrySet().stream().mapToLong(each -> each.getValue() - each.getKey() + 1).sum();
  }

  public boolean isEmpty() {
    return ends.isEmpty();
  }

  /** It must not be empty. */
  long last() {
    return ends.lastEntry().getValue();
  }

  /** A copy of the first stretches that begin after a position. */
  Stretches firstAfter(long position, int count) {
    Stretches some = new Stretches();
    ends.tailMap(position, false).entrySet().stream()
        .limit(count)
        .forEach(each -> some.add(each.getKey(), each.getValue()));
    return some;
  }

  /** A copy of those from one position to another. */
  Stretches within(long first, long last) {
    Stretches some = new Stretches();
    ends.forEach((from, to) -> some.add(Math.max(from, first), Math.min(to, last)));
    return some;
  }

  LongStream stream() {
    return ends.entrySet().stream()
        .flatMapToLong(each -> LongStream.rangeClosed(each.getKey(), each.getValue()));
  }

  /** Names the first few. */
  @Override
  public String toString() {
    String others = ends.size() > MOST_NAMED ? " and more, " + size() + " in all" : "";
    return ends.entrySet().stream()
        .limit(MOST_NAMED)
        .map(
            each ->
                each.getKey()
                    + (each.getKey().equals(each.getValue()) ? "" : " to " + each.getValue()))
        .collect(Collectors.joining(", ", "", others));
  }

  public void write(WireWriter out) {
    out.list(ends.entrySet(), (each, _) -> out.varint(each.getKey()).varint(each.getValue()));
  }

  public static Stretches read(WireReader in) {
    Stretches read = new Stretches();
    for (int left = in.count(2); left > 0; left--) {
      read.add(in.varlong(), in.varlong());
    }
    return read;
  }
}
