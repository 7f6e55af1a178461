package org.nearwatch.kafka;

import static org.nearwatch.kafka.RowFields.find;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.DataException;

/** Takes the row out of what a database's change feed wraps it in. */
final class ChangeEnvelope {
  /** What GoldenGate puts beside the columns of a flat row. */
  private static final List<String> OF_GOLDENGATE = List.of("table", "op_ts", "current_ts", "pos");

  private ChangeEnvelope() {}

  /**
   * The row as it now is, or none if it was deleted. A value that is no envelope is its own row.
   */
  static Optional<JsonNode> rowOf(JsonNode value) {
    if (hasImages(value)) {
      return after(value.path(value.has("op") ? "op" : "op_type"), value.path("after"));
    } else if (isMaxwells(value)) {
      JsonNode row = value.get("data");
      if (isDelete(value.get("type")) && row.size() > 1 && find(row, "lat").isMissingNode()) {
        // Maxwell writes all tables to one topic unless it is told otherwise.
        throw new DataException(
            "the deleted row of %s has no lat, so it is no listing; give the listings a topic of their own"
                .formatted(value.get("table")));
      }
      return after(value.get("type"), row);
    } else if (!RowFields.isAbsent(find(value, "__op"))) {
      return after(find(value, "__op"), value);
    } else if (value.has("op_type") && OF_GOLDENGATE.stream().anyMatch(value::has)) {
      return after(value.get("op_type"), value);
    }
    for (String name : List.of("op", "op_type", "__op_type", "_op")) {
      if (isDelete(find(value, name))) {
        throw new DataException(
            "%s is %s, which may be a delete; if it is the change's operation, rename it to __op, or else drop it"
                .formatted(name, find(value, name)));
      }
    }
    return Optional.of(value);
  }

  /** Debezium's or GoldenGate's. */
  private static boolean hasImages(JsonNode value) {
    return (value.has("op") || value.has("op_type"))
        && !value.has("lat")
        && (value.has("after") || value.has("before"));
  }

  private static boolean isMaxwells(JsonNode value) {
    return !value.has("lat") && value.has("table") && value.has("type") && value.has("data");
  }

  static boolean isEnvelope(JsonNode value) {
    return hasImages(value) || isMaxwells(value);
  }

  private static boolean isDelete(JsonNode operation) {
    return Stream.of("d", "delete").anyMatch(operation.asText()::equalsIgnoreCase);
  }

  private static Optional<JsonNode> after(JsonNode operation, JsonNode row) {
    if (isDelete(operation)) {
      return Optional.empty();
    }
    return switch (operation.asText().toLowerCase(Locale.ROOT)) {
      case "c", "r", "u", "i", "insert", "update", "bootstrap-insert" -> Optional.of(image(row));
      default -> throw new DataException("the operation " + operation + " is no change of one row");
    };
  }

  private static JsonNode image(JsonNode row) {
    return row.isTextual() ? ConnectJson.parsed(row.asText()) : row;
  }

  /**
   * Refuses an update that has changed the row's id, since it is one record, under one of the two.
   * A key need not name its column, so that is any which has the id, and none may have kept it.
   */
  static void refuseChangeOfId(String id, JsonNode value, JsonNode row) {
    JsonNode before = image(value.path(hasImages(value) ? "before" : "old"));
    String change = null;
    for (Map.Entry<String, JsonNode> column : row.properties()) {
      String now = ConnectJson.textOf(column.getValue());
      String name = column.getKey();
      String was = before.hasNonNull(name) ? ConnectJson.textOf(before.get(name)) : now;
      if (now.equals(id) && was.equals(id)) {
        return;
      } else if (now.equals(id) || was.equals(id)) {
        change = "%s from %s to %s".formatted(name, was, now);
      }
    }
    if (change != null) {
      throw new DataException(
          "the update changes the key's column %s; have the source send that as a delete and an insert"
              .formatted(change));
    }
  }

  /** The id in either form of Maxwell's keys, or else the key as it is. */
  static JsonNode withoutTable(JsonNode key) {
    if (key.isArray() && key.size() == 3 && key.get(2).isArray() && key.get(2).size() == 1) {
      return key.get(2).get(0);
    } else if (key.size() == 3 && key.has("database") && key.has("table")) {
      for (Map.Entry<String, JsonNode> member : key.properties()) {
        if (member.getKey().startsWith("pk.")) {
          return member.getValue();
        }
      }
    }
    return key;
  }
}
