package org.nearwatch.cli.user;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Values as people and spreadsheets write them, and text made safe for a terminal. */
public final class Typed {
  /** No value here reaches 1,000, so a comma can only be a decimal mark. */
  private static final String NUMBER = "[-+]?(?:\\d+[.,]?\\d*|[.,]\\d+)(?:[eE][-+]?\\d{1,2})?";

  private static final Pattern DEGREES = Pattern.compile("(" + NUMBER + ") ?°? ?([NSEWnsew]?)");

  private Typed() {}

  /** The text without surrounding space, including the kinds that do not show. */
  static String trim(String text) {
    return text.replaceAll("^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]+$", "");
  }

  /** Decimal degrees, with a point or a comma, and a sign or a compass letter. */
  static BigDecimal degrees(String field, String text) {
    Matcher parts = DEGREES.matcher(plain(text));
    String letters = field.equals("lat") ? "NnSs" : "EeWw";
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "%s must be decimal degrees such as 52.52, got \"%s\"".formatted(field, text));
    }
    BigDecimal value = new BigDecimal(parts.group(1).replace(',', '.'));
    String letter = parts.group(2);
    if (!letters.contains(letter)) {
      throw new IllegalArgumentException(
          "%s cannot be \"%s\"; are latitude and longitude swapped?".formatted(field, text));
    }
    if (!letter.isEmpty() && value.signum() < 0) {
      throw new IllegalArgumentException(
          "%s takes a sign or a compass letter, not both, got \"%s\"".formatted(field, text));
    }
    return letters.indexOf(letter) >= 2 ? value.negate() : value;
  }

  /** A whole number, which a spreadsheet may have saved as 5.0. */
  static int whole(String field, String text) {
    String digits = plain(text).replaceFirst("[.,]0{1,2}$", "");
    if (!digits.matches("[-+]?\\d{1,9}")) {
      throw new IllegalArgumentException(
          "%s must be a whole number, got \"%s\"".formatted(field, text));
    }
    return Integer.parseInt(digits);
  }

  static List<String> keywords(String text) {
    return Arrays.stream(text.split("[,;|\\r\\n，、；]"))
        .map(Typed::trim)
        .filter(keyword -> !keyword.isEmpty())
        .toList();
  }

  /** Users' text with no control characters, so that it cannot drive the terminal. */
  public static String printable(String text) {
    return text.replaceAll("[\\p{Cc}\\u2028\\u2029\\u202a-\\u202e\\u2066-\\u2069]+", " ");
  }

  private static String plain(String text) {
    return Normalizer.normalize(trim(text), Normalizer.Form.NFKC)
        .replaceFirst("^'", "")
        .replaceFirst("^[−–]", "-");
  }
}
