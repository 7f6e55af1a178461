package org.nearwatch.words;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A language's pairs of a singular's ending and its plural's, which apply both ways. Each line of a
 * table has a pattern for how the stem ends, and then pairs such as {@code y/ies}.
 */
final class Endings {
  /** Other words of two letters are mostly no nouns, or models such as "GL" and "GLS". */
  private static final Pattern SINGULAR = Pattern.compile(".{3,}|cd|dj|lp|pc|rv|tv|wc");

  private record Pair(Pattern stem, String singular, String plural) {}

  private final List<Pair> pairs = new ArrayList<>();

  Endings(String table) {
    for (String line : table.lines().toList()) {
      String[] parts = line.split(" +", -1);
      Pattern stem = Pattern.compile("(?:" + parts[0] + ")$");
      for (int i = 1; i < parts.length; i++) {
        String[] both = parts[i].split("/", -1);
        pairs.add(new Pair(stem, both[0], both[1]));
      }
    }
  }

  List<String> otherForms(String word) {
    List<String> forms = new ArrayList<>();
    for (Pair pair : pairs) {
      swap(word, pair, pair.singular, pair.plural, forms);
      swap(word, pair, pair.plural, pair.singular, forms);
    }
    return forms;
  }

  private static void swap(String word, Pair pair, String from, String to, List<String> forms) {
    if (word.endsWith(from)) {
      String stem = word.substring(0, word.length() - from.length());
      if (pair.stem.matcher(stem).find() && SINGULAR.matcher(stem + pair.singular).matches()) {
        forms.add(stem + to);
      }
    }
  }
}
