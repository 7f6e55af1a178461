package org.nearwatch.core.cluster;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A node's numbers for operators, in the order of their names. Immutable. The names are kept apart
 * from the values, since a thousand matchers in a roster all have the same ones.
 */
public final class Figures extends AbstractMap<String, Double> {
  static final Figures NONE = new Figures(List.of(), new double[0]);

  /** Stands before a value that is not a whole number. A whole one is written doubled. */
  private static final long FRACTION = 1;

  /** From here on, a double no longer holds every whole number. */
  private static final long LARGEST_WHOLE = 1L << 53;

  private final List<String> names;
  private final double[] values;

  private Figures(List<String> names, double[] values) {
    this.names = names;
    this.values = values;
  }

  static Figures of(SortedMap<String, Double> figures) {
    double[] values = figures.values().stream().mapToDouble(Double::doubleValue).toArray();
    return new Figures(List.copyOf(figures.keySet()), values);
  }

  List<String> names() {
    return names;
  }

  @Override
  public @Nullable Double get(@Nullable Object name) {
    int at = name instanceof String wanted ? Collections.binarySearch(names, wanted) : -1;
    return at < 0 ? null : values[at];
  }

  @Override
  public Set<Map.Entry<String, Double>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Map.Entry<String, Double>> iterator() {
        return IntStream.range(0, size())
            .mapToObj(at -> Map.entry(names.get(at), values[at]))
            .iterator();
      }

      @Override
      public int size() {
        return values.length;
      }
    };
  }

  static void writeNames(List<String> names, WireWriter out) {
    out.list(names, (name, to) -> to.string(name));
  }

  static List<String> readNames(WireReader in) {
    List<String> names = in.list(WireReader::string);
    for (int i = 1; i < names.size(); i++) {
      if (names.get(i - 1).compareTo(names.get(i)) >= 0) {
        throw new MalformedException("the names of figures are out of order");
      }
    }
    return names;
  }

  void writeValues(WireWriter out) {
    for (double value : values) {
      long whole = (long) value;
      if ((double) whole == value && whole >= 0 && whole < LARGEST_WHOLE) {
        out.varint(2 * whole);
      } else {
        out.varint(FRACTION).f64(value);
      }
    }
  }

  static Figures readValues(List<String> names, WireReader in) {
    double[] values = new double[names.size()];
    for (int i = 0; i < values.length; i++) {
      long doubled = in.varlong();
      values[i] = doubled == FRACTION ? in.f64() : (double) (doubled >>> 1);
    }
    return new Figures(names, values);
  }
}
