package org.nearwatch.workload;

import static java.util.Objects.requireNonNullElse;
import static org.nearwatch.workload.WorkloadOptions.require;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/**
 * How posts and keywords are worded. A trait that is left null takes its value from the shape, so
 * the order of the options does not matter.
 */
public final class WordingOptions {
  /** A set of defaults for the traits. */
  public enum Shape {
    /** A few distinct words in a post, and one in a keyword. */
    TIDEWELL,
    /** Posts of ordinary length, and phrases among the keywords. */
    LISTINGS,
    /** The wording of {@link #TIDEWELL}, with a stock of posts that leave. */
    MARKET,
    /** The wording of {@link #LISTINGS}, with a stock of posts that leave. */
    CATALOGUE
  }

  @Option(
      names = "--shape",
      converter = ShapeConverter.class,
      description =
          "tidewell, or listings for long posts and phrases (tidewell). Where an option below"
              + " has two defaults, the second is that of listings. For bench, market and"
              + " catalogue are those two with filters and with posts that leave, and have sizes"
              + " and shares of their own.")
  public Shape shape = Shape.TIDEWELL;

  @Option(
      names = "--max-post-chars",
      description = "Most characters in a post; 0 goes by --max-post-words instead (0; 2000).")
  public @Nullable Integer maxPostChars;

  @Option(names = "--min-post-chars", description = "Fewest characters in such a post (300).")
  public int minPostChars = 300;

  @Option(
      names = "--huge-post-share",
      description = "Share of posts near the size limit (0; 0.001).")
  public @Nullable Double hugePostShare;

  @Option(
      names = "--stop-word-share",
      description = "Share of a post's words that are stop words (0; 0.45).")
  public @Nullable Double stopWordShare;

  @Option(
      names = "--repeat-share",
      description = "Share of its other words that repeat an earlier one (0; 0.25).")
  public @Nullable Double repeatShare;

  @Option(
      names = "--boilerplate-share",
      description = "Share of posts that end with a dealer's boilerplate (0; 0.4).")
  public @Nullable Double boilerplateShare;

  @Option(names = "--dealers", description = "Dealers; dealer i has weight 1/i (500).")
  public int dealers = 500;

  @Option(
      names = "--non-ascii-share",
      description = "Share of posts with curly quotes, a dash, an accent or an emoji (0; 0.1).")
  public @Nullable Double nonAsciiShare;

  @Option(
      names = "--phrase-share",
      description = "Share of keywords that are phrases of two to four words (0; 0.25).")
  public @Nullable Double phraseShare;

  @Option(
      names = "--phrases",
      description = "Phrases that are posted, weighted as words are (a quarter of --words).")
  public @Nullable Integer phrases;

  @Option(
      names = "--unposted-phrase-share",
      description = "Share of phrase keywords made of common words, but never posted (0.1).")
  public double unpostedPhraseShare = 0.1;

  @Option(
      names = "--posted-phrase-share",
      description = "Where keywords have phrases, how often a post has one for a word (0.1).")
  public double postedPhraseShare = 0.1;

  @Option(
      names = "--near-miss-share",
      description = "And how often it has one reversed, interrupted or cut short (0.05).")
  public double nearMissShare = 0.05;

  @Option(
      names = "--phrases-as-words",
      description = "Write each phrase as one word, in posts and keywords. No match changes.")
  public boolean phrasesAsWords = false;

  /** Settles every trait, or throws an {@link IllegalArgumentException} naming a bad option. */
  Traits traits(int words) {
    boolean listings = shape == Shape.LISTINGS || shape == Shape.CATALOGUE;
    var traits =
        new Traits(
            requireNonNullElse(maxPostChars, listings ? 2_000 : 0),
            requireNonNullElse(hugePostShare, listings ? 0.001 : 0),
            requireNonNullElse(stopWordShare, listings ? 0.45 : 0),
            requireNonNullElse(repeatShare, listings ? 0.25 : 0),
            requireNonNullElse(boilerplateShare, listings ? 0.4 : 0),
            requireNonNullElse(nonAsciiShare, listings ? 0.1 : 0),
            requireNonNullElse(phraseShare, listings ? 0.25 : 0),
            requireNonNullElse(phrases, Math.min(words / 4, Phrasebook.MAX_PHRASES)));
    require("--min-post-chars", minPostChars, 50, Composer.HUGE_MAX_CHARS);
    if (traits.maxPostChars() != 0) {
      require("--max-post-chars", traits.maxPostChars(), minPostChars, Composer.HUGE_MAX_CHARS);
    }
    require("--huge-post-share", traits.hugePostShare(), 0, 1);
    require("--stop-word-share", traits.stopWordShare(), 0, 0.8);
    require("--repeat-share", traits.repeatShare(), 0, 1);
    require("--boilerplate-share", traits.boilerplateShare(), 0, 1);
    require("--dealers", dealers, 1, 1e5);
    require("--non-ascii-share", traits.nonAsciiShare(), 0, 1);
    require("--phrase-share", traits.phraseShare(), 0, 1);
    require("--phrases", traits.phrases(), 5, Math.min(words, Phrasebook.MAX_PHRASES));
    require("--unposted-phrase-share", unpostedPhraseShare, 0, 1);
    require("--posted-phrase-share", postedPhraseShare, 0, 1);
    require("--near-miss-share", nearMissShare, 0, 1 - postedPhraseShare);
    return traits;
  }

  /** The values of the options whose defaults depend on other options. */
  record Traits(
      int maxPostChars,
      double hugePostShare,
      double stopWordShare,
      double repeatShare,
      double boilerplateShare,
      double nonAsciiShare,
      double phraseShare,
      int phrases) {
    /** Tells whether a post is just a few distinct words. */
    boolean arePlain() {
      return maxPostChars == 0
          && hugePostShare + stopWordShare + repeatShare + boilerplateShare == 0
          && nonAsciiShare + phraseShare == 0;
    }
  }

  static final class ShapeConverter implements ITypeConverter<Shape> {
    @Override
    public Shape convert(String value) {
      return switch (value) {
        case "tidewell" -> Shape.TIDEWELL;
        case "listings" -> Shape.LISTINGS;
        case "market" -> Shape.MARKET;
        case "catalogue" -> Shape.CATALOGUE;
        default ->
            throw new TypeConversionException(
                "must be tidewell, listings, market or catalogue, got " + value);
      };
    }
  }
}
