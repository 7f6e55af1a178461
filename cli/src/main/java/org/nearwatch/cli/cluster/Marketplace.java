package org.nearwatch.cli.cluster;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The demo's traffic: second-hand listings round real cities. Each is a function of its number. */
final class Marketplace {
  record Location(double lat, double lon) {}

  /** A city, named as on a map. */
  record City(String name, double lat, double lon) {}

  /**
   * A post and its fate. The times count from its posting, and whichever of the sale and the expiry
   * comes first ends it.
   */
  record Listing(
      Location location,
      String text,
      int price,
      String condition,
      Duration untilCut,
      Duration untilSale,
      Duration untilExpiry) {}

  /** A subscription. */
  record Wish(Location location, List<String> keywords, int k) {}

  /** The busiest first. */
  static final List<City> CITIES =
      List.of(
          new City("Paris", 48.857, 2.352),
          new City("London", 51.507, -0.128),
          new City("Berlin", 52.52, 13.405),
          new City("Madrid", 40.417, -3.704),
          new City("Milan", 45.464, 9.19),
          new City("Warsaw", 52.23, 21.012),
          new City("Vienna", 48.208, 16.373),
          new City("Cologne", 50.938, 6.96),
          new City("Rome", 41.903, 12.496),
          new City("Budapest", 47.498, 19.04),
          new City("Munich", 48.135, 11.582),
          new City("Prague", 50.076, 14.438),
          new City("Hamburg", 53.551, 9.994),
          new City("Manchester", 53.481, -2.243),
          new City("Bucharest", 44.427, 26.103),
          new City("Lyon", 45.764, 4.836),
          new City("Kraków", 50.065, 19.945),
          new City("Seville", 37.389, -5.984),
          new City("Belgrade", 44.787, 20.449),
          new City("Toulouse", 43.605, 1.444),
          new City("Zürich", 47.377, 8.542),
          new City("Sofia", 42.698, 23.322),
          new City("Zagreb", 45.815, 15.982),
          new City("Vilnius", 54.687, 25.28));

  /** What is for sale, the commonest first. */
  static final List<String> THINGS =
      list(
          """
          bike, sofa, guitar, camera, coffee table, lamp, ticket, desk, jacket, pram, armchair, \
          laptop, bookshelf, scarf, tent, mirror, drill, wardrobe, skateboard, record player, rug, \
          kettle, piano, helmet, suitcase, monitor, sewing machine, backpack, violin, heater, \
          ladder, chess set, kayak, toaster, telescope, printer, hammock, lawn mower, typewriter, \
          aquarium, snowboard, trumpet, easel, microscope, accordion, unicycle\
          """);

  private static final List<String> KINDS =
      list("Red, Vintage, Black, Sturdy, Small, Large, Green, Classic, Light, Blue, Old, Lovely");
  private static final List<String> REMARKS =
      list(
          """
          hardly used, as good as new, must go this week, a few scratches, collection only, \
          one careful owner, can deliver, moving house, open to offers, an unwanted gift\
          """);
  private static final List<String> CONDITIONS = list("mint, good, fair");
  private static final List<String> MATCH_DAY = List.of("ticket", "scarf");

  /** Large enough that moving the hotspot shows on the page. */
  private static final double HOTSPOT_SHARE = 0.3;

  /** About 17 km, the size of a large city. */
  private static final double TOWN_DEGREES = 0.15;

  /** About 70 km, so that a pin outside a city finds something too. */
  private static final double REGION_DEGREES = 0.6;

  /** About 300 m, a stadium and its grounds. */
  private static final double STADIUM_DEGREES = 0.003;

  /** Returns a post, as it is while the hotspot is on a city. */
  Listing listing(long number, City hotspot) {
    var dice = new SplittableRandom(3 * number);
    City city = dice.nextDouble() < HOTSPOT_SHARE ? hotspot : popular(CITIES, dice);
    return new Listing(
        near(city, dice),
        "%s %s, %s".formatted(any(KINDS, dice), thing(dice), any(REMARKS, dice)),
        5 * dice.nextInt(1, 61),
        any(CONDITIONS, dice),
        // So a list of eight sees a cut, a sale or an expiry every few seconds.
        seconds(5, 90, dice),
        seconds(10, 130, dice),
        seconds(40, 100, dice));
  }

  /** Returns an everyday subscription. */
  Wish wish(long number) {
    var dice = new SplittableRandom(3 * number + 1);
    List<String> keywords =
        IntStream.range(0, dice.nextInt(1, 4)).mapToObj(_ -> thing(dice)).distinct().toList();
    return new Wish(near(popular(CITIES, dice), dice), keywords, dice.nextInt(1, 21));
  }

  /** Returns the subscription of a fan in a stadium. */
  Wish fan(long number, City city) {
    var dice = new SplittableRandom(3 * number + 2);
    return new Wish(scatter(city, STADIUM_DEGREES, dice), MATCH_DAY, dice.nextInt(1, 21));
  }

  private static Duration seconds(int least, int most, SplittableRandom dice) {
    return Duration.ofMillis(dice.nextInt(1000 * least, 1000 * most));
  }

  private static String thing(SplittableRandom dice) {
    return popular(THINGS, dice);
  }

  private static Location near(City city, SplittableRandom dice) {
    return scatter(city, dice.nextBoolean() ? TOWN_DEGREES : REGION_DEGREES, dice);
  }

  private static Location scatter(City city, double degrees, SplittableRandom dice) {
    double lonDegrees = degrees / StrictMath.cos(Math.toRadians(city.lat()));
    return new Location(
        dice.nextGaussian(city.lat(), degrees), dice.nextGaussian(city.lon(), lonDegrees));
  }

  /** The earlier in the list, the likelier. */
  private static <T> T popular(List<T> choices, SplittableRandom dice) {
    return choices.get(dice.nextInt(1 + dice.nextInt(choices.size())));
  }

  private static String any(List<String> choices, SplittableRandom dice) {
    return choices.get(dice.nextInt(choices.size()));
  }

  private static List<String> list(String text) {
    return List.of(text.split(", ", -1));
  }
}
