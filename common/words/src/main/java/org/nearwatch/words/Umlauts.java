package org.nearwatch.words;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** German's "ae", "oe" and "ue". Folding has made "a", "o" and "u" of the umlauts themselves. */
final class Umlauts {
  private static final Pattern TYPED = Pattern.compile("(?i)(?<=[aou])\\u0308");

  /** There is none in "neue", "blaue" or "quelle". */
  private static final Pattern WRITTEN_OUT = Pattern.compile("(?<=[ao]|(?<![aeq])u)e");

  private static final Pattern LAST_VOWEL =
      Pattern.compile("(?<![aeiou])(?=(?:au|[aou])[^aeiou]+$).");
  private static final int MOST_READINGS = 8;

  private Umlauts() {}

  /** A keyword as typed, with "ue" for each "ü", and so on. */
  static String writtenOut(String keyword) {
    return TYPED.matcher(Normalizer.normalize(keyword, Normalizer.Form.NFD)).replaceAll("e");
  }

  /** A folded word, and what it is if some of those pairs are umlauts. */
  static List<String> readings(String word) {
    List<String> readings = new ArrayList<>(List.of(word));
    for (MatchResult e : WRITTEN_OUT.matcher(word).results().toList().reversed()) {
      for (int i = 0, count = readings.size(); i < count && count < MOST_READINGS; i++) {
        readings.add(new StringBuilder(readings.get(i)).deleteCharAt(e.start()).toString());
      }
    }
    return readings;
  }

  /** "stuehl" for "stuhl", and "haeus" for "haus". */
  static String inLastVowel(String word) {
    return LAST_VOWEL.matcher(word).replaceFirst("$0e");
  }
}
