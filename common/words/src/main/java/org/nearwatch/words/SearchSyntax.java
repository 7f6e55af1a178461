package org.nearwatch.words;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What other search boxes take for an operator. As a phrase it would find something else. */
final class SearchSyntax {
  private record Operator(Pattern pattern, String rule) {
    Operator(String regex, String rule, String cure) {
      this(
          Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS),
          "a phrase %s (%s; or if it is one phrase, put the whole keyword in quotes, with none inside)"
              .formatted(rule, cure));
    }
  }

  private static final String STARTS = "(?<![^\\s(,;])";
  private static final String QUOTE = "[\"“„]";

  /** As in other search boxes, what stands in quotes has no operators. */
  private static final Pattern QUOTED = Pattern.compile("\\s*+" + QUOTE + "[^\"“„”]++[\"“”]\\s*+");

  /** With no word before it, or on a measure, a minus is the number's own. */
  private static final String NO_MINUS = "(?!^.\\d|.\\d++(?:[.,]\\d|\\s*+[°%]))";

  private static final List<Operator> OPERATORS =
      List.of(
          new Operator(
              STARTS + "(?:" + NO_MINUS + "[\\p{Pd}−!]++(?:[\\w(#«]|" + QUOTE + ")|NOT[\\s(]++\\S)",
              "without -, ! or NOT before a word, since a keyword cannot leave a word out",
              "put that word in none"),
          new Operator(
              "\\S\\s++OR\\s++\\S|\\|",
              "without OR or |",
              "give each choice as a keyword of its own"),
          // Among capitals, as in "BLACK AND DECKER", an AND does not stand out.
          new Operator(
              "^(?!(?s:[^\\p{Ll}\\p{Lo}]*+)$)(?s:.*)\\S\\s++AND\\s++\\S|&&|" + STARTS + "\\+\\p{L}",
              "without AND, && or + before a word, since its words must stand next to each other",
              "put the other words in all"),
          new Operator(
              "\\S\\s++" + QUOTE + "\\w|^\\s*+" + QUOTE + "[^\"“”]++[\"“”]\\W*+\\w",
              "without quotes round a part of it, since all its words must stand next to each"
                  + " other",
              "put the other words in all"),
          // The star of the German "Fahrer*in" is part of the word.
          new Operator(
              "\\p{L}\\*(?!\\s*+\\d|in(?:nen)?\\b)|\\*(?!in(?:nen)?\\b)\\p{L}|\\p{L}~\\d?(?!\\S)",
              "without * or ~ on a word, since only whole words are found",
              "give each form as a keyword"),
          new Operator(
              "[<>≤≥]=?\\s*+\\p{Sc}?\\d|\\d\\.\\.\\p{Sc}?\\d",
              "without <, > or .. at a number, since numbers are not compared",
              "filter an attribute with where"));

  private SearchSyntax() {}

  /** The rule that a keyword breaks, to follow "must be", or null. */
  static @Nullable String ruleBrokenBy(String keyword) {
    if (keyword
        .chars()
        .allMatch(c -> c == ' ' || Character.isLowerCase(c) || Character.isDigit(c))) {
      return null;
    }
    String narrow = Normalizer.normalize(keyword, Normalizer.Form.NFKC);
    if (QUOTED.matcher(narrow).matches()) {
      return null;
    }
    return OPERATORS.stream()
        .filter(operator -> operator.pattern.matcher(narrow).find())
        .map(Operator::rule)
        .findFirst()
        .orElse(null);
  }
}
