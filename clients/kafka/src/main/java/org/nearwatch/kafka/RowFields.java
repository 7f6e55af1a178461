package org.nearwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.connect.errors.DataException;
import org.nearwatch.values.Typed;

/** Looks into a record's row. */
final class RowFields {
  /**
   * Debezium's word for a long value that did not change: as text, in Base64, as a list of its
   * bytes, and as the UUID that is made of those.
   */
  private static final Pattern UNSENT =
      Pattern.compile(
          "__debezium_unavailable_value|X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1"
              + "|\\[95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,"
              + "|b68a35a7-17ad-35b3-af2a-ae46edb4545a");

  private RowFields() {}

  /** As the importer finds a column: in any case, or by a path such as {@code price.amount}. */
  static JsonNode find(JsonNode row, String name) {
    if (row.has(name)) {
      return row.get(name);
    }
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      if (member.getKey().equalsIgnoreCase(name)) {
        return member.getValue();
      }
    }
    int dot = name.indexOf('.');
    if (dot < 0) {
      return MissingNode.getInstance();
    }
    JsonNode holder = find(row, name.substring(0, dot));
    if (holder.isTextual() && sent(name, holder).asText().stripLeading().startsWith("{")) {
      // A database's JSON column, with no schema to say so.
      holder = ConnectJson.parsed(holder.asText());
    }
    return find(holder, name.substring(dot + 1));
  }

  static boolean isUnsent(JsonNode value) {
    return UNSENT.matcher(value.isContainerNode() ? value.toString() : value.asText()).find();
  }

  static JsonNode sent(String name, JsonNode value) {
    if (isUnsent(value)) {
      throw new DataException(
          name
              + " was unavailable to the change feed; have the database send whole rows, as with"
              + " REPLICA IDENTITY FULL");
    }
    return value;
  }

  static boolean isAbsent(JsonNode value) {
    return value.isMissingNode()
        || value.isNull()
        || (value.isTextual() && Typed.trim(value.asText()).isEmpty());
  }
}
