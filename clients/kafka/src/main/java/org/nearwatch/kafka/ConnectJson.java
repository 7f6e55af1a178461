package org.nearwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;

/**
 * Makes JSON of a key or a value, whichever converter has read it, with its logical types decoded.
 */
final class ConnectJson {
  static final String EXPIRY = "expires_at";

  private static final String CONNECT = "org.apache.kafka.connect.data.";
  private static final String DEBEZIUM = "io.debezium.";

  /** Any double has fewer. A number with more keeps its exponent, or it could fill the heap. */
  private static final int MOST_ZEROES = 400;

  private ConnectJson() {}

  /** JSON, and whether a schema has told its decimals from its texts. */
  record Read(JsonNode json, boolean hasSchema) {}

  /** Bytes and texts are JSON, which may bring its schema along. */
  static Read of(Object value) {
    JsonNode json =
        value instanceof byte[] bytes
            ? parsed(decoded(bytes))
            : value instanceof String text ? parsed(text) : tree(value);
    return json.size() == 2 && json.has("schema") && json.has("payload")
        ? new Read(
            typed("", json.get("schema"), json.get("payload")), json.get("schema").isObject())
        : new Read(json, value instanceof Struct);
  }

  private static JsonNode typed(String field, JsonNode schema, JsonNode value) {
    if (value instanceof ObjectNode row) {
      for (JsonNode member : schema.path("fields")) {
        String name = member.path("field").asText();
        if (row.has(name)) {
          row.set(name, typed(name, member, row.get(name)));
        }
      }
    } else if (value instanceof ArrayNode list) {
      for (int i = 0; i < list.size(); i++) {
        list.set(i, typed("", schema.path("items"), list.get(i)));
      }
    }
    return logical(field, schema.path("name").asText(), schema.at("/parameters/scale"), value);
  }

  static JsonNode tree(@Nullable Object value) {
    if (value instanceof Struct struct) {
      ObjectNode object = Json.MAPPER.createObjectNode();
      for (Field field : struct.schema().fields()) {
        Object member = struct.getWithoutDefault(field.name());
        String type = String.valueOf(field.schema().name());
        JsonNode plain =
            member instanceof Date day && type.equals(CONNECT + "Date")
                ? tree(ChronoUnit.DAYS.between(Instant.EPOCH, day.toInstant()))
                : tree(member);
        object.set(field.name(), logical(field.name(), type, MissingNode.getInstance(), plain));
      }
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

  /** A value that its converter has decoded already stays as it is. */
  private static JsonNode logical(String field, String type, JsonNode scale, JsonNode value) {
    try {
      if (type.equals(CONNECT + "Decimal") && value.isTextual()) {
        return decimal(value, scale);
      } else if (type.equals(DEBEZIUM + "data.VariableScaleDecimal") && value.isObject()) {
        return decimal(value.path("value"), value.path("scale"));
      } else if (type.equals(DEBEZIUM + "data.Json") && value.isTextual()) {
        return RowFields.isUnsent(value) ? value : Json.parse(value.asText(), Json::tree);
      } else if (!value.isIntegralNumber()) {
        return value;
      }
      long count = value.bigIntegerValue().longValueExact();
      return switch (type) {
        case CONNECT + "Date", DEBEZIUM + "time.Date" ->
            // As an expiry it lasts to its end, in a zone that only the operator knows.
            text(
                LocalDate.ofEpochDay(count) + (field.equalsIgnoreCase(EXPIRY) ? "" : "T00:00:00Z"));
        case CONNECT + "Timestamp" -> text(Instant.ofEpochMilli(count));
        case DEBEZIUM + "time.Timestamp" -> text(local(count, ChronoUnit.MILLIS));
        case DEBEZIUM + "time.MicroTimestamp" -> text(local(count, ChronoUnit.MICROS));
        case DEBEZIUM + "time.NanoTimestamp" -> text(local(count, ChronoUnit.NANOS));
        case CONNECT + "Time", DEBEZIUM + "time.Time" ->
            text(local(count, ChronoUnit.MILLIS).toLocalTime());
        case DEBEZIUM + "time.MicroTime" -> text(local(count, ChronoUnit.MICROS).toLocalTime());
        case DEBEZIUM + "time.NanoTime" -> text(local(count, ChronoUnit.NANOS).toLocalTime());
        default -> value;
      };
    } catch (IOException | DateTimeException | ArithmeticException | IllegalArgumentException e) {
      throw new DataException("%s is no %s, got %s".formatted(field, type, value), e);
    }
  }

  private static JsonNode decimal(JsonNode bytes, JsonNode scale) throws IOException {
    byte[] digits = bytes.binaryValue();
    if (digits == null) {
      throw new IOException("it has no bytes");
    }
    return DecimalNode.valueOf(
        new BigDecimal(new BigInteger(digits), Integer.parseInt(scale.asText())));
  }

  /** Debezium counts a time that has no zone as if it were in UTC. */
  private static LocalDateTime local(long count, ChronoUnit unit) {
    return LocalDate.EPOCH.atStartOfDay().plus(count, unit);
  }

  private static JsonNode text(Object value) {
    return TextNode.valueOf(value.toString());
  }

  static String textOf(JsonNode value) {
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

  static JsonNode parsed(String json) {
    try {
      return Json.parse(json, Json::tree);
    } catch (IOException e) {
      throw new DataException("the value is not JSON; is value.converter the right one?", e);
    }
  }

  static String decoded(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new DataException("the record is not UTF-8; are the converters the right ones?", e);
    }
  }
}
