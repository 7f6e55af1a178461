package org.nearwatch.importer;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nearwatch.values.Typed;
import org.nearwatch.words.Spellings;

/** Keywords as people list them in one text. */
public final class Keywords {
  private static final Pattern BETWEEN_KEYWORDS =
      Pattern.compile("[;|\\r\\n，、；،]|(?<!\\d),|,(?!\\d)");

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\d.,]++");

  private Keywords() {}

  /** A comma between digits separates keywords only where it would separate a post's words. */
  public static List<String> in(String text) {
    return Arrays.stream(BETWEEN_KEYWORDS.split(text))
        .flatMap(part -> part.contains(",") ? withListsParted(part).lines() : Stream.of(part))
        .map(Typed::trim)
        .filter(keyword -> !keyword.isEmpty())
        .toList();
  }

  private static String withListsParted(String text) {
    return WORD.matcher(text)
        .replaceAll(
            word ->
                Spellings.hasNumberWithComma(word.group())
                    ? "$0"
                    : word.group().replace(',', '\n'));
  }
}
