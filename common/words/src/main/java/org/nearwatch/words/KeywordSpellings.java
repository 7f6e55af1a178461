package org.nearwatch.words;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Respelling;

/**
 * Collects the spellings in which a subscription's keywords are stored: each one's {@link
 * PlainSpelling}, with each joint open and closed up, each letter between two numbers on and off
 * the second, and each number with either decimal mark. A keyword gets all of them or is refused,
 * but for those that leave out its apostrophes, and those inside its codes. Reusable, and confined
 * to one thread.
 */
public final class KeywordSpellings {
  /** A record has room for so many of each keyword. */
  static final int MOST = 16;

  /**
   * An "x" seldom needs this, since a post has a reading with each apart from its numbers. But a
   * keyword that begins with "x4" is not found there.
   */
  private static final Pattern LETTER_BETWEEN_NUMBERS =
      Pattern.compile("(?<=\\d [a-wyz]|^x\\d.{0,256}\\d x) ?(?=\\d)");

  private static final Pattern NUMBER_WITH_MARK =
      Pattern.compile("(?<![^ ])\\d++(?:[.,]\\d++)++(?![^ ])");

  /**
   * The signs of "visualc++". Only a word that lost its hyphen has them: a typed one drops them.
   */
  private static final Pattern SIGNS_ON_A_WORD =
      Pattern.compile("(?i)(?<=\\p{L}[a-z])(?:\\+\\+++|[+#](?![a-z]))");

  /** A serial number, a hash or a slug. People copy it, so it needs no other spacing. */
  private static final Pattern CODE =
      Pattern.compile(
          "(?<!\\S)(?!\\S*\\d[.,]\\d)(?=(?:\\S*?\\d[a-zA-Z]){2}|(?:[^\\s-]*+-){4})\\S++");

  private final Words words = new Words();
  private final List<String> spellings = new ArrayList<>();
  private final Buffer out = new Buffer();

  /** Forgets all keywords. */
  public void clear() {
    out.length = 0;
  }

  /** Adds a keyword and returns null, or returns the rule that it breaks, to follow "must be". */
  public @Nullable String add(String keyword) {
    words.joinApostrophes(true);
    List<Reading> readings = readingsOf(keyword);
    if (readings.isEmpty()) {
      return "at least one word";
    }
    String syntax = SearchSyntax.ruleBrokenBy(keyword);
    if (syntax != null) {
      return syntax;
    }
    spellings.clear();
    for (Reading reading : readings) {
      if (leastTyped(reading.words, reading.length) > Respelling.REACH) {
        return "at most " + Respelling.REACH + " characters once ligatures are spelled out";
      }
      addSpellings(reading);
    }
    if (spellings.size() > MOST) {
      words.joinApostrophes(false);
      spellings.clear();
      readingsOf(keyword).forEach(this::addSpellings);
    }
    if (spellings.size() <= MOST) {
      addSigns(keyword);
    } else {
      spellRoundCodes(keyword);
    }
    if (spellings.size() > MOST) {
      return "a phrase of at most "
          + MOST
          + " spellings, where each hyphen, decimal mark or model such as s 21 doubles them (use"
          + " fewer words, or spaces for hyphens)";
    }
    for (String spelling : spellings) {
      byte[] bytes = spelling.getBytes(UTF_8);
      out.startField();
      out.add(bytes, 0, bytes.length);
    }
    return null;
  }

  /** The spellings of all keywords, as fields. */
  public byte[] toBytes() {
    return out.toBytes();
  }

  /** The fewest characters of a keyword that has these words. It may do without most gaps. */
  private static int leastTyped(byte[] words, int length) {
    int count = 0;
    for (int at = 0; at < length; at++) {
      boolean isNeeded =
          words[at] == ' '
              ? Words.isLetter(words[at - 1]) && Words.isLetter(words[at + 1])
              : Buffer.startsCharacter(words[at]);
      count += isNeeded ? 1 : 0;
    }
    return count;
  }

  private List<Reading> readingsOf(String text) {
    words.clear();
    words.addField(text);
    return words.readingsOfKeyword();
  }

  /** Lets "visualc++" and "visual-c++" find each other, as far as there is room. */
  private void addSigns(String keyword) {
    if (keyword.indexOf('+') < 0 && keyword.indexOf('#') < 0) {
      return;
    }
    for (Matcher signs = SIGNS_ON_A_WORD.matcher(keyword); signs.find(); ) {
      String before = PlainSpelling.of(Words.of(keyword.substring(0, signs.start())));
      String word = Pattern.quote(before.substring(before.lastIndexOf(' ') + 1));
      String added = signs.group();
      addOthers(Pattern.compile(word + "(?![^ ])"), found -> found + added);
    }
    addOthers(SIGNS_ON_A_WORD, _ -> "");
    spellings.subList(Math.min(MOST, spellings.size()), spellings.size()).clear();
  }

  /** Each code has all its joints open or all closed, and the words between have every spelling. */
  private void spellRoundCodes(String keyword) {
    List<String> starts = List.of("");
    String[] parts = CODE.splitWithDelimiters(keyword, 0);
    for (int i = 0; i < parts.length; i++) {
      spellings.clear();
      for (Reading reading : readingsOf(parts[i])) {
        if (i % 2 == 0) {
          addSpellings(reading);
        } else {
          keep(closedUp(reading, _ -> false));
          keep(closedUp(reading, _ -> true));
        }
      }
      if (!spellings.isEmpty()) {
        starts =
            starts.stream()
                .flatMap(start -> spellings.stream().map(end -> (start + " " + end).strip()))
                .limit(MOST + 1)
                .toList();
      }
    }
    spellings.clear();
    spellings.addAll(starts);
  }

  private void addSpellings(Reading typed) {
    if (typed.isPlain()) {
      keep(new String(typed.words, 0, typed.length, UTF_8));
      return;
    }
    addMixes(typed);
    addMixes(typed.partedAt(typed.where(at -> Sizes.isPartedAt(typed, at))));
    addOthers(LETTER_BETWEEN_NUMBERS, gap -> gap.isEmpty() ? " " : "");
    addOthers(NUMBER_WITH_MARK, KeywordSpellings::withOtherMarks);
  }

  /** Each joint that is closed alone gives a new spelling, so few are tried. */
  private void addMixes(Reading keyword) {
    int mixes = 1 << Math.min(keyword.joints.length, MOST);
    for (int mix = 0; mix < mixes && spellings.size() <= MOST; mix++) {
      int closed = mix;
      keep(closedUp(keyword, joint -> joint < MOST && (closed >> joint & 1) != 0));
    }
  }

  private static String closedUp(Reading keyword, IntPredicate isClosed) {
    var closed = new Buffer();
    keyword.closeUp(isClosed, closed);
    return PlainSpelling.of(new String(closed.toBytes(), UTF_8));
  }

  /** Writes each place in the other way, also in the spellings that this adds. */
  private void addOthers(Pattern places, UnaryOperator<String> other) {
    for (int i = 0; i < spellings.size() && spellings.size() <= MOST; i++) {
      String one = spellings.get(i);
      for (Matcher place = places.matcher(one); place.find(); ) {
        keep(
            one.substring(0, place.start())
                + other.apply(place.group())
                + one.substring(place.end()));
      }
    }
  }

  /** The number itself if its full stops would become the commas of a list, as in "1.2.3". */
  private static String withOtherMarks(String number) {
    String other = number.replace(',', ' ').replace('.', ',').replace(' ', '.');
    return PlainSpelling.of(other).equals(other) ? other : number;
  }

  private void keep(String spelling) {
    if (!spellings.contains(spelling)) {
      spellings.add(spelling);
    }
  }
}
