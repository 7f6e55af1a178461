package org.nearwatch.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Reads a {@link Json#tree tree} that may be edited, and of which all else is written as it was
 * read. Jackson alone would write 1e2 as 1E+2 and -0.0 as 0.0, and drop a repeated key.
 */
final class SpelledTree {
  private SpelledTree() {}

  static JsonNode read(JsonParser parser) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      String text = Json.spell(parser);
      return Json.parse(text, members -> object(members, text));
    } else if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = Json.MAPPER.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(read(parser));
      }
      return array;
    }
    String text = parser.getText();
    JsonNode value = Json.tree(parser);
    return value.isNumber() && !value.asText().equals(text)
        ? new DecimalNode(new SpelledNumber(text))
        : value;
  }

  private static JsonNode object(JsonParser parser, String text) throws IOException {
    ObjectNode object = Json.MAPPER.createObjectNode();
    boolean repeatsKey = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      repeatsKey |= object.replace(name, read(parser)) != null;
    }
    return repeatsKey ? new WithRepeatedKey(object, text) : object;
  }

  private static final class SpelledNumber extends BigDecimal {
    private static final long serialVersionUID = 1;
    private final String text;

    SpelledNumber(String text) {
      super(text);
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  @SuppressWarnings("unchecked") // Jackson's own deepCopy overrides so.
  private static final class WithRepeatedKey extends ObjectNode {
    private static final long serialVersionUID = 1;
    private final String text;
    private final String unedited;

    WithRepeatedKey(ObjectNode members, String text) {
      super(Json.MAPPER.getNodeFactory());
      setAll(members);
      this.text = text;
      unedited = members.toString();
    }

    @Override
    public void serialize(JsonGenerator out, SerializerProvider provider) throws IOException {
      if (objectNode().setAll(this).toString().equals(unedited)) {
        out.writeRawValue(text);
      } else {
        super.serialize(out, provider);
      }
    }
  }
}
