package org.nearwatch.workload;

import static org.nearwatch.workload.SavedSearch.ANY;

import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Searches that alert, and the listings that they meet, in the places and words of a {@link
 * Tidewell}. Of the searches, a third have no keyword, four in five have a {@code where}, a tenth
 * have {@code drop} and a tenth have {@code k}. Safe for use by many threads.
 */
public final class AlertLoad {
  /** The herd's searches and posts are numbered from here. */
  public static final long FIRST_OF_HERD = Schedule.FIRST_LOAD_POST;

  private static final int CATEGORIES = 1000;
  private static final double METERS_PER_DEGREE = 111_195;

  /** An area is then still far from a pole and from the antimeridian. */
  private static final double MOST_METERS = 1_000_000;

  /** The radii are fitted to so many searches and puts, which gives them to about a twentieth. */
  private static final int FITTED_SEARCHES = 50_000;

  private static final int FITTED_PUTS = 8_000;

  private final AlertOptions options;
  private final Tidewell tidewell;
  private final ZipfTable categories = new ZipfTable(CATEGORIES, 10);
  private final double meters;

  /** The radii are fitted to the puts between two times, since the hotspot moves. */
  public AlertLoad(AlertOptions options, double fromSeconds, double toSeconds) {
    options.validate();
    this.options = options;
    var workload = new WorkloadOptions();
    workload.seed = options.seed;
    workload.subscriptions = options.searches;
    workload.postRate = options.putRate;
    workload.market.stock = options.stock;
    workload.market.editShare = 1 / 3.0;
    tidewell = new Tidewell(workload);
    meters = fit(fromSeconds, toSeconds);
  }

  public AlertOptions options() {
    return options;
  }

  /** Returns what tells when puts are due, and what becomes of them. */
  public Tidewell tidewell() {
    return tidewell;
  }

  /** Returns the middle radius. The others are from half of it to twice. */
  public double meters() {
    return meters;
  }

  /** Returns a search as it is subscribed, in version 0, or after its edit, in version 1. */
  public SavedSearch search(long number, int version) {
    if (number < FIRST_OF_HERD) {
      return search(number, version, meters);
    }
    Location pin = search(number - FIRST_OF_HERD, 0, meters).pin();
    return new SavedSearch(number, pin, herdWords(), ANY, List.of(), ANY, ANY, ANY, false, ANY);
  }

  private SavedSearch search(long number, int version, double middleMeters) {
    GeneratedSubscription drawn = tidewell.subscription(number);
    var pin = new Location(drawn.latE7(), drawn.lonE7());
    var dice = new Dice(options.seed, Dice.Purpose.SAVED_SEARCH, 2 * number + version);
    int kind = dice.below(15);
    int least = kind < 12 ? dice.below(Attributes.MAX_PRICE) : ANY;
    int radius = (int) Math.ceil(middleMeters * StrictMath.pow(2, 2 * dice.unit() - 1));
    int category = kind < 8 ? categories.draw(dice) : ANY;
    boolean drop = dice.chance(0.1);
    int k = dice.chance(0.1) ? drawn.k() : ANY;
    boolean hasArea = dice.chance(options.areaShare);
    return new SavedSearch(
        number,
        pin,
        kind < 5 ? new int[0] : drawn.words(),
        hasArea ? ANY : radius,
        hasArea ? area(pin, radius, dice) : List.of(),
        category,
        least,
        least == ANY ? ANY : least + Attributes.MAX_PRICE / 3,
        drop,
        k);
  }

  /** A ragged ring round the pin, which encloses about as much as the circle. */
  private static List<Location> area(Location pin, int radius, Dice dice) {
    int corners = dice.between(4, 100);
    double stretch = 1 / StrictMath.cos(Math.toRadians(pin.lat()));
    return IntStream.range(0, corners)
        .mapToObj(
            corner -> {
              double angle = 2 * Math.PI * (corner + dice.unit()) / corners;
              double degrees = radius * (0.7 + 0.6 * dice.unit()) / METERS_PER_DEGREE;
              return Location.ofDegrees(
                  pin.lat() + degrees * StrictMath.sin(angle),
                  pin.lon() + degrees * stretch * StrictMath.cos(angle));
            })
        .toList();
  }

  /** Returns what a put sends. One of the herd matches no other search. */
  public Offer offer(long number) {
    if (isOfHerd(number)) {
      Location place = tidewell.atlas().center(0);
      var post =
          new GeneratedPost(
              number, place.latE7(), place.lonE7(), herdWords(), GeneratedPost.NO_MARKS);
      return new Offer(number, post, CATEGORIES, Attributes.of(number, number));
    }
    GeneratedPost post = tidewell.post(number);
    int category = categories.draw(new Dice(options.seed, Dice.Purpose.CATEGORY, post.number()));
    return new Offer(number, post, category, Attributes.of(post.number(), number));
  }

  public static boolean isOfHerd(long put) {
    return put >= FIRST_OF_HERD && !Lives.inStock(put);
  }

  private int[] herdWords() {
    return new int[] {tidewell.options().words};
  }

  /** Finds the middle radius at which each pair of a sample would alert, and takes a quantile. */
  private double fit(double fromSeconds, double toSeconds) {
    int count = Math.min(options.searches, FITTED_SEARCHES);
    List<SavedSearch> searches =
        LongStream.range(0, count).mapToObj(number -> search(number, 0, MOST_METERS)).toList();
    List<SavedSearch> round = searches.stream().filter(each -> each.area().isEmpty()).toList();
    long first = tidewell.schedule().postsBefore(fromSeconds);
    long puts = tidewell.schedule().postsBefore(toSeconds) - first;
    double[] needed =
        IntStream.range(0, FITTED_PUTS)
            .parallel()
            .mapToObj(i -> first + i * puts / FITTED_PUTS + i % 239)
            .flatMapToDouble(put -> metersToAlert(put, round))
            .sorted()
            .toArray();
    int wanted = (int) (options.alertsPerPut * FITTED_PUTS * round.size() / options.searches);
    if (wanted >= needed.length || needed[wanted] > MOST_METERS) {
      throw new IllegalArgumentException(
          "no radius gives %s --alerts-per-put among so few --searches, or with an --area-share of 1"
              .formatted(options.alertsPerPut));
    }
    return needed[wanted];
  }

  private DoubleStream metersToAlert(long put, List<SavedSearch> searches) {
    Offer offer = offer(put);
    Offer old = offer.post().number() == put ? null : offer(offer.post().number());
    boolean isLower = old != null && offer.attributes().price() < old.attributes().price();
    var place = new Location(offer.post().latE7(), offer.post().lonE7());
    double shrink = StrictMath.cos(Math.toRadians(place.lat()));
    return searches.stream()
        .filter(each -> each.accepts(offer))
        .filter(each -> old == null || !each.accepts(old) || (each.drop() && isLower))
        .mapToDouble(
            each ->
                StrictMath.hypot(
                        each.pin().lat() - place.lat(), (each.pin().lon() - place.lon()) * shrink)
                    * METERS_PER_DEGREE
                    * MOST_METERS
                    / each.withinMeters());
  }
}
