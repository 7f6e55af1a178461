package org.nearwatch.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.text.Normalizer;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;

/**
 * What a row would change in its live post. Exporters respell values and reorder members from one
 * night to the next, and none of that is a change.
 */
final class Difference {
  /**
   * One field, or one member of {@code data} or {@code attributes}.
   *
   * @param doubt there if it is a change only as far as a number's spelling is one
   */
  record Change(
      String field,
      String name,
      JsonNode now,
      JsonNode before,
      DecimalColumns.@Nullable Open doubt) {
    boolean isOfData() {
      return field.equals("data");
    }
  }

  private static final Pattern TRUTH = Pattern.compile("(?i)true|false");

  /** Any double can be written in this many. */
  private static final int DIGITS_OF_A_DOUBLE = 17;

  final List<Change> changes = new ArrayList<>();

  private final DecimalColumns decimals;

  /** Of the value that is being compared. */
  private DecimalColumns.@Nullable Open doubt;

  Difference(ObjectNode row, ObjectNode live, DecimalColumns decimals) {
    this.decimals = decimals;
    JsonNode now = treeOf(row);
    JsonNode before = treeOf(live);
    for (String field : namesIn(now, before)) {
      JsonNode one = now.path(field);
      JsonNode other = before.path(field);
      if (hasMembers(one) && hasMembers(other)) {
        for (String name : namesIn(one, other)) {
          compare(field, name, one.path(name), other.path(name));
        }
      } else {
        compare(field, field, one, other);
      }
    }
  }

  /** Whether the row is the live post with the end of one value missing. */
  boolean mayBeACut() {
    return changes.size() == 1
        && spelled(changes.getFirst().before()).startsWith(spelled(changes.getFirst().now()));
  }

  private static String spelled(JsonNode value) {
    return value.isArray()
        ? String.join(",", value.valueStream().map(JsonNode::asText).toList())
        : value.asText();
  }

  private void compare(String field, String name, JsonNode now, JsonNode before) {
    doubt = null;
    boolean isSame =
        now.equals(before)
            || switch (field) {
              case "lat", "lon" -> now.isNumber() && e7(now) == e7(before);
              case "keywords" -> sorted(now).equals(sorted(before));
              case "expires_at" -> isSameTime(now.asText(), before.asText());
              case "text" -> plain(now.asText()).equals(plain(before.asText()));
              // Filters compare texts byte for byte.
              case "attributes" ->
                  (now.isArray() && before.isArray())
                      ? isAmong(now, before, Difference::isSameValue)
                          && isAmong(before, now, (old, fresh) -> isSameValue(fresh, old))
                      : isSameValue(now, before);
              default -> isSameData(name, now, before);
            };
    if (!isSame || doubt != null) {
      changes.add(new Change(field, name, now, before, isSame ? doubt : null));
    }
  }

  /** No filter sees the order of a list, which a database may change from night to night. */
  private static boolean isAmong(
      JsonNode list, JsonNode other, BiPredicate<JsonNode, JsonNode> isSame) {
    return list.valueStream()
        .allMatch(one -> other.valueStream().anyMatch(each -> isSame.test(one, each)));
  }

  private static boolean isSameValue(JsonNode now, JsonNode before) {
    return now.equals(before) || isSameNumber(now, before) || isSpoiled(now, before);
  }

  /**
   * A text that has only lost its plain form. The way back is an edit, since it mends filters. So
   * is 2.0 for 2, which may be an engine or a version.
   */
  private static boolean isSpoiled(JsonNode now, JsonNode before) {
    return now.isTextual()
        && plain(now.asText()).replaceFirst("^(\\d{3,})\\.0$", "$1").equals(before.textValue());
  }

  private boolean isSameData(String name, JsonNode one, JsonNode other) {
    if (one.isObject() && other.isObject()) {
      return namesIn(one, other).stream()
          .allMatch(member -> isSameData(member, one.path(member), other.path(member)));
    } else if (one.isArray() && other.isArray()) {
      return one.size() == other.size()
          && IntStream.range(0, one.size())
              .allMatch(at -> isSameData(name, one.get(at), other.get(at)));
    } else if (one.isTextual() && other.isTextual()) {
      return isSameCell(name, plain(one.asText()), plain(other.asText()));
    }
    return one.equals(other) || isSameNumber(one, other) || (isNone(one) && isNone(other));
  }

  private boolean isSameCell(String name, String one, String other) {
    if (one.equals(other)) {
      return true;
    }
    DecimalColumns.Verdict verdict = decimals.compare(name, one, other);
    if (verdict instanceof DecimalColumns.Open open) {
      doubt = open;
      return true;
    } else if (verdict == DecimalColumns.Known.SAME) {
      return true;
    } else if (one.startsWith("{") && other.startsWith("{")) {
      try {
        return isSameData(name, Json.parse(one, Json::tree), Json.parse(other, Json::tree));
      } catch (IOException _) {
        return false;
      }
    } else if (isSameTime(one.replace(' ', 'T'), other.replace(' ', 'T'))) {
      return true;
    }
    return TRUTH.matcher(one).matches() && one.equalsIgnoreCase(other);
  }

  private static boolean isSameNumber(JsonNode one, JsonNode other) {
    return one.isNumber()
        && other.isNumber()
        && (one.decimalValue().compareTo(other.decimalValue()) == 0
            || (mayBeADouble(one) && mayBeADouble(other) && one.asDouble() == other.asDouble()));
  }

  /** Some programs write 79.9 as 79.900000000000006. */
  private static boolean mayBeADouble(JsonNode number) {
    return number.decimalValue().precision() <= DIGITS_OF_A_DOUBLE
        && Math.abs(number.asDouble()) < 0x1p53;
  }

  static boolean isSameTime(String one, String other) {
    try {
      return OffsetDateTime.parse(one).isEqual(OffsetDateTime.parse(other));
    } catch (DateTimeParseException _) {
      return false;
    }
  }

  private static long e7(JsonNode degrees) {
    return Math.round(degrees.asDouble() * 1e7);
  }

  private static List<String> sorted(JsonNode keywords) {
    return keywords.valueStream().map(each -> plain(each.asText())).sorted().toList();
  }

  /** With one form of line break and of each accented letter. */
  private static String plain(String text) {
    return Normalizer.normalize(text.strip().replace("\r\n", "\n"), Normalizer.Form.NFC);
  }

  private static boolean isNone(JsonNode value) {
    return value.isMissingNode() || value.isNull();
  }

  private static boolean hasMembers(JsonNode value) {
    return value.isObject() || value.isMissingNode();
  }

  private static Set<String> namesIn(JsonNode one, JsonNode other) {
    Set<String> names = new LinkedHashSet<>();
    one.fieldNames().forEachRemaining(names::add);
    other.fieldNames().forEachRemaining(names::add);
    return names;
  }

  /** Missing if the row has none, or is one that is rejected when it is sent. */
  static JsonNode dataOf(ObjectNode row) {
    try {
      return row.has("data") ? treeOf(row).path("data") : MissingNode.getInstance();
    } catch (IllegalArgumentException _) {
      return MissingNode.getInstance();
    }
  }

  /** The fields hold their JSON as it was spelled. */
  private static JsonNode treeOf(ObjectNode fields) {
    try {
      return Json.parse(Json.line(fields), Json::tree);
    } catch (IOException e) {
      throw new IllegalArgumentException("a value is far too long, or nested too deep", e);
    }
  }
}
