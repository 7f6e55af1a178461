package org.nearwatch.words;

import com.ibm.icu.text.BreakIterator;
import com.ibm.icu.text.FilteredNormalizer2;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.util.ULocale;
import java.util.regex.Pattern;

/**
 * Folds any text into a form in which every character outside ASCII belongs to a word, and every
 * Unicode word boundary between two such characters is a space. Confined to one thread.
 */
final class UnicodeFolder {
  /** Letters, digits and marks, without the emoji and apostrophes that Unicode calls letters. */
  private static final UnicodeSet WORD =
      set("[[[:Alphabetic:][:Nd:][:M:][:Lm:]]-[:Extended_Pictographic:]-[\\u02B9-\\u02BF]]");

  private static final UnicodeSet APOSTROPHE =
      set("[\\u00B4\\u02B9\\u02BB-\\u02BF\\u05F3\\u2018\\u2019\\u201B\\u2032\\uFF07]");

  /** Soft hyphens, joiners, direction marks and the Arabic stretch; not the zero-width space. */
  private static final UnicodeSet INVISIBLE =
      set("[[[:Default_Ignorable_Code_Point:]\\u0640]-[\\u200B]]");

  /** The two half-width voicing signs count as letters, but fold to marks. */
  private static final UnicodeSet MARK = set("[[:M:]\\uFF9E\\uFF9F]");

  /** Normalizing a run of marks takes quadratic time, and no language stacks this many. */
  private static final int MOST_MARKS = 30;

  private static final UnicodeSet LATIN = set("[:Script=Latin:]");

  /** Thai, Lao, Khmer, Burmese and their like, which ICU does not part from a Latin neighbour. */
  private static final UnicodeSet UNSPACED = set("[:Line_Break=Complex_Context:]");

  /**
   * Case and width. It spares the Thai and Lao letters that the dictionaries know only in composed
   * form, and loose Korean letters, which would fuse into syllables that nobody typed.
   */
  private static final Normalizer2 CASE_AND_WIDTH =
      new FilteredNormalizer2(
          Normalizer2.getNFKCCasefoldInstance(),
          set("[^\\u0E33\\u0EB3\\u0EDC\\u0EDD\\u3131-\\u318E]"));

  /**
   * The vertical marks that repeat kana. ICU has no dictionary for them, and on meeting one it
   * gives up on their whole script, for all threads and for good. That script, Common, also has
   * "ー".
   */
  private static final Pattern REPEAT_MARK = Pattern.compile("[\\u3031-\\u3035]");

  /** What ICU then leaves to Unicode's rules: those marks, and "ー" at the start of Japanese. */
  private static final Pattern GIVEN_UP =
      Pattern.compile(REPEAT_MARK + "|(?<![\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}ー])ー++");

  /** Unicode's rules put no boundary between two of these. Only a dictionary does. */
  private static final UnicodeSet KANA_OR_KANJI =
      set("[[:Han:][:Hiragana:][:Word_Break=Katakana:]]");

  static {
    // ICU would also give up on "ー" if it met one before it had loaded the Japanese dictionary.
    var _ = new UnicodeFolder(false).fold("自転車");
  }

  private final BreakIterator boundaries = BreakIterator.getWordInstance(ULocale.ROOT);
  private final Pattern hidden;

  /** Some text may have been split otherwise, had ICU given up. Its user resets this. */
  boolean dependedOnIcuState;

  /** Some text had a sign that {@link Signs} spells out. Its user resets this. */
  boolean metSign;

  /** With {@code hasGivenUp}, it splits as ICU does once it has given up on "ー". */
  UnicodeFolder(boolean hasGivenUp) {
    hidden = hasGivenUp ? GIVEN_UP : REPEAT_MARK;
  }

  String fold(String text) {
    String folded = CASE_AND_WIDTH.normalize(withoutSymbols(text));
    String plain = withoutLatinAccents(Normalizer2.getNFDInstance().normalize(folded));
    return withSpacesAtBoundaries(Normalizer2.getNFCInstance().normalize(plain));
  }

  /** Symbols go before folding, which would turn "bike™" into "biketm". */
  private StringBuilder withoutSymbols(String text) {
    var out = new StringBuilder(text.length());
    int marks = 0;
    for (int at = 0; at < text.length(); ) {
      int c = text.codePointAt(at);
      at += Character.charCount(c);
      if (c < 0x80) {
        marks = 0;
        out.append((char) c);
      } else if (!INVISIBLE.contains(c)) {
        int kept = WORD.contains(c) ? c : standIn(c);
        metSign |= kept == ' ' && Signs.SPELLED.contains(c);
        marks = MARK.contains(kept) ? marks + 1 : 0;
        if (marks <= MOST_MARKS) {
          out.appendCodePoint(kept);
        }
      }
    }
    return out;
  }

  private static char standIn(int symbol) {
    if (APOSTROPHE.contains(symbol)) {
      return '\'';
    }
    return switch (symbol) {
      case '♯', '＃' -> '#';
      case '＋' -> '+';
      case '\u2010', '\u2011', '－' -> '-';
      case '＆' -> '&';
      case '”', '″' -> '"';
      case '．' -> '.';
      case '，' -> ',';
      case '゛' -> '\u3099';
      case '゜' -> '\u309A';
      default -> ' ';
    };
  }

  /** A mark stays only on a letter of another script, where it tells words apart. */
  private static String withoutLatinAccents(String decomposed) {
    var out = new StringBuilder(decomposed.length());
    boolean keepMarks = false;
    boolean unspaced = false;
    for (int at = 0; at < decomposed.length(); ) {
      int c = decomposed.codePointAt(at);
      at += Character.charCount(c);
      if (MARK.contains(c)) {
        if (keepMarks) {
          out.appendCodePoint(c);
        }
        continue;
      }
      if (unspaced != UNSPACED.contains(c)) {
        unspaced = !unspaced;
        out.append(' ');
      }
      keepMarks = false;
      if (c < 0x80) {
        out.append((char) c);
      } else if (!WORD.contains(c)) {
        out.append(standIn(c));
      } else if (LATIN.contains(c)) {
        appendLatin(out, c);
      } else {
        out.appendCodePoint(c);
        keepMarks = true;
      }
    }
    return out.toString();
  }

  /** Strokes and ligatures are accents to a reader, but have no decomposition. */
  private static void appendLatin(StringBuilder out, int letter) {
    switch (letter) {
      case 'æ' -> out.append("ae");
      case 'œ' -> out.append("oe");
      case 'đ', 'ð' -> out.append('d');
      case 'ħ' -> out.append('h');
      case 'ı' -> out.append('i');
      case 'ł' -> out.append('l');
      case 'ø' -> out.append('o');
      case 'ŧ' -> out.append('t');
      default -> out.appendCodePoint(letter);
    }
  }

  private String withSpacesAtBoundaries(String text) {
    var out = new StringBuilder(text.length() + 16);
    String shown = hidden.matcher(text).replaceAll(marks -> " ".repeat(marks.group().length()));
    dependedOnIcuState |= shown.contains("ー") && GIVEN_UP.matcher(text).find();
    boundaries.setText(shown);
    int start = boundaries.first();
    for (int end = boundaries.next(); end != BreakIterator.DONE; end = boundaries.next()) {
      if (start > 0
          && WORD.contains(text.codePointBefore(start))
          && WORD.contains(text.codePointAt(start))
          && !joinsRepeatMark(text, shown, start)) {
        out.append(' ');
      }
      out.append(text, start, end);
      start = end;
    }
    return out.toString();
  }

  private static boolean joinsRepeatMark(String text, String shown, int at) {
    return (shown.charAt(at - 1) == ' ' || shown.charAt(at) == ' ')
        && KANA_OR_KANJI.contains(text.codePointBefore(at))
        && KANA_OR_KANJI.contains(text.codePointAt(at));
  }

  private static UnicodeSet set(String pattern) {
    return new UnicodeSet(pattern).freeze();
  }
}
