package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Spellings that differ only in gaps and commas, as a keyword's do. A post that lacks their letters
 * in a row has none of them. Each string has a char for each byte.
 */
public record SameLetters(String letters, List<String> spellings) {
  /** Those of a subscribe's keywords, then of its {@code all}, then of its {@code none}. */
  public static List<String> spellingsIn(byte[] subscribe) {
    List<String> spellings = new ArrayList<>();
    int to = Records.wordsTo(subscribe, 0);
    for (int start = Records.wordsFrom(subscribe, 0), end; start < to; start = end + 1) {
      end = Terms.fieldEnd(subscribe, start, to);
      spellings.add(new String(subscribe, start, end - start, ISO_8859_1));
    }
    return spellings;
  }

  /** Sorts spellings by their letters. */
  public static List<SameLetters> among(List<String> spellings) {
    Map<String, SameLetters> all = new LinkedHashMap<>();
    for (String spelling : spellings) {
      all.computeIfAbsent(lettersOf(spelling), each -> new SameLetters(each, new ArrayList<>()))
          .spellings()
          .add(spelling);
    }
    return List.copyOf(all.values());
  }

  static String lettersOf(String words) {
    byte[] bytes = words.getBytes(ISO_8859_1);
    int count = 0;
    for (byte each : bytes) {
      if (Respelling.isLetter(each)) {
        bytes[count++] = each;
      }
    }
    return new String(bytes, 0, count, ISO_8859_1);
  }
}
