package org.nearwatch.bench.alerts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.check.Point;
import org.nearwatch.workload.Location;
import org.nearwatch.workload.Offer;
import org.nearwatch.workload.SavedSearch;

/** The brute force's test of offers against one search. It shares no code with the product. */
public final class SearchJudge {
  /** A little less than a unit of latitude is long. */
  private static final double METERS_PER_E7 = 0.011;

  private final SavedSearch search;
  private final Point pin;

  /** No match is further from the pin than so many units of latitude, or of longitude. */
  private final long latReach;

  private final long lonReach;

  public SearchJudge(SavedSearch search) {
    this.search = search;
    Location at = search.pin();
    pin = Point.at(at.latE7(), at.lonE7());
    double meters =
        search.area().stream()
            .mapToDouble(corner -> pin.metersTo(Point.at(corner.latE7(), corner.lonE7())))
            .max()
            .orElse(search.withinMeters() == SavedSearch.ANY ? 4e7 : search.withinMeters());
    latReach = (long) (meters / METERS_PER_E7) + 1;
    double furthest = Math.min(90, Math.abs(at.lat()) + latReach / 1e7);
    lonReach = (long) (latReach / Math.cos(Math.toRadians(furthest)));
  }

  boolean mayReach(int latE7, int lonE7) {
    return Math.abs((long) latE7 - search.pin().latE7()) <= latReach
        && Math.abs((long) lonE7 - search.pin().lonE7()) <= lonReach;
  }

  /** Returns the cause of an offer's alert, or null. {@code old} is the one that it replaced. */
  public @Nullable String causeFor(Offer offer, @Nullable Offer old) {
    if (!matches(offer)) {
      return null;
    } else if (old == null) {
      return "new";
    } else if (!matches(old)) {
      return "entered";
    }
    return search.drop() && offer.attributes().price() < old.attributes().price() ? "drop" : null;
  }

  private boolean matches(Offer offer) {
    int lat = offer.post().latE7();
    int lon = offer.post().lonE7();
    return search.accepts(offer)
        && (search.withinMeters() == SavedSearch.ANY
            || pin.metersTo(Point.at(lat, lon)) <= search.withinMeters())
        && (search.area().isEmpty() || encloses(search.area(), lat, lon));
  }

  /** By the even-odd rule, with the edges inside. */
  private static boolean encloses(List<Location> ring, long lat, long lon) {
    boolean inside = false;
    Location from = ring.getLast();
    for (Location to : ring) {
      long x1 = from.lonE7() - lon;
      long y1 = from.latE7() - lat;
      long x2 = to.lonE7() - lon;
      long y2 = to.latE7() - lat;
      long cross = x1 * y2 - x2 * y1;
      if (cross == 0 && x1 * x2 <= 0 && y1 * y2 <= 0) {
        return true;
      }
      inside ^= (y1 > 0) != (y2 > 0) && (cross > 0) == (y2 > y1);
      from = to;
    }
    return inside;
  }
}
