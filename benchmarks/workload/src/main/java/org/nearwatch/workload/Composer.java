package org.nearwatch.workload;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nearwatch.workload.WordingOptions.Traits;

/**
 * Words posts and keywords that have any trait of real listings.
 *
 * <p>A post is a row of draws. Each is a phrase, a near miss of one, a repeat or a fresh word, and
 * is followed by stop words. A long post goes on until it has its characters, and a short one until
 * it has had its number of draws.
 */
final class Composer {
  /** Leaves room in the API's 16 KiB for the other fields, and for phrases written as words. */
  static final int HUGE_MAX_CHARS = 15_000;

  private static final int HUGE_MIN_CHARS = 14_000;
  private static final int BOILERPLATE_MIN_CHARS = 150;
  private static final int BOILERPLATE_MAX_CHARS = 700;

  /** A text ends at most this far short of its limit, where the next word did not fit. */
  private static final int LAST_WORD_CHARS = Spelling.MAX_BYTES + 2;

  private final WorkloadOptions options;
  private final WordingOptions wording;
  private final Traits traits;
  private final Vocabulary vocabulary;
  private final Phrasebook phrasebook;
  private final ZipfTable dealers;
  private final TextDraft[] boilerplates;

  Composer(WorkloadOptions options, Traits traits, Vocabulary vocabulary) {
    this.options = options;
    this.traits = traits;
    this.vocabulary = vocabulary;
    wording = options.wording;
    phrasebook = new Phrasebook(options, traits.phrases(), vocabulary);
    dealers = new ZipfTable(wording.dealers, 0);
    boilerplates =
        IntStream.range(0, wording.dealers).mapToObj(this::boilerplate).toArray(TextDraft[]::new);
  }

  /** Words a post, which opens with {@code first} unless that is {@link Vocabulary#NO_WORD}. */
  GeneratedPost post(
      long number, Location location, int first, int city, double seconds, Dice dice) {
    boolean huge = dice.chance(traits.hugePostShare());
    boolean isLong = huge || traits.maxPostChars() > 0;
    int limit = isLong ? drawChars(huge, dice) : HUGE_MAX_CHARS;
    TextDraft ending =
        dice.chance(traits.boilerplateShare()) ? boilerplates[dealers.draw(dice)] : null;
    // A short listing keeps a third for its own words, and has only the start of the boilerplate.
    int ownLimit = ending == null ? limit : Math.max(limit / 3, limit - ending.chars());
    var draft = new TextDraft(isLong ? limit / 5 : 16, ownLimit);
    int draws =
        isLong ? Integer.MAX_VALUE : dice.between(options.minPostWords, options.maxPostWords);
    if (first != Vocabulary.NO_WORD) {
      draft.add(first, Typesetter.SPACE);
      draws--;
    }
    for (; draws > 0 && !draft.isFull(); draws--) {
      draw(draft, isLong, city, seconds, dice);
    }
    if (ending != null) {
      draft.append(ending, limit);
    }
    var post =
        new GeneratedPost(number, location.latE7(), location.lonE7(), draft.words(), draft.marks());
    if (wording.phrasesAsWords) {
      post = Compounds.in(post, phrasebook);
    }
    if (dice.chance(traits.nonAsciiShare())) {
      adorn(post.marks(), dice);
    }
    return post;
  }

  /** Turns the stated share of a subscription's words into phrases, no two alike. */
  int[][] keywords(int[] words, Dice dice) {
    var keywords = new int[words.length][];
    var numbers = new int[words.length];
    Arrays.fill(numbers, -1);
    for (int i = 0; i < words.length; i++) {
      keywords[i] = new int[] {words[i]};
      if (dice.chance(traits.phraseShare())) {
        int number = drawAnother(numbers, dice);
        numbers[i] = number;
        keywords[i] =
            wording.phrasesAsWords
                ? new int[] {Spelling.compound(number)}
                : phrasebook.words(number);
      }
    }
    return keywords;
  }

  private int drawAnother(int[] taken, Dice dice) {
    while (true) {
      int number = phrasebook.drawForKeyword(dice);
      if (Arrays.stream(taken).noneMatch(other -> other == number)) {
        return number;
      }
    }
  }

  private int drawChars(boolean huge, Dice dice) {
    int most = huge ? HUGE_MAX_CHARS : traits.maxPostChars();
    int least = huge ? HUGE_MIN_CHARS : wording.minPostChars;
    return dice.between(Math.min(most, least + LAST_WORD_CHARS), most);
  }

  private TextDraft boilerplate(int dealer) {
    var dice = new Dice(options.seed, Dice.Purpose.DEALER, dealer);
    int limit = dice.between(BOILERPLATE_MIN_CHARS, BOILERPLATE_MAX_CHARS);
    var draft = new TextDraft(limit / 5, limit);
    while (!draft.isFull()) {
      draw(draft, true, Atlas.COUNTRYSIDE, 0, dice);
    }
    return draft;
  }

  private void draw(TextDraft draft, boolean punctuated, int city, double seconds, Dice dice) {
    int start = draft.size();
    double kind = traits.phraseShare() > 0 ? dice.unit() : 1;
    if (kind < wording.postedPhraseShare + wording.nearMissShare) {
      int[] phrase = phrasebook.drawForPost(dice);
      for (int word : kind < wording.postedPhraseShare ? phrase : nearMiss(phrase, dice)) {
        draft.add(word, Typesetter.SPACE);
      }
    } else {
      int word = dice.chance(traits.repeatShare()) ? earlierWord(draft, dice) : Vocabulary.NO_WORD;
      draft.add(
          word == Vocabulary.NO_WORD ? vocabulary.drawOne(city, seconds, dice) : word,
          punctuated ? punctuation(dice) : Typesetter.SPACE);
    }
    int runs = 0;
    for (int i = start; i < draft.size(); i++) {
      runs += StopWords.has(draft.word(i)) ? -1 : 1;
    }
    // One run of stop words for each other word, less those at hand, gives the stated share.
    for (; runs > 0; runs--) {
      while (dice.chance(traits.stopWordShare())) {
        draft.add(StopWords.draw(dice), Typesetter.SPACE);
      }
    }
  }

  /** A word that has come often is the likelier to come again, as the name of the thing does. */
  private static int earlierWord(TextDraft draft, Dice dice) {
    for (int i = dice.below(draft.size() + 1) - 1; i >= 0; i--) {
      if (!StopWords.has(draft.word(i))) {
        return draft.word(i);
      }
    }
    return Vocabulary.NO_WORD;
  }

  /** Returns the phrase with two neighbours swapped, a stop word let in, or its end cut off. */
  private static int[] nearMiss(int[] phrase, Dice dice) {
    int at = dice.between(1, phrase.length - 1);
    int extra = dice.between(-1, 1);
    int[] miss = Arrays.copyOf(phrase, phrase.length + extra);
    if (extra == 0) {
      miss[at - 1] = phrase[at];
      miss[at] = phrase[at - 1];
    } else if (extra == 1) {
      System.arraycopy(phrase, at, miss, at + 1, phrase.length - at);
      miss[at] = StopWords.draw(dice);
    }
    return miss;
  }

  /** Gives sentences of about 14 words, and paragraphs of about five sentences. */
  private static byte punctuation(Dice dice) {
    int roll = dice.below(100);
    if (roll >= 35) {
      return Typesetter.SPACE;
    }
    return roll >= 20 ? Typesetter.COMMA : roll >= 4 ? Typesetter.FULL_STOP : Typesetter.PARAGRAPH;
  }

  private static void adorn(byte[] marks, Dice dice) {
    int last = marks.length - 1;
    int at = dice.below(marks.length);
    switch (dice.below(4)) {
      case 0 -> marks[at] |= Typesetter.QUOTED;
      case 1 -> marks[at] |= Typesetter.ACCENTED;
      case 2 -> marks[at] = at == last ? Typesetter.QUOTED : Typesetter.DASH;
      default -> marks[last] |= Typesetter.WITH_EMOJI;
    }
  }
}
