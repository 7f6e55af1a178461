package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.nearwatch.cli.user.JsonSyntax.Members;

/** Makes a post's attributes of its columns. JSON's values keep their types; a table has none. */
final class AttributeColumns {
  private static final String AS_TEXT = ":text";

  /** It has the name that the user typed, since filters will spell it that way. */
  private record Attribute(String name, boolean isText) {}

  private final Map<String, Attribute> byColumn = new HashMap<>();
  private final Map<String, JsonNodeType> firstTypes = new HashMap<>();
  private final Notation notation;
  private final Consumer<String> notes;

  AttributeColumns(Notation notation, Consumer<String> notes) {
    this.notation = notation;
    this.notes = notes;
  }

  /** Takes {@code NAME} or {@code NAME:text}, and returns the name. */
  String choose(String typed) {
    boolean isText = typed.endsWith(AS_TEXT);
    String name = isText ? typed.substring(0, typed.length() - AS_TEXT.length()) : typed;
    byColumn.put(ColumnMapping.plain(name), new Attribute(name, isText));
    return name;
  }

  /** A chosen column gives one attribute, and a cell with an object gives its members. */
  void add(ObjectNode attributes, String column, Cell cell) {
    Attribute chosen = byColumn.get(ColumnMapping.plain(column));
    if (chosen == null || cell.text().startsWith("{\"") || cell.text().equals("{}")) {
      Members members = JsonSyntax.members(cell.object(column));
      for (int i = 0; i < members.names().size(); i++) {
        if (members.cells().get(i).type() != Cell.Type.ABSENT) {
          attributes.set(members.names().get(i), members.cells().get(i).json());
        }
      }
    } else if (chosen.isText()) {
      attributes.put(chosen.name(), Typed.trim(cell.single(column)));
    } else {
      attributes.set(
          chosen.name(),
          cell.type() == Cell.Type.TABLE
              ? typed(chosen.name(), Typed.trim(cell.text()))
              : cell.json());
    }
  }

  private JsonNode typed(String name, String text) {
    BigDecimal amount = notation.amountOf(name, text);
    JsonNode value;
    if (amount != null) {
      value = DecimalNode.valueOf(amount);
    } else if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      value = BooleanNode.valueOf(Boolean.parseBoolean(text));
    } else {
      value = TextNode.valueOf(text);
    }
    if (firstTypes.computeIfAbsent(name, _ -> value.getNodeType()) != value.getNodeType()) {
      notes.accept(
          "the attribute "
              + name
              + " has values of several types, and a filter for 42 does not find"
              + " \"42\"; to make them all texts, name it as "
              + name
              + AS_TEXT);
    }
    return value;
  }
}
