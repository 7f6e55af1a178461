package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;

/**
 * Makes a post of a record's value, whichever converter has read it. A post is public, so a field
 * that neither the API nor a setting names is left out. What cannot be a post or an id gets a
 * {@link DataException}.
 */
record PostMapping(List<String> text, List<String> attributes, List<String> data) {
  private static final List<String> AS_THEY_ARE =
      List.of("lat", "lon", "keywords", "attributes", "expires_at", "data");

  /** Any double has fewer. A number with more keeps its exponent, or it could fill the heap. */
  private static final int MOST_ZEROES = 400;

  /** Of binary that was read as text. Each bad byte becomes U+FFFD, so such keys collide. */
  private static final Pattern BINARY = Pattern.compile("[\\x00\\x{FFFD}]");

  /** A key is a text or a whole number, or a row with one such field, as a database's key is. */
  static String idOf(@Nullable Object key) {
    Object only = key;
    if (key instanceof Struct row && row.schema().fields().size() == 1) {
      only = row.getWithoutDefault(row.schema().fields().get(0).name());
    } else if (key instanceof Map<?, ?> row && row.size() == 1) {
      only = row.values().iterator().next();
    }
    if (only instanceof BigDecimal number && number.stripTrailingZeros().scale() <= 0) {
      return number.toBigInteger().toString();
    }
    JsonNode id = key instanceof byte[] bytes ? TextNode.valueOf(decoded(bytes)) : tree(only);
    if (!id.isTextual() && !id.isIntegralNumber()) {
      throw new DataException(
          "the key must be a post's id, as a text or a whole number, got " + id);
    } else if (BINARY.matcher(id.asText()).find()) {
      throw new DataException(
          "the key is not text; set key.converter to the one that reads it, such as"
              + " org.apache.kafka.connect.converters.LongConverter");
    }
    return id.asText();
  }

  ObjectNode postOf(Object value) {
    JsonNode row =
        value instanceof byte[] bytes
            ? parsed(decoded(bytes))
            : value instanceof String json ? parsed(json) : tree(value);
    if (!row.isObject()) {
      throw new DataException(
          "the value must be an object with a post's fields, got " + row.getNodeType());
    }
    ObjectNode post = Json.MAPPER.createObjectNode();
    AS_THEY_ARE.stream()
        .filter(row::hasNonNull)
        .forEach(name -> post.set(name, row.get(name).deepCopy()));
    var lines = new StringJoiner("\n");
    for (String name : text) {
      if (row.path(name).isContainerNode() || row.path(name).isBinary()) {
        throw new DataException(name + " must be a text, got " + row.get(name).getNodeType());
      } else if (row.hasNonNull(name)) {
        post.put("text", lines.add(textOf(row.get(name))).toString());
      }
    }
    gather(row, attributes, post, "attributes");
    gather(row, data, post, "data");
    if (post.get("attributes") instanceof ObjectNode given) {
      given.removeNulls();
    }
    return post;
  }

  private static void gather(JsonNode row, List<String> names, ObjectNode post, String field) {
    for (String name : names) {
      if (name.equals(field)) {
        continue; // It is the post's own already.
      }
      if (post.has(field) && !post.get(field).isObject()) {
        throw new DataException(field + " must be an object, so that " + name + " can go into it");
      } else if (row.hasNonNull(name)) {
        post.withObjectProperty(field).set(name, row.get(name));
      }
    }
  }

  private static JsonNode tree(@Nullable Object value) {
    if (value instanceof Struct struct) {
      ObjectNode object = Json.MAPPER.createObjectNode();
      struct
          .schema()
          .fields()
          .forEach(field -> object.set(field.name(), tree(struct.getWithoutDefault(field.name()))));
      return object;
    } else if (value instanceof Map<?, ?> map) {
      ObjectNode object = Json.MAPPER.createObjectNode();
      map.forEach((name, member) -> object.set(textOf(tree(name)), tree(member)));
      if (object.size() < map.size()) {
        throw new DataException("two keys of a map are the same as text");
      }
      return object;
    } else if (value instanceof List<?> list) {
      ArrayNode array = Json.MAPPER.createArrayNode();
      list.forEach(element -> array.add(tree(element)));
      return array;
    } else if (value instanceof Date time) {
      return TextNode.valueOf(time.toInstant().toString());
    }
    return Json.MAPPER.valueToTree(value);
  }

  private static String textOf(JsonNode value) {
    if (value.isContainerNode()) {
      return value.toString();
    } else if (!value.isFloatingPointNumber()) {
      return value.asText();
    } else if (!value.isBigDecimal() && !Double.isFinite(value.doubleValue())) {
      throw new DataException("a number must be finite, got " + value.asText());
    }
    var number = new BigDecimal(value.asText());
    return Math.abs((long) number.scale()) > MOST_ZEROES
        ? number.toString()
        : number.toPlainString();
  }

  private static JsonNode parsed(String json) {
    try {
      return Json.parse(json, Json::tree);
    } catch (IOException e) {
      throw new DataException("the value is not JSON; is value.converter the right one?", e);
    }
  }

  private static String decoded(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new DataException("the record is not UTF-8; are the converters the right ones?", e);
    }
  }
}
