package org.nearwatch.importer;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.values.Missing;
import org.nearwatch.values.Notation;
import org.nearwatch.values.Typed;

/** Knows what spreadsheets, data frames and failed lookups leave in place of an id. */
final class Ids {
  static final String CURE = "mend the export, or if it is meant so, add --ids text";

  /** Such as 4.00638E+12, 1e+05 or 71.0. A bare 12e345 may be hexadecimal. */
  private static final Pattern FLOAT =
      Pattern.compile("\\d(?:[.,]\\d++[eE]\\+?|[eE]\\+)\\d{1,3}|\\d++\\.0");

  /** A spreadsheet makes these of 3-12 or MAR1. */
  private static final Pattern DATE =
      Pattern.compile(
          "\\d\\d?-(?:%s)|(?:%1$s)-\\d\\d"
              .formatted("Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec"));

  private static final Pattern NUMBER = Pattern.compile("\\+?\\d{1,40}(?:\\.\\d{1,40})?");
  private static final Pattern THOUSANDS = Pattern.compile("(?<=\\d)(?=(?:\\d{3})+$)");
  private static final int SPREADSHEET_DIGITS = 15;

  private Ids() {}

  /** Whether a gateway would take it for a post's id. */
  static boolean canBeStored(String id) {
    try {
      return WriteParser.storedId(id).length > 0;
    } catch (Problem _) {
      return false;
    }
  }

  /** An id, a key or an owner, unless the text seems to stand in the place of one. */
  static String idOf(Notation notation, String name, String text) {
    String meaning = notation.ids == null ? otherMeaningOf(text) : null;
    if (meaning != null) {
      throw new IllegalArgumentException(
          "%s is \"%s\", which looks like %s; %s".formatted(name, text, meaning, CURE));
    }
    return text;
  }

  /** What the text seems to be, or null if it may well be an id. */
  static @Nullable String otherMeaningOf(String text) {
    String plain = Typed.trim(text);
    if (Missing.isMark(plain) || Missing.isError(plain)) {
      return "a mark for a missing value";
    } else if (FLOAT.matcher(plain).matches()) {
      return "an id that a spreadsheet or a data frame took for a number";
    }
    return DATE.matcher(plain).matches() ? "an id that a spreadsheet took for a date" : null;
  }

  /** What such programs make of this id, where the result does not show it. */
  static List<String> mangledForms(String id) {
    List<String> forms = new ArrayList<>(List.of("'" + id, "=\"" + id + "\"", "b'" + id + "'"));
    if (NUMBER.matcher(id).matches() && !FLOAT.matcher(id).matches()) {
      var exact = new BigDecimal(id);
      for (BigDecimal value :
          List.of(
              exact,
              exact.round(new MathContext(SPREADSHEET_DIGITS, RoundingMode.DOWN)),
              exact.round(new MathContext(SPREADSHEET_DIGITS, RoundingMode.HALF_UP)),
              BigDecimal.valueOf(exact.doubleValue()),
              new BigDecimal(exact.doubleValue()))) {
        forms.add(value.stripTrailingZeros().toPlainString());
      }
      for (String between : List.of(",", ".", " ", "\u00a0", "\u202f", "'")) {
        forms.add(THOUSANDS.matcher(exact.toPlainString()).replaceAll(between));
      }
      for (String decimals : List.of(",0", ".00", ",00", ".000000")) {
        forms.add(exact.toPlainString() + decimals);
      }
    }
    forms.removeIf(id::equals);
    return forms;
  }
}
