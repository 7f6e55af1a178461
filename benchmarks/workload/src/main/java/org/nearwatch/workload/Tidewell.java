package org.nearwatch.workload;

import org.jspecify.annotations.Nullable;

/**
 * The generator. Each item is a pure function of the options, its number and its time; {@link
 * Schedule} has the numbering. Safe for use by many threads.
 */
public final class Tidewell {
  private final WorkloadOptions options;
  private final Atlas atlas;
  private final Vocabulary vocabulary;
  private final Schedule schedule;
  private final Lives lives;

  /** Null where posts are plain and keywords are single words. */
  private final @Nullable Composer composer;

  /** Makes a generator, or throws {@link IllegalArgumentException} naming a bad option. */
  public Tidewell(WorkloadOptions options) {
    options.validate();
    this.options = options;
    atlas = new Atlas(options);
    vocabulary = new Vocabulary(options);
    lives = new Lives(options);
    schedule = new Schedule(options, lives);
    WordingOptions.Traits traits = options.wording.traits(options.words);
    composer = traits.arePlain() ? null : new Composer(options, traits, vocabulary);
  }

  /** Returns the options, which must not be changed any more. */
  public WorkloadOptions options() {
    return options;
  }

  /** Returns the map. */
  public Atlas atlas() {
    return atlas;
  }

  /** Returns the timetable. */
  public Schedule schedule() {
    return schedule;
  }

  /** Returns the fates of the posts. */
  public Lives lives() {
    return lives;
  }

  /** Returns a post's attributes, or null if posts have none, since no subscription asks. */
  public @Nullable Attributes attributes(long number) {
    return options.market.whereShare == 0
        ? null
        : Attributes.of(lives.listingOf(number), lives.versionOf(number));
  }

  /** Tells whether every post {@linkplain Post#isPlain is plain}. */
  public boolean hasPlainPosts() {
    return composer == null;
  }

  /** Returns a post as it is at its scheduled time. For an edit, that is its listing. */
  public GeneratedPost post(long number) {
    if (lives.inHeap(number)) {
      return inHeap(number);
    }
    if (Schedule.inFlood(number)) {
      return inFlood(number);
    }
    long listing = lives.listingOf(number);
    return post(listing, schedule.secondsOfPost(listing));
  }

  /** Returns a post as it would be at a time. Before 0, nothing changes but the hotspot. */
  public GeneratedPost post(long number, double seconds) {
    var dice = diceOf(Dice.Purpose.POST, number);
    boolean hot = dice.chance(options.hotspotShare);
    int city = hot ? atlas.hotspotCity(seconds) : atlas.drawCity(dice, Math.max(0, seconds));
    Location location = hot ? atlas.roundHotspot(city, dice) : atlas.inCity(city, dice);
    return worded(number, location, city, Math.max(0, seconds), dice);
  }

  private GeneratedPost inFlood(long number) {
    var dice = diceOf(Dice.Purpose.POST, number);
    Location location = atlas.inCity(atlas.drawCity(dice, 0), dice);
    return new GeneratedPost(
        number,
        location.latE7(),
        location.lonE7(),
        Vocabulary.drawForFlood(dice),
        GeneratedPost.NO_MARKS);
  }

  private GeneratedPost inHeap(long number) {
    var dice = diceOf(Dice.Purpose.POST, number);
    if (!lives.isAmongCrowd(number)) {
      return worded(number, atlas.inCity(0, dice), 0, 0, dice);
    }
    Location location = atlas.inCrowd(atlas.crowdCity(0), dice);
    return new GeneratedPost(
        number,
        location.latE7(),
        location.lonE7(),
        vocabulary.drawForCrowd(dice),
        GeneratedPost.NO_MARKS);
  }

  private GeneratedPost worded(
      long number, Location location, int city, double seconds, Dice dice) {
    if (composer != null) {
      return composer.post(number, location, imposedWord(seconds, dice), city, seconds, dice);
    }
    int count = dice.between(options.minPostWords, options.maxPostWords);
    int[] words = vocabulary.draw(count, imposedWord(seconds, dice), city, seconds, dice);
    return new GeneratedPost(
        number, location.latE7(), location.lonE7(), words, GeneratedPost.NO_MARKS);
  }

  /** The round goes above the bits that seeds use in practice, so that it is no other seed's. */
  private Dice diceOf(Dice.Purpose purpose, long number) {
    return new Dice(options.seed + ((long) options.round << Integer.SIZE), purpose, number);
  }

  private int imposedWord(double seconds, Dice dice) {
    if (dice.chance(schedule.inBurst(seconds) ? options.burstWordShare : options.commonWordShare)) {
      return Vocabulary.BUSIEST_WORD;
    }
    return seconds >= options.wakeAt ? vocabulary.maybeDormant(dice) : Vocabulary.NO_WORD;
  }

  /** Returns a subscription: a loaded one, a newcomer or one of the surge, as its number says. */
  public GeneratedSubscription subscription(long number) {
    var dice = diceOf(Dice.Purpose.SUBSCRIPTION, number);
    int k = dice.between(1, options.maxK);
    if (number >= Schedule.FIRST_SURGE_SUBSCRIPTION) {
      return inCrowd(number, k, dice);
    }
    double seconds = schedule.secondsOfSubscription(number);
    int city = atlas.drawCity(dice, seconds);
    Location location = atlas.inCity(city, dice);
    int count = dice.between(1, options.maxKeywords);
    int[] words = vocabulary.draw(count, vocabulary.maybeDormant(dice), city, seconds, dice);
    int[][] keywords = composer == null ? singly(words) : composer.keywords(words, dice);
    return new GeneratedSubscription(
        number, location.latE7(), location.lonE7(), keywords, k, filter(number));
  }

  /** Returns the surge's {@code index}-th subscription, from 0. */
  public GeneratedSubscription surgeSubscription(long index) {
    return subscription(Schedule.FIRST_SURGE_SUBSCRIPTION + index);
  }

  private GeneratedSubscription inCrowd(long number, int k, Dice dice) {
    int crowd = (int) ((number - Schedule.FIRST_SURGE_SUBSCRIPTION) % options.surgeCrowds);
    int city = atlas.crowdCity(crowd);
    boolean pinned = options.surgeShape == WorkloadOptions.SurgeShape.PIN;
    Location location = pinned ? atlas.center(city) : atlas.inCrowd(city, dice);
    int[] words = pinned ? new int[] {Vocabulary.BUSIEST_WORD} : vocabulary.drawForCrowd(dice);
    return new GeneratedSubscription(
        number, location.latE7(), location.lonE7(), singly(words), k, filter(number));
  }

  /** Returns a subscription's filter. */
  public Filter filter(long number) {
    return Filter.draw(options.market, diceOf(Dice.Purpose.FILTER, number));
  }

  private static int[][] singly(int[] words) {
    var keywords = new int[words.length][];
    for (int i = 0; i < words.length; i++) {
      keywords[i] = new int[] {words[i]};
    }
    return keywords;
  }
}
