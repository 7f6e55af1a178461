package org.nearwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
    JSON
  }

  private static final Logger LOG = LoggerFactory.getLogger(PostMapping.class);

  private static final List<String> AS_THEY_ARE = List.of("keywords", "attributes", "data");

  /** Debezium's, which means nothing else. */
  private static final String SURE_MARK = "__deleted";

  /**
   * A site's own columns may mean something else, so they withdraw only if a setting names them.
   */
  private static final List<String> LIKELY_MARKS =
      List.of("_deleted", "deleted", "is_deleted", "deleted_at");

  /** Of binary that was read as text. Each bad byte becomes U+FFFD, so such keys collide. */
  private static final Pattern BINARY = Pattern.compile("[\\x00\\x{FFFD}]");

  /** Debezium's word for a long value that did not change, as text or in Base64. */
  private static final Pattern UNSENT =
      Pattern.compile("__debezium_unavailable_value|X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1");

  /** An object with names, or a quoted text. A GUID in braces is neither. */
  private static final Pattern JSON_KEY = Pattern.compile("(?s)\\s*+(?:\\{\\s*+\".*}|\".*\")\\s*+");

  /** No id has more. A greater exponent could fill the heap. */
  private static final int MOST_KEY_DIGITS = 128;

  private static final Pattern TIME_OF = Pattern.compile("(?i:.*_(?:at|on))|.*[a-z](?:At|On)");
  private static final Pattern IMPORTERS_OPTION = Pattern.compile("--(zone|dates|decimal) ");

  private final List<String> text;
  private final List<String> attributes;
  private final List<String> data;
  private final List<String> deleted;
  private final List<String> doubted;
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
    this.data = data;
    this.deleted = Stream.concat(Stream.of(SURE_MARK), deleted.stream()).toList();
    doubted = deleted.isEmpty() ? LIKELY_MARKS : List.of();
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
    if (key instanceof Struct row
        && id.size() == 1
        && row.getWithoutDefault(row.schema().fields().get(0).name()) instanceof Number count) {
      // An id keeps its digits, even if its schema says that they count days.
      id = ConnectJson.tree(count);
    } else if (id.isTextual() && keys != KeyForm.TEXT) {
      id = keyIn(id.asText());
    }
    if (id.isObject() && id.size() == 1) {
      id = id.iterator().next();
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

  private JsonNode keyIn(String text) {
    if (text.startsWith("Struct{")) {
      throw new DataException(
          "the key is a row that was printed, got "
              + text
              + "; have its source write one field, or JSON");
    } else if (!JSON_KEY.matcher(text).matches()) {
      return TextNode.valueOf(text);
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
      return rowOf(value).isEmpty();
    } catch (DataException | IllegalArgumentException e) {
      return false;
    }
  }

  /** None for a tombstone, or a row that was deleted. */
  Optional<ObjectNode> postOf(@Nullable Object value) {
    try {
      return rowOf(value).map(this::postOfRow);
    } catch (IllegalArgumentException e) {
      throw new DataException(
          IMPORTERS_OPTION.matcher(String.valueOf(e.getMessage())).replaceAll("values.$1="));
    }
  }

  private Optional<JsonNode> rowOf(@Nullable Object value) {
    if (value == null) {
      return Optional.empty();
    }
    return ChangeEnvelope.rowOf(ConnectJson.of(value))
        .filter(row -> deleted.stream().noneMatch(name -> isSet(name, find(row, name))));
  }

  /** A flag, or the time of the deletion. Its zone does not matter. */
  private static boolean isSet(String name, JsonNode mark) {
    if (isAbsent(mark)) {
      return false;
    } else if (!TIME_OF.matcher(name).matches()) {
      return Typed.truth(name, ConnectJson.textOf(mark));
    }
    var anyZone = new Notation();
    anyZone.zone = ZoneOffset.UTC;
    return anyZone.timeOf(name, ConnectJson.textOf(mark)) != null;
  }

  private ObjectNode postOfRow(JsonNode row) {
    if (!row.isObject()) {
      throw new DataException(
          "the value must be an object with a post's fields, got " + row.getNodeType());
    }
    for (String name : doubted) {
      if (isSet(name, find(row, name))) {
        throw new DataException(
            "%s is set; withdraw such rows with fields.deleted=%1$s, or keep them live with fields.deleted=__deleted"
                .formatted(name));
      }
    }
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
    if (time != null && row.has("lat") && !row.has(ConnectJson.EXPIRY)) {
      throw new DataException(
          "expires_at is spelled in another case than lat, so it may not be the post's; rename it,"
              + " or drop it");
    } else if (time != null) {
      post.put(ConnectJson.EXPIRY, time);
    }
    AS_THEY_ARE.stream()
        .filter(row::hasNonNull)
        .forEach(name -> post.set(name, sent(name, row.get(name))));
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

  private static boolean isAbsent(JsonNode value) {
    return value.isMissingNode()
        || value.isNull()
        || (value.isTextual() && Typed.trim(value.asText()).isEmpty());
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

  /** As the importer finds a column: in any case, or by a path such as {@code price.amount}. */
  private static JsonNode find(JsonNode row, String name) {
    if (row.has(name)) {
      return row.get(name);
    }
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      if (member.getKey().equalsIgnoreCase(name)) {
        return member.getValue();
      }
    }
    int dot = name.indexOf('.');
    return dot < 0
        ? MissingNode.getInstance()
        : find(find(row, name.substring(0, dot)), name.substring(dot + 1));
  }

  private static JsonNode sent(String name, JsonNode value) {
    if (UNSENT.matcher(value.isContainerNode() ? value.toString() : value.asText()).find()) {
      throw new DataException(
          name
              + " was unavailable to the change feed; have the database send whole rows, as with"
              + " REPLICA IDENTITY FULL");
    }
    return value;
  }
}
