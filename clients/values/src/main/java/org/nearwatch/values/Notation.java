package org.nearwatch.values;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Reads values as exports write them. What they leave open, the user must say. */
public final class Notation {
  public enum Decimal {
    POINT,
    COMMA
  }

  public enum Dates {
    DMY,
    MDY,
    YMD,
    SECONDS,
    MILLISECONDS,
    SPREADSHEET
  }

  public enum IdForm {
    TEXT
  }

  private static final Pattern WITH_POINT = amount("[,' ’]", "\\.");
  private static final Pattern WITH_COMMA = amount("[.' ’]", ",");

  /** A double has no more. A longer number is a code, such as a serial number. */
  private static final int MOST_DIGITS = 15;

  /** A sign such as € or R$, a code such as USD, or a usual short form. */
  private static final String CURRENCY =
      Currency.getAvailableCurrencies().stream()
          .map(Currency::getCurrencyCode)
          .sorted()
          .collect(
              joining(
                  "|",
                  "(?:(?:US|CA|AU|NZ|HK|MX|NT|[ACRS]) ?\\$|[\\p{Sc}&&[^¢]]|",
                  "|(?iu:euros?|eur|usd|kr|zł|kč|fr|lei|rs|rp|руб|грн|лв)\\.?|Ft|TL|[円元원])"));

  private static final Pattern WITH_CURRENCY =
      Pattern.compile(
          "(-?)(%s?) ?\\+?(-?[.,]?\\d[\\d.,' ’]*?(?:[eE][-+]\\d\\d?)?)(?:[.,]--?)? ?(%1$s?)"
              .formatted(CURRENCY));

  /** India groups by two digits above the thousands. */
  private static final Pattern LAKHS = Pattern.compile("\\d\\d?(?:,\\d\\d)+,\\d{3}(?:\\.\\d+)?");

  /** Far more than any amount has. It bounds what the patterns cost. */
  private static final int MOST_CHARS = 64;

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal mark of a table's amounts, for those like 1,299 and 1.299.")
  public @Nullable Decimal decimal;

  @Option(
      names = "--zone",
      description = "The time zone of expiries that name none, such as UTC or Europe/Berlin.")
  public @Nullable ZoneId zone;

  @Option(
      names = "--dates",
      paramLabel = "FORM",
      description =
          "How to read expiries that do not show it: dmy, mdy, ymd, seconds, milliseconds or"
              + " spreadsheet.")
  public @Nullable Dates dates;

  @Option(
      names = "--ids",
      paramLabel = "text",
      description = "Take ids as they stand, even those like NA, 71.0 or 4.1E+12.")
  public @Nullable IdForm ids;

  @Option(
      names = "--missing",
      paramLabel = "MARK",
      split = ",",
      description = "What a table has for a missing value, such as NA; '' if all such are text.")
  public @Nullable List<String> missing;

  private static Pattern amount(String between, String mark) {
    return Pattern.compile(
        "(?:\\p{Sc} ?)?(-?)\\p{Sc}?(0|[1-9]\\d*|[1-9]\\d{0,2}(?:%s\\d{3})+)(?:%s(\\d+))?([eE][-+]\\d{1,2})?(?: ?\\p{Sc})?"
            .formatted(between, mark));
  }

  /**
   * The number in a text such as {@code 80}, {@code 79,90 €} or {@code $1,299.00}. It is null for
   * any other text, and for a code such as {@code 01067}.
   *
   * @throws IllegalArgumentException if its mark could be a decimal one, or stand between thousands
   */
  public @Nullable BigDecimal amountOf(String name, String text) {
    return amountOf(name, text, Typed.plain(text));
  }

  private @Nullable BigDecimal amountOf(String name, String text, String plain) {
    if (plain.length() > MOST_CHARS || plain.contains("¢")) {
      return null;
    }
    BigDecimal byPoint = read(WITH_POINT.matcher(plain));
    BigDecimal byComma = read(WITH_COMMA.matcher(plain));
    if (byPoint == null || byComma == null || byPoint.compareTo(byComma) == 0) {
      return byPoint == null ? byComma : byPoint;
    } else if (decimal == null) {
      throw new IllegalArgumentException(
          "%s could be %s or %s, got \"%s\"; add --decimal point or --decimal comma"
              .formatted(name, byPoint, byComma, text));
    }
    return decimal == Decimal.POINT ? byPoint : byComma;
  }

  private static @Nullable BigDecimal read(Matcher parts) {
    if (!parts.matches()) {
      return null;
    }
    var number = new StringBuilder();
    parts.group(2).chars().filter(Character::isDigit).forEach(number::appendCodePoint);
    if (number.length() > MOST_DIGITS) {
      return null;
    }
    number.insert(0, parts.group(1)).append(parts.group(3) == null ? "" : "." + parts.group(3));
    return new BigDecimal(number + (parts.group(4) == null ? "" : parts.group(4)));
  }

  /**
   * The same as {@link #amountOf}, in a column that is known to hold numbers. So it also takes
   * {@code 79.90 USD}, {@code Fr. 80.-}, {@code .5} and {@code 007}.
   */
  public @Nullable BigDecimal numberIn(String name, String text) {
    Matcher parts = withCurrency(text);
    if (parts == null) {
      return null;
    }
    String digits =
        (parts.group(1) + parts.group(3))
            .replaceFirst("^(-?)0+(?=\\d)", "$1")
            .replaceFirst("^(-?)(?=[.,])", "$1\\0");
    return amountOf(name, text, LAKHS.matcher(digits).matches() ? digits.replace(",", "") : digits);
  }

  /** Whether it is a number with its currency. A model such as TOP10 is none. */
  public static boolean isMoney(String text) {
    return !currencyIn(text).isEmpty() && !text.matches("[A-Za-z0-9]*+");
  }

  /** Empty unless the text is an amount that has one. */
  public static String currencyIn(String text) {
    Matcher parts = Typed.isBareDecimal(text) ? null : withCurrency(text);
    return parts == null ? "" : parts.group(2) + parts.group(4);
  }

  private static @Nullable Matcher withCurrency(String text) {
    Matcher parts = WITH_CURRENCY.matcher(Typed.plain(text));
    return text.length() <= MOST_CHARS && parts.matches() ? parts : null;
  }

  /** See {@link Times#read}. */
  public @Nullable String timeOf(String name, String text) {
    return new Times(name, text, dates, zone).read();
  }
}
