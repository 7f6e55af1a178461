package org.nearwatch.routing;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.routing.Newcomers.Keyword;

/**
 * The followed keywords of one term, oldest first.
 *
 * <p>Every post of the term is tried against all of them, and nearly always in vain. So each one's
 * route, place and bound are copied into one array, and a post that misses touches no object. A
 * copied bound may be out of date, which only makes it wider.
 */
final class Followed {
  private static final int X = 0;
  private static final int Y = 1;
  private static final int Z = 2;
  private static final int BOUND = 3;
  private static final int ROUTE = 4;
  private static final int STRIDE = 5;

  private @Nullable Keyword[] keywords = new Keyword[2];
  private double[] cells = new double[2 * STRIDE];
  private int size;

  int size() {
    return size;
  }

  Keyword get(int index) {
    return Objects.requireNonNull(keywords[index]);
  }

  int route(int index) {
    return (int) cells[index * STRIDE + ROUTE];
  }

  /** False if the unit vector at {@code at} is surely beyond the keyword's bound. */
  boolean mayReach(int index, double[] vectors, int at) {
    int cell = index * STRIDE;
    double rank =
        Sphere.rank(
            vectors[at] - cells[cell + X],
            vectors[at + 1] - cells[cell + Y],
            vectors[at + 2] - cells[cell + Z]);
    return rank <= cells[cell + BOUND];
  }

  /** Copies the keyword's present bound. */
  void refresh(int index) {
    cells[index * STRIDE + BOUND] = get(index).newcomer.bound();
  }

  void add(Keyword keyword) {
    if (size == keywords.length) {
      keywords = Arrays.copyOf(keywords, 2 * size);
      cells = Arrays.copyOf(cells, 2 * size * STRIDE);
    }
    int cell = size * STRIDE;
    cells[cell + X] = keyword.newcomer.x;
    cells[cell + Y] = keyword.newcomer.y;
    cells[cell + Z] = keyword.newcomer.z;
    cells[cell + ROUTE] = keyword.route.id;
    keywords[size] = keyword;
    refresh(size++);
  }

  void remove(Keyword keyword) {
    int index = Arrays.asList(keywords).indexOf(keyword);
    int after = --size - index;
    System.arraycopy(keywords, index + 1, keywords, index, after);
    System.arraycopy(cells, (index + 1) * STRIDE, cells, index * STRIDE, after * STRIDE);
    keywords[size] = null;
  }
}
