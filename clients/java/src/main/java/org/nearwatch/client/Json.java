package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.StringWriter;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;

/** The client's JSON. It reads and writes whatever a gateway accepts, and tolerates new fields. */
public final class Json {
  /** Reads the value at which a parser stands, and leaves it on that value's last token. */
  public interface ValueReader<T> {
    T read(JsonParser parser) throws IOException;
  }

  /** A post's data may be one number that fills the post. */
  private static final int NUMBER_CHARS = 16 << 10;

  /** Users choose the names in data, and Jackson's table of names fails if too many collide. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(NUMBER_CHARS).build())
          .build();

  public static final ObjectMapper MAPPER =
      new ExactMapper(FACTORY)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private static final ObjectReader SCALAR =
      MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** UTF-8 cannot hold half a pair. Java would put a question mark in its place. */
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  private Json() {}

  /**
   * Data for a {@link Post} that keeps its numbers' spelling and any repeated keys.
   *
   * @throws JsonProcessingException unless the text is one JSON value
   */
  public static JsonNode verbatim(String json) throws IOException {
    return parse(json, Json::verbatim);
  }

  /** The same, for the value at which a parser stands. */
  public static JsonNode verbatim(JsonParser parser) throws IOException {
    return MAPPER.getNodeFactory().rawValueNode(new RawValue(spell(parser)));
  }

  /** Reads a text that must be one JSON value. */
  public static <T> T parse(String json, ValueReader<T> reader) throws IOException {
    try (JsonParser parser = MAPPER.createParser(json)) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "there is no value");
      }
      T value = reader.read(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "more follows the value");
      }
      return value;
    }
  }

  /**
   * Like Jackson's own tree, but a number whose exponent no {@code BigDecimal} can hold becomes a
   * {@link #verbatim} node, where Jackson would throw.
   */
  public static JsonNode tree(JsonParser parser) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = MAPPER.createObjectNode();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        object.set(name, tree(parser));
      }
      return object;
    }
    if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = MAPPER.createArrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(tree(parser));
      }
      return array;
    }
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return TextNode.valueOf(parser.getText());
    } else if (!parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      return SCALAR.readTree(parser);
    }
    try {
      return MAPPER.getNodeFactory().numberNode(parser.getDecimalValue());
    } catch (NumberFormatException e) {
      return verbatim(parser);
    }
  }

  /** What {@link JsonNode#toString} gives, without the generator that it sets up for each call. */
  public static String line(JsonNode value) {
    return append(value, new StringBuilder(256)).toString();
  }

  private static StringBuilder append(JsonNode value, StringBuilder out) {
    if (value.isTextual()) {
      return quote(value.textValue(), out);
    } else if (value.isIntegralNumber() || value.isBigDecimal()) {
      return out.append(value.asText());
    } else if (value instanceof POJONode node
        && node.getPojo() instanceof RawValue raw
        && raw.rawValue() instanceof String json) {
      return out.append(json);
    } else if (!value.isObject() || value.isEmpty()) {
      return out.append(value.isMissingNode() ? "null" : value.toString());
    }
    char before = '{';
    for (Map.Entry<String, JsonNode> member : value.properties()) {
      append(member.getValue(), quote(member.getKey(), out.append(before)).append(':'));
      before = ',';
    }
    return out.append('}');
  }

  private static StringBuilder quote(String text, StringBuilder out) {
    JsonStringEncoder.getInstance().quoteAsString(text, out.append('"'));
    return out.append('"');
  }

  /** JSON on one line, with escapes for these characters, of which none may be printable ASCII. */
  public static String escape(String json, Pattern characters) {
    int plain = 0;
    while (plain < json.length() && json.charAt(plain) >= ' ' && json.charAt(plain) <= '~') {
      plain++;
    }
    if (plain == json.length()) {
      return json;
    }
    return characters
        .matcher(json)
        .replaceAll(found -> "\\\\u" + HexFormat.of().toHexDigits(found.group().charAt(0)));
  }

  /** Refuses NaN and the infinities, which JSON lacks and Jackson would send as texts. */
  static void requireFinite(String name, JsonNode value) {
    if (value instanceof NumericNode number && number.isNaN()) {
      throw new NearwatchException(400, name + " must be a finite number, got " + value.asText());
    } else if (value instanceof POJONode node && !(node.getPojo() instanceof RawValue)) {
      requireFinite(name, MAPPER.valueToTree(node.getPojo()));
    } else if (value.isArray()) {
      value.forEach(element -> requireFinite(name, element));
    } else {
      value.properties().forEach(member -> requireFinite(member.getKey(), member.getValue()));
    }
  }

  /** JSON that loses nothing when it is encoded as UTF-8. */
  static String encodable(String json) {
    return escape(json, LONE_SURROGATE);
  }

  /** The value's tokens on one line. No number is converted, and no key is dropped. */
  static String spell(JsonParser parser) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = FACTORY.createGenerator(text)) {
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          out.writeNumber(parser.getText());
        } else {
          out.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
    }
    return encodable(text.toString());
  }

  /** The parsed text, or a missing node if it is not JSON, as a proxy's error page is not. */
  static JsonNode orMissing(String text) {
    try {
      return parse(text, Json::tree);
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  /** Binds an answer. One that does not fit is a failure of its gateway, or of a proxy. */
  static <T> T answer(String text, Class<T> type) {
    try {
      return MAPPER.readValue(text, type);
    } catch (JsonProcessingException e) {
      throw new NearwatchException(502, "an answer was malformed: " + e.getOriginalMessage());
    }
  }
}
