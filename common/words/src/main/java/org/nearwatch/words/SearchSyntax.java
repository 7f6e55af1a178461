package org.nearwatch.words;

import java.text.Normalizer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What other search boxes take for an operator. As a phrase it would find something else. */
final class SearchSyntax {
  private record Operator(Pattern pattern, String rule) {
    Operator(String regex, String rule) {
      this(Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS), rule);
    }
  }

  private static final String STARTS = "(?<![^\\s(,;])";
  private static final String QUOTE = "[\"“„«]";

  private static final List<Operator> OPERATORS =
      List.of(
          new Operator(
              STARTS + "(?:[\\p{Pd}−!]++(?:[\\w(#]|" + QUOTE + ")|NOT[\\s(]++\\S)",
              "without -, ! or NOT before a word, since a keyword cannot leave a word out (put it"
                  + " in none; remove the sign, or write not, if it is part of the phrase)"),
          new Operator(
              "\\S\\s++OR\\s++\\S|\\|",
              "without OR or | (give each choice as a keyword of its own, or write or if it is"
                  + " part of the phrase)"),
          new Operator(
              "\\S\\s++AND\\s++\\S|&&|" + STARTS + "\\+\\p{L}",
              "without AND, && or + before a word, since its words must stand next to each other"
                  + " (put the others in all; remove the sign, or write and, if it is part of the"
                  + " phrase)"),
          new Operator(
              "\\S\\s++" + QUOTE + "\\w|^\\s*+" + QUOTE + "[^\"“”»]++[\"“”»]\\W*+\\w",
              "without quotes round a part of it, since all its words must stand next to each"
                  + " other"),
          new Operator(
              "\\p{L}\\*(?!\\s*+\\d)|\\*\\p{L}|\\p{L}~\\d?(?!\\S)",
              "without * or ~ on a word, since only whole words are found (give each form as a"
                  + " keyword)"),
          new Operator(
              "[<>≤≥]=?\\s*+\\p{Sc}?\\d|\\d\\.\\.\\p{Sc}?\\d",
              "without <, > or .. at a number, since numbers are not compared (filter an attribute"
                  + " with where)"));

  private SearchSyntax() {}

  /** The rule that a keyword breaks, to follow "must be", or null. */
  static @Nullable String ruleBrokenBy(String keyword) {
    if (keyword
        .chars()
        .allMatch(c -> c == ' ' || Character.isLowerCase(c) || Character.isDigit(c))) {
      return null;
    }
    String narrow = Normalizer.normalize(keyword, Normalizer.Form.NFKC);
    return OPERATORS.stream()
        .filter(operator -> operator.pattern.matcher(narrow).find())
        .map(operator -> "a phrase " + operator.rule)
        .findFirst()
        .orElse(null);
  }
}
