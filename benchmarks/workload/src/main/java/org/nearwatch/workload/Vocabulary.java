package org.nearwatch.workload;

/**
 * Chooses words. Numbers below {@code words} are the standing vocabulary, busiest first; the
 * dormant words follow, and after them the ever-new ones.
 */
final class Vocabulary {
  static final int BUSIEST_WORD = 0;
  static final int NO_WORD = Integer.MIN_VALUE;

  private static final int NEW_WORDS_IN_USE = 10_000;
  private static final int NEW_WORDS_A_SECOND = 1_000;
  private static final int SURGE_WORDS = 10;

  /** They make a text of 900 bytes. */
  private static final int FLOOD_POST_WORDS = 128;

  private static final int FLOOD_WORDS = 200;

  private final WorkloadOptions options;
  private final ZipfTable frequency;

  Vocabulary(WorkloadOptions options) {
    this.options = options;
    frequency = new ZipfTable(options.words, options.wordOffset);
  }

  /** Draws distinct words, of which the first is {@code first} unless that is {@link #NO_WORD}. */
  int[] draw(int count, int first, int city, double seconds, Dice dice) {
    var words = new int[count];
    int filled = 0;
    if (first != NO_WORD) {
      words[filled++] = first;
    }
    while (filled < count) {
      filled = addIfNew(words, filled, drawOne(city, seconds, dice));
    }
    return words;
  }

  int[] drawForCrowd(Dice dice) {
    var words = new int[dice.between(1, Math.min(3, options.maxKeywords))];
    int filled = 0;
    while (filled < words.length) {
      filled = addIfNew(words, filled, dice.below(SURGE_WORDS));
    }
    return words;
  }

  static int[] drawForFlood(Dice dice) {
    var words = new int[FLOOD_POST_WORDS];
    for (int word = 0, filled = 0; filled < words.length; word++) {
      if (dice.below(FLOOD_WORDS - word) < words.length - filled) {
        words[filled++] = word;
      }
    }
    return words;
  }

  /** Returns a dormant word for the stated share of items, and otherwise {@link #NO_WORD}. */
  int maybeDormant(Dice dice) {
    return options.dormantWords > 0 && dice.chance(options.dormantShare)
        ? options.words + dice.below(options.dormantWords)
        : NO_WORD;
  }

  ZipfTable frequency() {
    return frequency;
  }

  int drawOne(int city, double seconds, Dice dice) {
    if (dice.chance(options.newWordShare)) {
      int retired = (int) (seconds * NEW_WORDS_A_SECOND % 1e9);
      return options.words + options.dormantWords + retired + dice.below(NEW_WORDS_IN_USE);
    }
    int rank = frequency.draw(dice);
    if (city != Atlas.COUNTRYSIDE && dice.chance(options.localWordShare)) {
      int shift = new Dice(options.seed, Dice.Purpose.DIALECT, city).below(options.words);
      return (rank + shift) % options.words;
    }
    return rank;
  }

  private static int addIfNew(int[] words, int filled, int word) {
    for (int i = 0; i < filled; i++) {
      if (words[i] == word) {
        return filled;
      }
    }
    words[filled] = word;
    return filled + 1;
  }
}
