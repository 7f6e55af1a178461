package org.nearwatch.workload;

import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/**
 * Every knob of the workload, as a picocli mixin. Code may set the fields directly, before it makes
 * a {@link Tidewell} and never after.
 *
 * <p>The defaults are the run scaled down for one machine; {@link #fullSize} gives the customer's.
 */
public final class WorkloadOptions {
  /** Where a surge's subscriptions stand, and what they ask for. */
  public enum SurgeShape {
    /** Within the surge's radius, on one to three of the ten busiest words. */
    SPOT,
    /** All on one exact point, with one word: nothing but a hash separates them. */
    PIN
  }

  @Option(names = "--seed", description = "Fixes the map and every item (${DEFAULT-VALUE}).")
  public long seed = 1;

  @Option(
      names = "--round",
      description =
          "Another number draws other posts and subscriptions on the same map, for a cluster that"
              + " holds an earlier run's (${DEFAULT-VALUE}).")
  public int round;

  @Option(names = "--south", description = "The map's least latitude (${DEFAULT-VALUE}).")
  public double south = 25;

  @Option(names = "--north", description = "Its greatest latitude (${DEFAULT-VALUE}).")
  public double north = 49;

  @Option(names = "--west", description = "Its least longitude (${DEFAULT-VALUE}).")
  public double west = -124;

  @Option(names = "--east", description = "Its greatest longitude (${DEFAULT-VALUE}).")
  public double east = -67;

  @Option(names = "--cities", description = "Cities; city i has weight 1/i (${DEFAULT-VALUE}).")
  public int cities = 500;

  @Option(
      names = "--city-spread",
      description = "Scales each city's Gaussian spread of 3 + 12/sqrt(i) km (${DEFAULT-VALUE}).")
  public double citySpread = 1;

  @Option(
      names = "--anywhere-share",
      description = "Share of items placed anywhere on the map (${DEFAULT-VALUE}).")
  public double anywhereShare = 0.05;

  @Option(
      names = "--wave-seconds",
      description =
          "Period of a wave of activity from east to west; 0 for none (${DEFAULT-VALUE}).")
  public double waveSeconds = 0;

  @Option(names = "--words", description = "Size of the vocabulary (${DEFAULT-VALUE}).")
  public int words = 200_000;

  @Option(
      names = "--word-offset",
      description = "Word i has weight 1/(i + offset); 0 gives 1/i (${DEFAULT-VALUE}).")
  public int wordOffset = 10;

  @Option(
      names = "--local-word-share",
      description = "Share of words drawn by a ranking that is the city's own (${DEFAULT-VALUE}).")
  public double localWordShare = 0;

  @Option(
      names = "--common-word-share",
      description = "Share of posts made to carry the busiest word (${DEFAULT-VALUE}).")
  public double commonWordShare = 0;

  @Option(
      names = "--new-word-share",
      description =
          "Share of words drawn from a vocabulary that is replaced every ten seconds"
              + " (${DEFAULT-VALUE}).")
  public double newWordShare = 0;

  @Option(
      names = "--dormant-words",
      description =
          "Extra words that are subscribed to, but not posted until they wake (${DEFAULT-VALUE}).")
  public int dormantWords = 0;

  @Option(
      names = "--dormant-share",
      description =
          "Share of subscriptions, and after waking of posts, with a dormant word"
              + " (${DEFAULT-VALUE}).")
  public double dormantShare = 0.05;

  @Option(
      names = "--wake-at",
      description = "Seconds after loading at which dormant words wake (${DEFAULT-VALUE}).")
  public double wakeAt = 60;

  @Option(names = "--post-rate", description = "Posts a second (${DEFAULT-VALUE}).")
  public int postRate = 20_000;

  @Option(names = "--min-post-words", description = "Fewest words in a post (${DEFAULT-VALUE}).")
  public int minPostWords = 3;

  @Option(names = "--max-post-words", description = "Most words in a post (${DEFAULT-VALUE}).")
  public int maxPostWords = 8;

  /** The shape, and each of its traits. */
  @Mixin public WordingOptions wording = new WordingOptions();

  /** Not a mixin here, so that only a command that can play these options offers them. */
  public MarketOptions market = new MarketOptions();

  @Option(names = "--subscriptions", description = "Subscriptions loaded first (${DEFAULT-VALUE}).")
  public long subscriptions = 1_000_000;

  @Option(
      names = "--max-keywords",
      description = "Most keywords in a subscription (${DEFAULT-VALUE}).")
  public int maxKeywords = 5;

  @Option(names = "--max-k", description = "Greatest k of a subscription (${DEFAULT-VALUE}).")
  public int maxK = 20;

  @Option(
      names = "--load-rate",
      description = "Subscribes a second offered while loading (${DEFAULT-VALUE}).")
  public int loadRate = 200_000;

  @Option(
      names = "--load-ramp",
      description = "Seconds over which that rate rises from nothing (${DEFAULT-VALUE}).")
  public int loadRamp = 0;

  @Option(
      names = "--load-post-rate",
      description = "Posts a second while loading (${DEFAULT-VALUE}).")
  public int loadPostRate = 6_000;

  @Option(
      names = "--churn",
      description =
          "Subscribes a second after loading, and as many unsubscribes (${DEFAULT-VALUE}).")
  public int churn = 2_500;

  @Option(
      names = "--hotspot-share",
      description = "Share of posts round one city (${DEFAULT-VALUE}).")
  public double hotspotShare = 0.3;

  @Option(
      names = "--hotspot-spread",
      description =
          "Scales the hotspot's Gaussian spread of 0.15 by 0.2 degrees (${DEFAULT-VALUE}).")
  public double hotspotSpread = 1;

  @Option(
      names = "--hotspot-seconds",
      description = "Time between the hotspot's jumps; 0 holds it still (${DEFAULT-VALUE}).")
  public double hotspotSeconds = 60;

  @Option(
      names = "--hotspot-flips",
      description = "Make the hotspot go back and forth between two cities.")
  public boolean hotspotFlips = false;

  @Option(
      names = "--surge",
      description = "Subscriptions in each crowd of a surge; 0 for none (${DEFAULT-VALUE}).")
  public int surge = 0;

  @Option(
      names = "--surge-at",
      description = "Seconds after loading at which the surge begins (${DEFAULT-VALUE}).")
  public double surgeAt = 60;

  @Option(names = "--surge-seconds", description = "Time over which it arrives (${DEFAULT-VALUE}).")
  public double surgeSeconds = 10;

  @Option(names = "--surge-meters", description = "Radius of a crowd (${DEFAULT-VALUE}).")
  public double surgeMeters = 300;

  @Option(
      names = "--surge-shape",
      converter = ShapeConverter.class,
      description = "spot, or pin for one exact point and one word (spot).")
  public SurgeShape surgeShape = SurgeShape.SPOT;

  @Option(
      names = "--surge-crowds",
      description = "Crowds that arrive at once, in different cities (${DEFAULT-VALUE}).")
  public int surgeCrowds = 1;

  @Option(
      names = "--surge-stays",
      description =
          "Seconds from the last arrival until all leave within one second; 0 for never"
              + " (${DEFAULT-VALUE}).")
  public double surgeStays = 0;

  @Option(
      names = "--burst-rate",
      description = "Posts a second during a burst; 0 for none (${DEFAULT-VALUE}).")
  public int burstRate = 0;

  @Option(
      names = "--burst-at",
      description = "Seconds after loading at which the burst begins (${DEFAULT-VALUE}).")
  public double burstAt = 60;

  @Option(names = "--burst-seconds", description = "Its length (${DEFAULT-VALUE}).")
  public double burstSeconds = 10;

  @Option(
      names = "--burst-word-share",
      description = "Share of its posts made to carry the busiest word (${DEFAULT-VALUE}).")
  public double burstWordShare = 0.8;

  /** Returns the customer's size: 40 million subscriptions, 60,000 posts a second and a surge. */
  public static WorkloadOptions fullSize() {
    var options = new WorkloadOptions();
    options.subscriptions = 40_000_000;
    options.postRate = 60_000;
    options.surge = 300_000;
    return options;
  }

  /** Throws an {@link IllegalArgumentException} that names the first option out of its range. */
  public void validate() {
    require("--south", south, -89, 89);
    require("--north", north, south, 89);
    require("--west", west, -180, 180);
    require("--east", east, west, 180);
    require("--cities", cities, 2, 1e6);
    require("--city-spread", citySpread, 0, 1e3);
    require("--anywhere-share", anywhereShare, 0, 1);
    require("--wave-seconds", waveSeconds, 0, 1e9);
    require("--words", words, 20, 5e7);
    require("--word-offset", wordOffset, 0, 1e9);
    require("--local-word-share", localWordShare, 0, 1);
    require("--common-word-share", commonWordShare, 0, 1);
    require("--new-word-share", newWordShare, 0, 1);
    require("--dormant-words", dormantWords, 0, 1e6);
    require("--dormant-share", dormantShare, 0, 1);
    require("--wake-at", wakeAt, 0, 1e9);
    require("--post-rate", postRate, 1, 1e8);
    require("--min-post-words", minPostWords, 1, 20);
    require("--max-post-words", maxPostWords, minPostWords, 20);
    wording.traits(words);
    market.validate();
    if (market.stock == 0
        && (wording.shape == WordingOptions.Shape.MARKET
            || wording.shape == WordingOptions.Shape.CATALOGUE)) {
      throw new IllegalArgumentException(
          "--shape market and catalogue need a --stock, which only `nearwatch bench` itself loads");
    }
    require("--subscriptions", (double) subscriptions, 0, 1e10);
    require("--max-keywords", maxKeywords, 1, 5);
    require("--max-k", maxK, 1, 20);
    require("--load-rate", loadRate, 1, 1e9);
    require("--load-ramp", loadRamp, 0, 1e6);
    require("--load-post-rate", loadPostRate, 0, 1e8);
    require("--churn", churn, 0, 1e7);
    require("--hotspot-share", hotspotShare, 0, 1);
    require("--hotspot-spread", hotspotSpread, 0, 1e3);
    require("--hotspot-seconds", hotspotSeconds, 0, 1e9);
    require("--surge", surge, 0, 1e8);
    require("--surge-at", surgeAt, 0, 1e9);
    require("--surge-seconds", surgeSeconds, 0.001, 1e9);
    require("--surge-meters", surgeMeters, 0, 1e6);
    require("--surge-crowds", surgeCrowds, 1, Math.min(10, cities));
    require("--surge-stays", surgeStays, 0, 1e9);
    require("--burst-rate", burstRate, 0, 1e8);
    require("--burst-at", burstAt, 0, 1e9);
    require("--burst-seconds", burstSeconds, 0, 1e9);
    require("--burst-word-share", burstWordShare, 0, 1);
  }

  /** Throws an {@link IllegalArgumentException} naming option, value and rule, unless in range. */
  public static void require(String option, double value, double least, double most) {
    if (!(value >= least && value <= most)) {
      throw new IllegalArgumentException(
          "%s must be between %s and %s, got %s"
              .formatted(option, plain(least), plain(most), plain(value)));
    }
  }

  private static String plain(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : String.valueOf(value);
  }

  static final class ShapeConverter implements ITypeConverter<SurgeShape> {
    @Override
    public SurgeShape convert(String value) {
      return switch (value) {
        case "spot" -> SurgeShape.SPOT;
        case "pin" -> SurgeShape.PIN;
        default -> throw new TypeConversionException("must be spot or pin, got " + value);
      };
    }
  }
}
