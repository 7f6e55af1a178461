package org.nearwatch.kafka;

import static org.nearwatch.kafka.RowFields.find;
import static org.nearwatch.kafka.RowFields.isAbsent;
import static org.nearwatch.kafka.RowFields.sent;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;
import org.nearwatch.values.AttributeColumns;
import org.nearwatch.values.Cell;
import org.nearwatch.values.Notation;
import org.nearwatch.values.Typed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a post of a record's value, by the importer's rules for values. A post is public, so a
 * field that neither the API nor a setting names is left out. What cannot be a post or an id, or
 * could be two, gets a {@link DataException}. Confined to the task's thread.
 */
final class PostMapping {
  /** How to take a key whose text is JSON. */
  enum KeyForm {
    TEXT,
    JSON,
    /** The same, and no text in it is a decimal in Base64. */
    JSON_TEXT
  }

  private static final Logger LOG = LoggerFactory.getLogger(PostMapping.class);

  private static final List<String> AS_THEY_ARE = List.of("keywords", "attributes", "data");

  private static final String AS_TEXT = ":text";

  /** Of binary that was read as text. Each bad byte becomes U+FFFD, so such keys collide. */
  private static final Pattern BINARY = Pattern.compile("[\\x00\\x{FFFD}]");

  /** An object with names, a list, or a quoted text. A GUID in braces is none. */
  private static final Pattern JSON_KEY =
      Pattern.compile("(?s)\\s*+(?:\\{\\s*+\".*}|\\[\\s*+[\"{].*]|\".*\")\\s*+");

  /** No id has more. A greater exponent could fill the heap. */
  private static final int MOST_KEY_DIGITS = 128;

  private static final Pattern IMPORTERS_OPTION = Pattern.compile("--(zone|dates|decimal) ");

  private final List<String> text;
  private final List<String> attributes;
  private final List<String> data;

  /** As they were listed, so those that have a type are not found by their names. */
  private final List<String> listedAttributes;

  private final List<String> listedData;
  private final DeletionMarks deletion;
  private final Base64Decimals decimals = new Base64Decimals();
  private final @Nullable KeyForm keys;
  private final Notation notation;
  private final AttributeColumns columns;
  private final Set<String> missed = new HashSet<>();

  PostMapping(
      List<String> text,
      List<String> attributes,
      List<String> data,
      List<String> deleted,
      @Nullable KeyForm keys,
      Notation notation) {
    this.text = text;
    listedAttributes = attributes;
    listedData = data;
    this.data = data.stream().map(name -> name.replaceFirst(AS_TEXT + "s?$", "")).toList();
    deletion = new DeletionMarks(deleted);
    this.keys = keys;
    this.notation = notation;
    columns =
        new AttributeColumns(
            notation, note -> LOG.warn(Typed.printable(note)), /* isWatched= */ false);
    this.attributes =
        attributes.stream()
            .filter(name -> !name.equals("attributes"))
            .map(columns::choose)
            .toList();
  }

  /** A key is a text or a whole number, or a row with one such field, as a database's key is. */
  String idOf(@Nullable Object key) {
    JsonNode id =
        key instanceof byte[] bytes
            ? TextNode.valueOf(ConnectJson.decoded(bytes))
            : ConnectJson.tree(key);
    var read = new ConnectJson.Read(id, key instanceof Struct);
    if (key instanceof Struct row
        && id.size() == 1
        && row.getWithoutDefault(row.schema().fields().get(0).name()) instanceof Number count) {
      // An id keeps its digits, even if its schema says that they count days.
      id = ConnectJson.tree(count);
    } else if (id.isTextual() && keys != KeyForm.TEXT) {
      read = keyIn(id.asText());
      id = read.json();
    }
    id = ChangeEnvelope.withoutTable(id);
    if (id.isObject() && id.size() == 1) {
      id = id.iterator().next();
      if (keys == KeyForm.JSON && !read.hasSchema()) {
        decimals.refuse("the key", id, "set values.ids=json_text");
      }
    }
    if (id.isBigDecimal()
        && Math.abs((long) id.decimalValue().scale()) <= MOST_KEY_DIGITS
        && id.canConvertToExactIntegral()) {
      return id.bigIntegerValue().toString();
    } else if (!id.isTextual() && !id.isIntegralNumber()) {
      throw new DataException(
          "the key must be a post's id, as a text or a whole number, got " + id);
    } else if (BINARY.matcher(id.asText()).find()) {
      throw new DataException(
          "the key is not text; set key.converter to the one that reads it, such as"
              + " org.apache.kafka.connect.converters.LongConverter");
    }
    return id.asText();
  }

  private ConnectJson.Read keyIn(String text) {
    if (text.startsWith("Struct{")) {
      throw new DataException(
          "the key is a row that was printed, got "
              + text
              + "; have its source write one field, or JSON");
    } else if (!JSON_KEY.matcher(text).matches()) {
      return new ConnectJson.Read(TextNode.valueOf(text), /* hasSchema= */ false);
    } else if (keys == null) {
      throw new DataException(
          "the key is JSON, got "
              + text
              + "; set values.ids=json to read the id in it, or values.ids=text to take it as it"
              + " stands");
    }
    return ConnectJson.of(text);
  }

  /** False for a value that cannot be read. */
  boolean withdraws(@Nullable Object value) {
    try {
      return value == null || rowOf(ConnectJson.of(value).json()).isEmpty();
    } catch (DataException | IllegalArgumentException e) {
      return false;
    }
  }

  /** None for a tombstone, or a row that was deleted. */
  Optional<ObjectNode> postOf(String id, @Nullable Object value) {
    if (value == null) {
      return Optional.empty();
    }
    try {
      ConnectJson.Read read = ConnectJson.of(value);
      JsonNode row = rowOf(read.json()).orElse(null);
      if (row == null) {
        return Optional.empty();
      }
      ObjectNode post = postOfRow(row);
      boolean isEnvelope = ChangeEnvelope.isEnvelope(read.json());
      if (isEnvelope) {
        ChangeEnvelope.refuseChangeOfId(id, read.json(), row);
      }
      boolean isOfDatabase = isEnvelope || keys == KeyForm.JSON || keys == KeyForm.JSON_TEXT;
      if (isOfDatabase && !read.hasSchema()) {
        refuseDecimals(row, attributes, listedAttributes);
        refuseDecimals(row, data, listedData);
      }
      return Optional.of(post);
    } catch (IllegalArgumentException e) {
      throw new DataException(
          IMPORTERS_OPTION.matcher(String.valueOf(e.getMessage())).replaceAll("values.$1="));
    }
  }

  private Optional<JsonNode> rowOf(JsonNode value) {
    return ChangeEnvelope.rowOf(value).filter(row -> !deletion.areSetIn(row));
  }

  private void refuseDecimals(JsonNode row, List<String> names, List<String> listed) {
    for (String name : names) {
      if (listed.contains(name)) {
        JsonNode value = find(row, name);
        decimals.refuse(name, value, "name it as " + name + AS_TEXT + (value.isArray() ? "s" : ""));
      }
    }
  }

  private ObjectNode postOfRow(JsonNode row) {
    if (!row.isObject()) {
      throw new DataException(
          "the value must be an object with a post's fields, got " + row.getNodeType());
    }
    deletion.sitesOwn().forEach(name -> named(row, name));
    deletion.refuseUnnamed(row);
    ObjectNode post = Json.MAPPER.createObjectNode();
    for (String name : List.of("lat", "lon")) {
      JsonNode degrees = find(row, name);
      if (!isAbsent(degrees)) {
        post.set(
            name,
            degrees.isTextual()
                ? DecimalNode.valueOf(Typed.degrees(name, degrees.asText()))
                : degrees);
      }
    }
    JsonNode expiry = sent(ConnectJson.EXPIRY, find(row, ConnectJson.EXPIRY));
    String time =
        isAbsent(expiry) ? null : notation.timeOf(ConnectJson.EXPIRY, ConnectJson.textOf(expiry));
    if (time != null) {
      refuseOtherCase(row, ConnectJson.EXPIRY);
      post.put(ConnectJson.EXPIRY, time);
    }
    for (String name : AS_THEY_ARE) {
      JsonNode value = find(row, name);
      if (row.hasNonNull(name) || !isAbsent(value)) {
        refuseOtherCase(row, name);
        post.set(name, sent(name, value));
      }
    }
    var lines = new StringJoiner("\n");
    for (String name : text) {
      JsonNode line = named(row, name);
      if (line.isContainerNode() || line.isBinary()) {
        throw new DataException(name + " must be a text, got " + line.getNodeType());
      } else if (!line.isNull()) {
        post.put("text", lines.add(ConnectJson.textOf(line)).toString());
      }
    }
    if (post.get("attributes") instanceof ObjectNode given) {
      post.set("attributes", given.deepCopy().removeNulls());
    }
    for (String name : attributes) {
      JsonNode value = named(row, name);
      if (!isAbsent(value)) {
        columns.add(objectOf(post, "attributes", name), name, cellOf(value));
      }
    }
    for (String name : data) {
      if (!name.equals("data") && !named(row, name).isNull()) {
        objectOf(post, "data", name).set(name, named(row, name));
      }
    }
    return post;
  }

  private static void refuseOtherCase(JsonNode row, String name) {
    if (row.has("lat") && !row.has(name)) {
      throw new DataException(
          name
              + " is spelled in another case than lat, so it may not be the post's; rename it, or"
              + " drop it");
    }
  }

  private static ObjectNode objectOf(ObjectNode post, String field, String name) {
    if (post.has(field) && !post.get(field).isObject()) {
      throw new DataException(field + " must be an object, so that " + name + " can go into it");
    }
    return post.withObjectProperty(field);
  }

  private static Cell cellOf(JsonNode value) {
    return new Cell(
        ConnectJson.textOf(value),
        value.isContainerNode()
            ? Cell.Type.NESTED
            : value.isNumber() || value.isBoolean() ? Cell.Type.SCALAR : Cell.Type.STRING);
  }

  /**
   * A field that a setting names. JSON may leave out what is null, so a record need not have it.
   */
  private JsonNode named(JsonNode row, String name) {
    JsonNode value = find(row, name);
    if (value.isMissingNode() && missed.add(name)) {
      LOG.warn("A record has no field {}; if none has, correct the setting that names it", name);
    }
    return value.isMissingNode() ? NullNode.getInstance() : sent(name, value);
  }
}
