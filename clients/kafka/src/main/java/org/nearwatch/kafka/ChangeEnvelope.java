package org.nearwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Optional;
import org.apache.kafka.connect.errors.DataException;

/** Takes the row out of what a database's change feed wraps it in. */
final class ChangeEnvelope {
  private ChangeEnvelope() {}

  /**
   * The row as it now is, or none if it was deleted. A value that is no envelope is its own row.
   */
  static Optional<JsonNode> rowOf(JsonNode value) {
    boolean hasOp = value.has("op") || value.has("op_type");
    if (hasOp && !value.has("lat") && (value.has("after") || value.has("before"))) {
      // Debezium's or GoldenGate's.
      return after(value.path(value.has("op") ? "op" : "op_type"), value.path("after"));
    } else if (!value.has("lat") && value.has("table") && value.has("type") && value.has("data")) {
      // Maxwell's.
      return after(value.get("type"), value.get("data"));
    }
    return value.hasNonNull("__op") ? after(value.get("__op"), value) : Optional.of(value);
  }

  private static Optional<JsonNode> after(JsonNode operation, JsonNode row) {
    return switch (operation.asText().toLowerCase(Locale.ROOT)) {
      case "d", "delete" -> Optional.empty();
      case "c", "r", "u", "i", "insert", "update", "bootstrap-insert" ->
          Optional.of(row.isTextual() ? ConnectJson.parsed(row.asText()) : row);
      default -> throw new DataException("the operation " + operation + " is no change of one row");
    };
  }
}
