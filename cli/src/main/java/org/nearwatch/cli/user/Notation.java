package org.nearwatch.cli.user;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Reads amounts and times as exports write them. What they leave open, the user must say. */
final class Notation {
  enum Decimal {
    POINT,
    COMMA
  }

  private static final Pattern WITH_POINT = amount("[,' ’]", "\\.");
  private static final Pattern WITH_COMMA = amount("[.' ’]", ",");

  /** A double has no more. A longer number is a code, such as a serial number. */
  private static final int MOST_DIGITS = 15;

  private static final Pattern TIME =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d)(?:[T ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?)"
              + " ?(Z|UTC|GMT|[-+]\\d\\d(?::?\\d\\d)?)?)?");

  @Option(
      names = "--decimal",
      paramLabel = "point|comma",
      description = "The decimal mark of a table's amounts, for those like 1,299 and 1.299.")
  @Nullable Decimal decimal;

  @Option(
      names = "--zone",
      description = "The time zone of expiries that name none, such as UTC or Europe/Berlin.")
  @Nullable ZoneId zone;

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
  @Nullable BigDecimal amountOf(String name, String text) {
    String plain = Typed.plain(text);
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

  /** A time as RFC 3339 has it. A day without a time lasts to its end. */
  String timeOf(String name, String text) {
    Matcher parts = TIME.matcher(Typed.plain(text).toUpperCase(Locale.ROOT));
    String mistake = "%s must be a time such as 2030-01-31T18:00:00Z, got \"%s\"";
    if (!parts.matches()) {
      throw new IllegalArgumentException(mistake.formatted(name, text));
    }
    try {
      ZoneId in = parts.group(3) == null ? zone : ZoneId.of(parts.group(3));
      if (in == null) {
        throw new IllegalArgumentException(
            "%s names no time zone, got \"%s\"; add one, as in --zone UTC".formatted(name, text));
      }
      LocalDate day = LocalDate.parse(parts.group(1));
      LocalDateTime time =
          parts.group(2) == null
              ? day.atTime(23, 59, 59)
              : day.atTime(LocalTime.parse(parts.group(2)));
      return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atZone(in));
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(mistake.formatted(name, text), e);
    }
  }
}
