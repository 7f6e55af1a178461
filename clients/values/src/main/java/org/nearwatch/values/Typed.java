package org.nearwatch.values;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Values as people and spreadsheets write them, and text made safe for a terminal. */
public final class Typed {
  /** No value here reaches 1,000, so a comma can only be a decimal mark. */
  private static final String NUMBER = "[-+]?(?:\\d+[.,]?\\d*|[.,]\\d+)(?:[eE][-+]?\\d{1,2})?";

  private static final Pattern DEGREES =
      Pattern.compile("([NSEWnsew]?) ?(" + NUMBER + ") ?°? ?([NSEWnsew]?)");

  private static final Pattern COMPASS = Pattern.compile("(?i)[NSEW]|north|south|east|west");
  private static final Pattern WHOLE = Pattern.compile("([-+]?\\d{1,9})(?:[.,]0{1,2})?");

  /** What drives a terminal, ends a line, turns the text round, or is half a character. */
  public static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\u2028\\u2029\\u202a-\\u202e\\u2066-\\u2069]");

  private static final Pattern UNPRINTABLE_RUN = Pattern.compile(UNPRINTABLE + "+");

  private Typed() {}

  /** The text without surrounding space, including the kinds that do not show. */
  public static String trim(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isBlank(text.charAt(from))) {
      from++;
    }
    while (from < to && isBlank(text.charAt(to - 1))) {
      to--;
    }
    return text.substring(from, to);
  }

  /** A column's name, as names are compared. */
  public static String name(String name) {
    return trim(name).toLowerCase(Locale.ROOT);
  }

  private static boolean isBlank(char c) {
    return Character.isWhitespace(c)
        || Character.isSpaceChar(c)
        || Character.getType(c) == Character.FORMAT;
  }

  /** Decimal degrees, with a point or a comma, and a sign or a compass letter on either side. */
  public static BigDecimal degrees(String field, String text) {
    if (isBareDecimal(text)) {
      return new BigDecimal(text);
    }
    Matcher parts = DEGREES.matcher(plain(text));
    if (!parts.matches() || !(parts.group(1).isEmpty() || parts.group(3).isEmpty())) {
      throw notDegrees(field, '"' + text + '"');
    }
    BigDecimal value = new BigDecimal(parts.group(2).replace(',', '.'));
    String letter = parts.group(1) + parts.group(3);
    if (letter.isEmpty()) {
      return value;
    } else if (value.signum() < 0) {
      throw new IllegalArgumentException(
          "%s takes a sign or a compass letter, not both, got \"%s\"".formatted(field, text));
    }
    return isNegative(field, letter, text) ? value.negate() : value;
  }

  /** Such as -13.4. Nearly all degrees are, and the pattern would be a tenth of an import. */
  public static boolean isBareDecimal(String text) {
    int point = text.indexOf('.');
    int digits = 0;
    for (int at = text.startsWith("-") ? 1 : 0; at < text.length(); at++) {
      if (text.charAt(at) >= '0' && text.charAt(at) <= '9') {
        digits++;
      } else if (at != point) {
        return false;
      }
    }
    return digits > 0;
  }

  /** Degrees whose compass letter or word stands apart. A sign may say the same again. */
  public static BigDecimal degrees(String field, String text, String compass) {
    BigDecimal value = degrees(field, text);
    String both = text + " " + compass;
    if (!COMPASS.matcher(trim(compass)).matches()) {
      throw notDegrees(field, '"' + both + '"');
    } else if (isNegative(field, trim(compass).substring(0, 1), both)) {
      return value.abs().negate();
    } else if (value.signum() < 0) {
      throw new IllegalArgumentException(
          "the sign and the compass letter of %s disagree, got \"%s\"".formatted(field, both));
    }
    return value;
  }

  private static boolean isNegative(String field, String letter, String text) {
    int at = (field.equals("lat") ? "NnSs" : "EeWw").indexOf(letter);
    if (at < 0) {
      throw new IllegalArgumentException(
          "%s cannot be \"%s\"; are latitude and longitude swapped?".formatted(field, text));
    }
    return at >= 2;
  }

  /** Whether the text has the form of degrees, of latitude or of longitude. */
  public static boolean isDegrees(String text) {
    return DEGREES.matcher(plain(text)).matches();
  }

  public static IllegalArgumentException notDegrees(String field, String got) {
    return new IllegalArgumentException(
        field + " must be decimal degrees such as 52.52, got " + got);
  }

  /** A whole number, which a spreadsheet may have saved as 5.0. */
  public static int whole(String field, String text) {
    Matcher parts = WHOLE.matcher(plain(text));
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "%s must be a whole number, got \"%s\"".formatted(field, text));
    }
    return Integer.parseInt(parts.group(1));
  }

  /** A truth value, as programs and databases write it. */
  public static boolean truth(String field, String text) {
    return switch (plain(text).toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default ->
          throw new IllegalArgumentException(
              "%s must be true or false, got \"%s\"".formatted(field, text));
    };
  }

  /** Users' text with no control characters, so that it cannot drive the terminal. */
  public static String printable(String text) {
    return UNPRINTABLE_RUN.matcher(text).replaceAll(" ");
  }

  /** Without wide digits, a spreadsheet's apostrophe for text, or a typesetter's minus. */
  public static String plain(String text) {
    String plain = Normalizer.normalize(trim(text), Normalizer.Form.NFKC);
    return plain.substring(plain.startsWith("'") ? 1 : 0).replace('−', '-').replace('–', '-');
  }
}
