package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the areas 72.50 and 72.5, which are the same, from the versions 1.10 and 1.1. A program
 * respells a whole column, while an edit leaves the other cells as they were. See
 * journal/bug-last-zero-alerts.md.
 */
final class DecimalColumns {
  private static final Pattern NUMBER =
      Pattern.compile("-?(?:0|[1-9]\\d{0,14})(?:[.,](\\d{1,30}))?");
  private static final Pattern THOUSANDS = Pattern.compile("-?[1-9]\\d{0,2}[.,]\\d{3}");

  /** A data frame writes a whole column so, once one of its cells is empty or has decimals. */
  private static final Pattern WHOLE = Pattern.compile("-?\\d+(?:[.,]00?)?");

  private static final Pattern CODE =
      Pattern.compile(
          "(?i).*(?:version|firmware|release|revision).*"
              + "|(?:.*[ _.-])?(?:ver|rev|os|build|model|code|sku|id|no|nr|chapter|section)");

  /** Objects may each have members of their own, but memory is bounded. */
  private static final int MOST_COLUMNS = 10_000;

  private static final int UNEVEN = -1;

  /**
   * How all of a column's numbers are written.
   *
   * @param hasLastZero one has a needless zero that no data frame would write
   */
  private record Style(int places, boolean hasLastZero, boolean mayBeThousands) {
    static Style of(Matcher number) {
      String decimals = number.group(1) == null ? "" : number.group(1);
      return new Style(
          decimals.length(),
          decimals.length() > 1 && decimals.endsWith("0"),
          THOUSANDS.matcher(number.group()).matches());
    }

    Style and(Style other) {
      return new Style(
          places == other.places ? places : UNEVEN,
          hasLastZero || other.hasLastZero,
          mayBeThousands && other.mayBeThousands);
    }

    /** It drops all last zeroes, or gives every number as many places. */
    boolean isOfAProgram() {
      return !hasLastZero || (places != UNEVEN && !mayBeThousands);
    }
  }

  private final Map<String, Style> styles = new HashMap<>();

  /** Takes note of a row of today's export. */
  void see(ObjectNode row) {
    if (row.has("data")) {
      try {
        see("data", Difference.treeOf(row).path("data"));
      } catch (IllegalArgumentException _) {
        // The row is rejected when it is sent.
      }
    }
  }

  private void see(String name, JsonNode value) {
    if (value.isObject()) {
      value.forEachEntry(this::see);
    } else if (value.isArray()) {
      value.forEach(each -> see(name, each));
    } else if (value.isTextual() && (styles.size() < MOST_COLUMNS || styles.containsKey(name))) {
      Matcher number = NUMBER.matcher(value.textValue().strip());
      if (number.matches()) {
        styles.merge(name, Style.of(number), Style::and);
      }
    }
  }

  /** Whether two texts of this column are one number. */
  boolean areSame(String name, String now, String before) {
    if (!NUMBER.matcher(now).matches()
        || !NUMBER.matcher(before).matches()
        || valueOf(now).compareTo(valueOf(before)) != 0) {
      return false;
    } else if (WHOLE.matcher(now).matches() && WHOLE.matcher(before).matches()) {
      return true;
    }
    boolean mayBeThousands = THOUSANDS.matcher(now).matches();
    if (THOUSANDS.matcher(before).matches()) {
      // 1,500 for 1.500, or 80 for 80.000, may well mend a slip.
      if (mayBeThousands || AttributeColumns.isPrice(name)) {
        return false;
      }
    } else if (!mayBeThousands && AttributeColumns.isPrice(name)) {
      return true;
    }
    Style style = styles.get(name);
    return style != null && style.isOfAProgram() && !CODE.matcher(name).matches();
  }

  private static BigDecimal valueOf(String number) {
    return new BigDecimal(number.replace(',', '.'));
  }
}
