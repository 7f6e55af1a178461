package org.nearwatch.values;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.values.Notation.Dates;

/**
 * Reads one expiry, if it can be read in one way only.
 *
 * @param name its column
 * @param dates what the user has said of dates that do not show their form
 * @param zone the same for their zone
 */
record Times(String name, String text, @Nullable Dates dates, @Nullable ZoneId zone) {
  private static final Pattern NEVER =
      Pattern.compile("NEVER|\\+?INF(?:INITY)?|(?:0|-1)(?:\\.0++)?|(?:0000-00|1900-01)-00.*");

  /**
   * Where the clocks of Go and .NET, Windows, SQL Server, spreadsheets and Unix begin. A program
   * that has no time to give writes its zero, in any zone.
   */
  private static final Set<LocalDate> ZEROES =
      Set.of(
          LocalDate.of(1, 1, 1),
          LocalDate.of(1601, 1, 1),
          LocalDate.of(1753, 1, 1),
          LocalDate.of(1899, 12, 30),
          LocalDate.of(1900, 1, 1),
          LocalDate.of(1904, 1, 1),
          LocalDate.EPOCH);

  private static final LocalDate SPREADSHEET_ZERO = LocalDate.of(1899, 12, 30);
  private static final LocalTime END_OF_DAY = LocalTime.of(23, 59, 59);

  private static final Pattern COUNT = Pattern.compile("-?\\d{1,19}(?:\\.\\d{1,20})?");
  private static final Pattern COMPACT =
      Pattern.compile(
          "(20\\d\\d|2999|9999|1970|1900|0001)([01]\\d)([0-3]\\d)(?:T?(\\d\\d)(\\d\\d)(\\d\\d)(Z?))?");

  private static final String MONTH =
      "(?:JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)[A-Z]{0,6}+";
  private static final String GAP = "(?:[-/ ]|[.,年月] ?)";

  private static final Pattern TIME =
      Pattern.compile(
          "(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]{0,6}+,? )?"
              + "(?<a>\\d{1,4}|%s)%s(?<b>\\d\\d?|%1$s)%2$s(?<c>\\d{4}|\\d\\d?)[.日]?"
                  .formatted(MONTH, GAP)
              + "(?:(?:T|,? ++)(?<hour>\\d\\d?)(?<rest>:\\d\\d(?::\\d\\d(?:[.,]\\d{1,9})?)?)"
              + " ?(?<half>[AP]M(?![A-Z]))?"
              + " ?(?:(?:GMT|UTC)?(?<offset>Z|[-+]\\d\\d(?::?\\d\\d)?)(?: ?[\\[(].*| [A-Z]{3,5})?"
              + "|(?<zone>[A-Z][\\w/-]++))?)?");

  /**
   * The time as RFC 3339 has it, or null if it means never. A day without a time lasts to its end.
   *
   * @throws IllegalArgumentException if it is no time, or could be several
   */
  @Nullable String read() {
    String plain = Typed.plain(text).toUpperCase(Locale.ROOT);
    if (NEVER.matcher(plain).matches()) {
      return null;
    }
    try {
      Matcher compact = COMPACT.matcher(plain);
      ZonedDateTime time;
      if (compact.matches()) {
        time =
            written(compact.replaceAll(compact.start(4) < 0 ? "$1-$2-$3" : "$1-$2-$3T$4:$5:$6$7"));
      } else {
        time = COUNT.matcher(plain).matches() ? counted(new BigDecimal(plain)) : written(plain);
      }
      if (time == null) {
        return null;
      } else if (time.getYear() <= LocalDate.EPOCH.getYear() || time.getYear() > 9999) {
        throw mistake("cannot be in the year " + time.getYear(), "; mend it, or leave it empty");
      }
      return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time);
    } catch (DateTimeException | ArithmeticException | NumberFormatException e) {
      throw notATime();
    }
  }

  private @Nullable ZonedDateTime counted(BigDecimal count) {
    if (dates == Dates.SPREADSHEET) {
      long seconds =
          count
              .multiply(BigDecimal.valueOf(86_400))
              .setScale(0, RoundingMode.HALF_UP)
              .longValueExact();
      LocalDateTime time = SPREADSHEET_ZERO.atStartOfDay().plusSeconds(seconds);
      return (seconds % 86_400 == 0 ? time.with(END_OF_DAY) : time).atZone(givenZone());
    }
    if (Stream.of(0, 3)
        .anyMatch(
            decimals -> count.signum() < 0 && isZero(since1970(count, decimals).toLocalDate()))) {
      return null;
    }
    // From 2001 to 2286, seconds have 10 digits, and each finer unit has 3 more.
    int decimals = count.precision() - count.scale() - 10;
    if (dates == Dates.SECONDS || dates == Dates.MILLISECONDS) {
      decimals = dates == Dates.SECONDS ? 0 : 3;
    } else if (decimals < 0 || decimals % 3 != 0) {
      throw mistake(
          "is a number that does not show what it counts",
          "; add --dates seconds or --dates milliseconds for those since 1970, or --dates"
              + " spreadsheet for days since 1900");
    }
    return since1970(count, decimals);
  }

  private static ZonedDateTime since1970(BigDecimal count, int decimals) {
    long millis =
        count.movePointLeft(decimals - 3).setScale(0, RoundingMode.CEILING).longValueExact();
    return Instant.ofEpochMilli(millis).atZone(ZoneOffset.UTC);
  }

  private @Nullable ZonedDateTime written(String plain) {
    Matcher parts = TIME.matcher(plain);
    if (!parts.matches()) {
      throw notATime();
    }
    LocalDate day = day(parts.group("a"), parts.group("b"), parts.group("c"));
    if (isZero(day)) {
      return null;
    }
    LocalDateTime time = day.atTime(parts.group("hour") == null ? END_OF_DAY : timeOfDay(parts));
    if (parts.group("offset") != null) {
      return time.atZone(ZoneOffset.of(parts.group("offset")));
    }
    return time.atZone(
        parts.group("zone") == null ? givenZone() : zoneCalled(parts.group("zone"), time));
  }

  private static boolean isZero(LocalDate day) {
    return Stream.of(day.minusDays(1), day, day.plusDays(1)).anyMatch(ZEROES::contains);
  }

  private LocalDate day(String a, String b, String c) {
    Dates order = orderOf(a, b, c);
    if (order == Dates.YMD) {
      return date(a, b, c);
    } else if (order == Dates.DMY) {
      return date(c, b, a);
    } else if (order == Dates.MDY) {
      return date(c, a, b);
    }
    throw mistake(
        "does not show which part is the day", "; add --dates dmy, --dates mdy or --dates ymd");
  }

  private @Nullable Dates orderOf(String a, String b, String c) {
    if (isWord(a)) {
      return Dates.MDY;
    } else if (a.length() > 2) {
      return Dates.YMD;
    } else if (c.length() < 4) {
      return dates;
    } else if (isWord(b)) {
      return Dates.DMY;
    } else if (dates == Dates.DMY || dates == Dates.MDY) {
      return dates;
    }
    int first = Integer.parseInt(a);
    int second = Integer.parseInt(b);
    return (first > 12 || first == second) ? Dates.DMY : second > 12 ? Dates.MDY : null;
  }

  private static LocalDate date(String year, String month, String day) {
    return LocalDate.of(
        Integer.parseInt(year) + (year.length() == 2 ? 2000 : 0),
        Stream.of(Month.values())
            .filter(each -> each.name().startsWith(month))
            .findAny()
            .orElseGet(() -> Month.of(Integer.parseInt(month))),
        Integer.parseInt(day));
  }

  private static boolean isWord(String part) {
    return Character.isLetter(part.charAt(0));
  }

  private LocalTime timeOfDay(Matcher parts) {
    int hour = Integer.parseInt(parts.group("hour"));
    if (parts.group("half") != null) {
      if (hour < 1 || hour > 12) {
        throw notATime();
      }
      hour = hour % 12 + (parts.group("half").equals("PM") ? 12 : 0);
    }
    return LocalTime.parse("00" + parts.group("rest").replace(',', '.')).withHour(hour);
  }

  /** Several zones share a short name such as CST or IST, so the user must say which it is. */
  private ZoneId zoneCalled(String given, LocalDateTime time) {
    if (given.equals("UTC") || given.equals("GMT")) {
      return ZoneOffset.UTC;
    } else if (given.contains("/")) {
      String plain = Typed.plain(text);
      return ZoneId.of(plain.substring(plain.length() - given.length()));
    } else if (zone != null
        && DateTimeFormatter.ofPattern("zzz", Locale.US).format(time.atZone(zone)).equals(given)) {
      return zone;
    }
    throw mistake(
        "has only the short name of a time zone", "; say which it is, as in --zone Europe/Berlin");
  }

  private ZoneId givenZone() {
    if (zone == null) {
      throw mistake("names no time zone", "; add one, as in --zone UTC");
    }
    return zone;
  }

  private IllegalArgumentException notATime() {
    return mistake("must be a time such as 2030-01-31T18:00:00Z", "");
  }

  private IllegalArgumentException mistake(String what, String cure) {
    return new IllegalArgumentException("%s %s, got \"%s\"%s".formatted(name, what, text, cure));
  }
}
