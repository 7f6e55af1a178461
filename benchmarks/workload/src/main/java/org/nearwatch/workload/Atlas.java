package org.nearwatch.workload;

/** The map: where its cities, its hotspot and its crowds are, and how points fall round them. */
public final class Atlas {
  /** Stands for the city of an item that fell anywhere. */
  static final int COUNTRYSIDE = -1;

  private static final double METERS_PER_DEGREE = 111_195;
  private static final double HOTSPOT_LAT_SIGMA = 0.15;
  private static final double HOTSPOT_LON_SIGMA = 0.2;
  private static final double WAVE_TROUGH = 0.1;

  private record City(Location center, double lonStretch, double sigmaDegrees) {}

  private final WorkloadOptions options;
  private final City[] cities;
  private final ZipfTable popularity;

  Atlas(WorkloadOptions options) {
    this.options = options;
    popularity = new ZipfTable(options.cities, 0);
    cities = new City[options.cities];
    for (int i = 0; i < cities.length; i++) {
      Location center = anywhere(new Dice(options.seed, Dice.Purpose.CITY, i));
      double sigmaMeters = options.citySpread * (3_000 + 12_000 / Math.sqrt(i + 1.0));
      double lonStretch = 1 / StrictMath.cos(Math.toRadians(center.lat()));
      cities[i] = new City(center, lonStretch, sigmaMeters / METERS_PER_DEGREE);
    }
  }

  /** Returns the centre of a city; city 0 is the largest. */
  public Location center(int city) {
    return cities[city].center();
  }

  /** Returns the city that has the hotspot at a time. Larger cities have it more often. */
  public int hotspotCity(double seconds) {
    long jump =
        options.hotspotSeconds == 0 ? 0 : (long) Math.floor(seconds / options.hotspotSeconds);
    int parity = Math.floorMod(jump, 2);
    var dice = new Dice(options.seed, Dice.Purpose.HOTSPOT, options.hotspotFlips ? parity : jump);
    // Even jumps land on even cities and odd on odd, so each moves without knowing the one before.
    return drawCongruent(dice, parity, 2);
  }

  /** Tells whether a point is within two standard deviations of a hotspot on {@code city}. */
  public boolean inHotspot(int city, int latE7, int lonE7) {
    Location center = center(city);
    double north = (latE7 / 1e7 - center.lat()) / HOTSPOT_LAT_SIGMA;
    double east = (lonE7 / 1e7 - center.lon()) / HOTSPOT_LON_SIGMA;
    return north * north + east * east <= 4 * options.hotspotSpread * options.hotspotSpread;
  }

  /** Returns the city of one of a surge's crowds; each has a different one. */
  public int crowdCity(int crowd) {
    return drawCongruent(
        new Dice(options.seed, Dice.Purpose.CROWD, crowd), crowd, options.surgeCrowds);
  }

  private int drawCongruent(Dice dice, int remainder, int modulus) {
    int city;
    do {
      city = popularity.draw(dice);
    } while (city % modulus != remainder);
    return city;
  }

  /** Draws an item's city, or {@link #COUNTRYSIDE}. */
  int drawCity(Dice dice, double seconds) {
    if (dice.chance(options.anywhereShare)) {
      return COUNTRYSIDE;
    }
    int city;
    do {
      city = popularity.draw(dice);
    } while (options.waveSeconds > 0 && !dice.chance(wakefulness(city, seconds)));
    return city;
  }

  private double wakefulness(int city, double seconds) {
    double westward =
        (options.east - center(city).lon()) / Math.max(1e-9, options.east - options.west);
    double crest =
        (1 + StrictMath.cos(2 * Math.PI * (seconds / options.waveSeconds - westward))) / 2;
    return WAVE_TROUGH + (1 - WAVE_TROUGH) * crest * crest;
  }

  Location inCity(int city, Dice dice) {
    if (city == COUNTRYSIDE) {
      return anywhere(dice);
    }
    City chosen = cities[city];
    return scatter(
        chosen.center(),
        chosen.sigmaDegrees(),
        chosen.sigmaDegrees() * chosen.lonStretch(),
        true,
        dice);
  }

  Location roundHotspot(int city, Dice dice) {
    double spread = options.hotspotSpread;
    return scatter(
        center(city), HOTSPOT_LAT_SIGMA * spread, HOTSPOT_LON_SIGMA * spread, true, dice);
  }

  Location inCrowd(int city, Dice dice) {
    double degrees = options.surgeMeters / METERS_PER_DEGREE;
    return scatter(center(city), degrees, degrees * cities[city].lonStretch(), false, dice);
  }

  private Location anywhere(Dice dice) {
    return Location.ofDegrees(
        options.south + dice.unit() * (options.north - options.south),
        options.west + dice.unit() * (options.east - options.west));
  }

  /** Draws from a disc, and for a Gaussian stretches that by Marsaglia's polar method. */
  static Location scatter(
      Location center, double latScale, double lonScale, boolean gaussian, Dice dice) {
    double north;
    double east;
    double square;
    do {
      north = 2 * dice.unit() - 1;
      east = 2 * dice.unit() - 1;
      square = north * north + east * east;
    } while (square >= 1 || square == 0);
    double stretch = gaussian ? Math.sqrt(-2 * StrictMath.log(square) / square) : 1;
    return Location.ofDegrees(
        center.lat() + north * stretch * latScale, center.lon() + east * stretch * lonScale);
  }
}
