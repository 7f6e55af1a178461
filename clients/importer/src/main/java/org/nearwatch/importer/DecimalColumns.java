package org.nearwatch.importer;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.nearwatch.values.AttributeColumns;
import org.nearwatch.values.Notation;

/**
 * Tells the areas 72.50 and 72.5, which are the same, from the versions 1.10 and 1.1. Only the user
 * or the column's name can, since the cells are alike. See journal/bug-last-zero-alerts.md.
 */
final class DecimalColumns {
  /** What two different texts of one column are to each other. */
  sealed interface Verdict {}

  enum Known implements Verdict {
    SAME,
    DIFFERENT
  }

  record Open(String column, String question) implements Verdict {}

  private static final Pattern NUMBER = Pattern.compile("-?(?:0|[1-9]\\d{0,14})(?:[.,]\\d{1,30})?");

  /** A data frame writes a whole column so, once one of its cells is empty or has decimals. */
  private static final Pattern WHOLE = Pattern.compile("-?\\d+(?:[.,]00?)?");

  private static final Pattern CODE =
      Pattern.compile(
          "(?i).*(?:version|firmware|release|revision).*"
              + "|(?:.*[ _.-])?(?:ver|rev|os|build|model|code|sku|id|no|nr|chapter|section)");

  private static final Pattern MEASURE =
      Pattern.compile(
          "(?iu)(?:.*[ _.-])?(?:area|weight|length|width|height|depth|distance|sqm|m2|kg|cm"
              + "|\\p{L}*(?:fläche|gewicht))(?:[ _.-].*)?");

  private enum Kind {
    NUMBER,
    TEXT,
    UNKNOWN
  }

  private final List<String> numbers;
  private final List<String> texts;
  private final Notation notation;

  DecimalColumns(List<String> numbers, List<String> texts, Notation notation) {
    this.numbers = numbers.stream().map(ColumnMapping::plain).toList();
    this.texts = texts.stream().map(ColumnMapping::plain).toList();
    this.notation = notation;
    for (String name : this.numbers) {
      if (this.texts.contains(name)) {
        throw new IllegalArgumentException("--numbers and --texts both name " + name);
      }
    }
  }

  private Kind kindOf(String name) {
    if (numbers.contains(ColumnMapping.plain(name))) {
      return Kind.NUMBER;
    } else if (texts.contains(ColumnMapping.plain(name)) || CODE.matcher(name).matches()) {
      return Kind.TEXT;
    }
    return AttributeColumns.isPrice(name) || MEASURE.matcher(name).matches()
        ? Kind.NUMBER
        : Kind.UNKNOWN;
  }

  /** Whether it has a fraction, written as a text, in a column of which nothing is known. */
  boolean hasUnknownFraction(String name, JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .anyMatch(each -> hasUnknownFraction(each.getKey(), each.getValue()));
    } else if (value.isArray()) {
      return value.valueStream().anyMatch(each -> hasUnknownFraction(name, each));
    }
    String text = value.isTextual() ? value.textValue().strip() : "";
    return NUMBER.matcher(text).matches()
        && !WHOLE.matcher(text).matches()
        && kindOf(name) == Kind.UNKNOWN;
  }

  Verdict compare(String name, String now, String before) {
    if (!NUMBER.matcher(now).matches()
        || !NUMBER.matcher(before).matches()
        || valueOf(now).compareTo(valueOf(before)) != 0
        || texts.contains(ColumnMapping.plain(name))) {
      return Known.DIFFERENT;
    } else if (WHOLE.matcher(now).matches() && WHOLE.matcher(before).matches()) {
      return Known.SAME;
    }
    return switch (kindOf(name)) {
      case TEXT -> Known.DIFFERENT;
      case NUMBER -> compareNumbers(name, now, before);
      case UNKNOWN ->
          new Open(
              name,
              ("%s is \"%s\", and \"%s\" in the live post; add --numbers '%1$s' if that is no edit,"
                      + " or --texts '%1$s' if it is one")
                  .formatted(name, now, before));
    };
  }

  /** 80.000 may be 80, or a thousand times that. */
  private Verdict compareNumbers(String name, String now, String before) {
    try {
      return amountOf(name, now).compareTo(amountOf(name, before)) == 0
          ? Known.SAME
          : Known.DIFFERENT;
    } catch (IllegalArgumentException ambiguous) {
      return new Open(name, "to compare it with the live post, " + ambiguous.getMessage());
    }
  }

  private BigDecimal amountOf(String name, String number) {
    return Objects.requireNonNullElse(notation.amountOf(name, number), valueOf(number));
  }

  private static BigDecimal valueOf(String number) {
    return new BigDecimal(number.replace(',', '.'));
  }
}
