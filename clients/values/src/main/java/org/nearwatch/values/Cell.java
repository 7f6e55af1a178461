package org.nearwatch.values;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import org.nearwatch.client.Json;

/**
 * One value of a row, as the file spells it.
 *
 * @param text a string's content, or the JSON of any other value
 */
public record Cell(String text, Type type) {
  public enum Type {
    /** From a table, which has no types. */
    TABLE,
    STRING,
    /** A number or a truth value. */
    SCALAR,
    /** An array or an object. */
    NESTED,
    /** JSON's null, or the NaN that Python writes for a missing number. */
    ABSENT
  }

  /** The value at which a parser stands. */
  public static Cell of(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isStructStart()) {
      return new Cell(Json.line(Json.verbatim(parser)), Type.NESTED);
    }
    String text = parser.getText();
    boolean absent =
        token == JsonToken.VALUE_NULL
            || (token.isNumeric() && !Character.isDigit(text.charAt(text.length() - 1)));
    return new Cell(
        text, absent ? Type.ABSENT : token == JsonToken.VALUE_STRING ? Type.STRING : Type.SCALAR);
  }

  public boolean isBlank() {
    return type == Type.ABSENT || Typed.trim(text).isEmpty();
  }

  /** The value as JSON, with a number's spelling and any repeated keys. */
  public JsonNode json() {
    return switch (type) {
      case TABLE, STRING -> TextNode.valueOf(text);
      case SCALAR, NESTED -> Json.MAPPER.getNodeFactory().rawValueNode(new RawValue(text));
      case ABSENT -> Json.MAPPER.nullNode();
    };
  }

  /** The object that a field takes, which a table or a string holds as JSON. */
  public Cell object(String name) {
    String mistake = name + " must be a JSON object, got " + text;
    try {
      Cell value = type == Type.NESTED ? this : Json.parse(text, Cell::of);
      if (value.type != Type.NESTED || !value.text.startsWith("{")) {
        throw new IllegalArgumentException(mistake);
      }
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException(mistake, e);
    }
  }

  /** The text of a field that takes one plain value. */
  public String single(String name) {
    if (type == Type.NESTED) {
      throw new IllegalArgumentException(name + " must be one plain value, got " + text);
    }
    return text;
  }
}
