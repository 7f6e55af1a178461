package org.nearwatch.routing;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Box;

/**
 * The box of each route for each term, the shelf that each route is on, and the routes' ids.
 *
 * <p>No route keeps a list of its own terms. So a route leaves a shelf, for another or for good, in
 * a <em>sweep</em> over all of that shelf's terms. Until that ends each of its boxes is on one of
 * the two shelves, and only then is a closed route's id used again.
 */
final class TermBoxes {
  static final int MAX_ROUTES = 0xffff;

  private static final int SWEEP_SLICE_BOXES = 500_000;
  private static final int BOXES_WORTH_A_TERM = 100;
  private static final int BOXES_WORTH_A_MOVE = 30;

  /** Where one route's boxes are. */
  private static final class Place {
    /** Takes its new boxes. Null once a sweep has begun to free them. */
    @Nullable Shelf home;

    /** The shelf that the present sweep takes it off, if any. */
    @Nullable Shelf leaving;

    /** Its home from the next sweep on. Null if it is closed. */
    @Nullable Shelf wanted;

    Shelf home() {
      return Objects.requireNonNull(home, "the route is closed");
    }
  }

  private final List<Place> places = new ArrayList<>();
  private final BitSet taken = new BitSet();
  private final BitSet leaving = new BitSet();
  private final ArrayDeque<Shelf> shelvesToSweep = new ArrayDeque<>();
  private final Sweeper sweeper = new Sweeper();
  private int[] termsToSweep = new int[0];
  private int swept;

  boolean isFull() {
    return taken.nextClearBit(0) >= MAX_ROUTES;
  }

  int newRoute(Shelf shelf) {
    if (isFull()) {
      throw new IllegalStateException("a table holds at most " + MAX_ROUTES + " routes");
    }
    int route = taken.nextClearBit(0);
    taken.set(route);
    if (route == places.size()) {
      places.add(new Place());
    }
    places.get(route).home = shelf;
    places.get(route).wanted = shelf;
    return route;
  }

  /** Has the next sweep move an open route to a shelf. */
  void shelve(int route, Shelf shelf) {
    places.get(route).wanted = shelf;
  }

  void close(int route) {
    places.get(route).wanted = null;
  }

  /** Fills {@code shelves} with those that hold any box of the routes. */
  void findShelves(IntList routes, List<Shelf> shelves) {
    shelves.clear();
    for (int i = 0; i < routes.size(); i++) {
      Place place = places.get(routes.getInt(i));
      if (!shelves.contains(place.home())) {
        shelves.add(place.home());
      }
      if (place.leaving != null && !shelves.contains(place.leaving)) {
        shelves.add(place.leaving);
      }
    }
  }

  Shelf shelf(int route) {
    return places.get(route).home();
  }

  long get(int route, int term) {
    Place place = places.get(route);
    long box = place.home().get(route, term);
    return box == Box.EMPTY && place.leaving != null ? place.leaving.get(route, term) : box;
  }

  /** Like {@link #put}, with no search, for a term that the route does not have. */
  void add(int route, int term, long box) {
    places.get(route).home().add(route, term, box);
  }

  void put(int route, int term, long box) {
    Place place = places.get(route);
    if (place.leaving != null) {
      place.leaving.put(route, term, Box.EMPTY);
    }
    place.home().put(route, term, box);
  }

  /** Does a millisecond or so of a sweep, and returns whether that sweep has more to do. */
  boolean sweep() {
    if (shelvesToSweep.isEmpty() && !beginSweep()) {
      return false;
    }
    Shelf shelf = shelvesToSweep.getFirst();
    if (swept == 0) {
      termsToSweep = shelf.listTerms();
      taken.stream().filter(route -> shelf.equals(places.get(route).leaving)).forEach(leaving::set);
    }
    sweeper.work = 0;
    while (sweeper.work < SWEEP_SLICE_BOXES && swept < termsToSweep.length) {
      sweeper.term = termsToSweep[swept++];
      int looked = shelf.hand(sweeper.term, sweeper);
      sweeper.work += looked + BOXES_WORTH_A_TERM;
    }
    if (swept == termsToSweep.length) {
      endShelf();
    }
    return !shelvesToSweep.isEmpty();
  }

  private boolean beginSweep() {
    for (int route : taken.stream().toArray()) {
      Place place = places.get(route);
      Shelf home = place.home();
      if (!home.equals(place.wanted)) {
        place.leaving = home;
        place.home = place.wanted;
        if (!shelvesToSweep.contains(home)) {
          shelvesToSweep.add(home);
        }
      }
    }
    return !shelvesToSweep.isEmpty();
  }

  private void endShelf() {
    for (int route : leaving.stream().toArray()) {
      Place place = places.get(route);
      place.leaving = null;
      taken.set(route, place.home != null);
    }
    leaving.clear();
    shelvesToSweep.removeFirst();
    termsToSweep = new int[0];
    swept = 0;
  }

  /** Takes the boxes of the routes that leave the shelf in hand. */
  private final class Sweeper implements BoxList.Taker {
    int term;
    int work;

    @Override
    public boolean wants(int route) {
      return leaving.get(route);
    }

    @Override
    public void take(int route, long box) {
      Shelf home = places.get(route).home;
      if (home != null) {
        home.add(route, term, box);
        work += BOXES_WORTH_A_MOVE;
      }
    }
  }

  /** Those that hold any box. */
  Stream<Shelf> shelves() {
    return taken.stream()
        .mapToObj(places::get)
        .flatMap(
            place -> Stream.concat(Stream.ofNullable(place.home), Stream.ofNullable(place.leaving)))
        .distinct();
  }
}
