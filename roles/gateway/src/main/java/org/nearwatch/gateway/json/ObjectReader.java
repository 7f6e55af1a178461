package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.gateway.Problem;

/** Walks the fields of one JSON object, and turns whatever is wrong with it into a problem. */
final class ObjectReader {
  /** Reads the value at which the reader stands. */
  interface FieldHandler {
    void field(String name, ObjectReader value) throws IOException;
  }

  /** Reads the value of a member whose name the user chose. That is given escaped. */
  interface AttributeHandler {
    void attribute(String name) throws IOException;
  }

  /**
   * Jackson would keep the names in users' {@code data} in a table that all requests share, and
   * refuse good JSON once that is crowded. Without the table it parses only characters, not bytes.
   */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.DEPTH)
                  .maxNumberLength(Limits.WRITE_BYTES)
                  .maxStringLength(Limits.LINE_BYTES)
                  .build())
          .build();

  private static final String NAME_RULE = "1 to " + Limits.NAME_BYTES + " bytes long";
  private static final String VALUE_RULE =
      "a finite number, true, false, or a string of at most " + Limits.NAME_BYTES + " bytes";
  private static final String LIST_RULE =
      "a list of at most %d finite numbers and strings of at most %d bytes"
          .formatted(Limits.ELEMENTS, Limits.NAME_BYTES);
  private static final String HUGE = "a string of over " + Limits.LINE_BYTES + " characters";

  private record Scratch(CharsetDecoder decoder, CharBuffer text) {}

  /** A thread reads one object at a time. */
  private static final ThreadLocal<Scratch> SCRATCH =
      ThreadLocal.withInitial(
          () ->
              new Scratch(
                  StandardCharsets.UTF_8.newDecoder(), CharBuffer.allocate(Limits.WRITE_BYTES)));

  final JsonParser parser;
  private final byte[] bytes;
  private final int start;
  private final int end;
  private String field = "";

  private ObjectReader(JsonParser parser, byte[] bytes, int start, int end) {
    this.parser = parser;
    this.bytes = bytes;
    this.start = start;
    this.end = end;
  }

  /**
   * Gives each field to the handler.
   *
   * @param names the fields that the object may have
   * @return a bit for each of those names that it has
   */
  static int read(byte[] bytes, int from, int to, List<String> names, FieldHandler handler) {
    int start = afterByteOrderMark(bytes, from, to);
    try (JsonParser parser = parserOf(bytes, start, to)) {
      return new ObjectReader(parser, bytes, start, to).walk(names, handler);
    } catch (CharacterCodingException _) {
      throw Problem.invalid("the body must be UTF-8, but has bytes of another encoding");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static int afterByteOrderMark(byte[] bytes, int from, int to) {
    boolean marked =
        to - from >= 3
            && bytes[from] == (byte) 0xef
            && bytes[from + 1] == (byte) 0xbb
            && bytes[from + 2] == (byte) 0xbf;
    return marked ? from + 3 : from;
  }

  static Problem unknownField(String name, List<String> names) {
    return Problem.invalid(
        "field " + Problem.quote(name) + " is unknown; the fields are " + String.join(", ", names));
  }

  /** A long body is decoded in pieces, so that neither it nor one of its values is ever copied. */
  private static JsonParser parserOf(byte[] bytes, int from, int to) throws IOException {
    Scratch scratch = SCRATCH.get();
    CharsetDecoder strict = scratch.decoder().reset();
    if (to - from > Limits.WRITE_BYTES) {
      return JSON.createParser(
          new InputStreamReader(new ByteArrayInputStream(bytes, from, to - from), strict));
    }
    CharBuffer text = scratch.text().clear();
    CoderResult result = strict.decode(ByteBuffer.wrap(bytes, from, to - from), text, true);
    if (!result.isUnderflow()) {
      result.throwException();
    }
    return JSON.createParser(text.array(), 0, text.position());
  }

  private int walk(List<String> names, FieldHandler handler) throws IOException {
    try {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw Problem.invalid("the body", "a JSON object", shown());
      }
      int seen = 0;
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        int index = indexOf(name, names);
        if (index < 0) {
          throw unknownField(name, names);
        }
        if ((seen & (1 << index)) != 0) {
          throw Problem.invalid("field " + name + " must be given once, but is repeated");
        }
        seen |= 1 << index;
        // The list's own string has its hash already, and equals a constant at first sight.
        field = names.get(index);
        parser.nextToken();
        handler.field(field, this);
      }
      if (parser.nextToken() != null) {
        throw Problem.invalid("the body must be one JSON object, but goes on with " + shown());
      }
      return seen;
    } catch (JsonProcessingException e) {
      throw malformed(e);
    }
  }

  private static int indexOf(String name, List<String> names) {
    int hash = name.hashCode();
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).hashCode() == hash && names.get(index).equals(name)) {
        return index;
      }
    }
    return -1;
  }

  private Problem malformed(JsonProcessingException e) {
    if (e instanceof StreamConstraintsException
        && parser.getParsingContext().getNestingDepth() > Limits.DEPTH) {
      return Problem.invalid(
          field
              + " is nested too deep: a body may have "
              + Limits.DEPTH
              + " levels, itself included");
    }
    JsonLocation place = parser.currentLocation();
    // What follows a colon or a bracket in Jackson's messages is about Jackson's own settings.
    String cause =
        e instanceof JsonEOFException
            ? "it ends too soon"
            : e.getOriginalMessage().split(": | \\(for | \\(start", 2)[0];
    return Problem.invalid(
        "the body must be valid JSON, but fails at byte %d%s: %s"
            .formatted(
                skip(start, place.getCharOffset()) - start,
                field.isEmpty() ? "" : ", in or after " + field,
                Problem.shorten(cause)));
  }

  boolean isNull() {
    return parser.currentToken() == JsonToken.VALUE_NULL;
  }

  /** The current value breaks a rule. */
  Problem broken(String rule) throws IOException {
    return Problem.invalid(field, rule, shown());
  }

  /** The current value, briefly. */
  String shown() throws IOException {
    JsonToken token = parser.currentToken();
    if (token == null) {
      return "nothing";
    }
    return switch (token) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> {
        String string = stringUnlessHuge();
        yield string == null ? HUGE : Problem.quote(string);
      }
      default -> Problem.shorten(parser.getText());
    };
  }

  /** The value if it is a number, or NaN. */
  double number() throws IOException {
    return parser.currentToken().isNumeric() ? parser.getDoubleValue() : Double.NaN;
  }

  long wholeNumber(long least, long most) throws IOException {
    double value = number();
    if (!(value >= least && value <= most && value == Math.rint(value))) {
      throw broken("a whole number from " + least + " to " + most);
    }
    return (long) value;
  }

  boolean bool() throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw broken("true or false");
    }
    return parser.getBooleanValue();
  }

  void requireString() throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw broken("a string");
    }
  }

  /** An id or a key. */
  String name() throws IOException {
    requireString();
    String name = stringUnlessHuge();
    if (name == null) {
      throw Problem.invalid(field, NAME_RULE, HUGE);
    }
    return checkName(field, name);
  }

  static String checkName(String field, String name) {
    int length = ByteBufUtil.utf8Bytes(name);
    if (length == 0 || length > Limits.NAME_BYTES) {
      throw Problem.invalid(field, NAME_RULE, length + " bytes: " + Problem.quote(name));
    }
    return name;
  }

  /** The name of the current value, with those of the objects round it. */
  String field() {
    return field;
  }

  /** Walks the object at which the reader stands, whose names are attributes. A null is absent. */
  void forEachAttribute(int most, AttributeHandler handler) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw broken("an object");
    }
    String outer = field;
    Set<String> seen = new HashSet<>();
    int present = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      checkAttributeName("a name in " + outer, name);
      field = outer + "." + name;
      if (!seen.add(name)) {
        throw Problem.invalid(field + " must be given once, but is repeated");
      } else if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      } else if (++present > most) {
        throw tooManyNames(outer, most);
      }
      handler.attribute(JsonOut.escape(name));
    }
    field = outer;
  }

  static Problem tooManyNames(String field, int most) {
    return Problem.invalid(field, "an object of at most " + most + " names", "more");
  }

  /** Steps to an array's next element that is not null, or returns false at its end. */
  boolean nextElement() throws IOException {
    do {
      parser.nextToken();
    } while (isNull());
    return parser.currentToken() != JsonToken.END_ARRAY;
  }

  /** The value of a post's attribute, or null for an array with nothing in it. */
  @Nullable Value attributeUnlessEmpty() throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      return attributeValue();
    }
    List<Value> elements = new ArrayList<>();
    while (nextElement()) {
      if (!isNumberOrShortString()) {
        throw Problem.invalid(field, LIST_RULE, "one with " + shown());
      } else if (elements.size() == Limits.ELEMENTS) {
        throw Problem.invalid(field, LIST_RULE, "more");
      }
      elements.add(attributeValue());
    }
    return elements.isEmpty() ? null : Value.listOf(elements);
  }

  /** The value, which names an attribute. It is given escaped. */
  String attributeName() throws IOException {
    requireString();
    checkAttributeName(field, parser.getText());
    return JsonOut.escape(parser.getText());
  }

  private static void checkAttributeName(String what, String name) {
    int length = ByteBufUtil.utf8Bytes(name);
    if (length == 0 || length > Limits.ATTRIBUTE_NAME_BYTES) {
      String rule = "1 to " + Limits.ATTRIBUTE_NAME_BYTES + " bytes long";
      throw Problem.invalid(what, rule, length + " bytes: " + Problem.quote(name));
    }
  }

  Value attributeValue() throws IOException {
    if (!parser.currentToken().isBoolean() && !isNumberOrShortString()) {
      throw broken(VALUE_RULE);
    }
    String text = parser.getText();
    return new Value(
        parser.currentToken() == JsonToken.VALUE_STRING ? '"' + JsonOut.escape(text) + '"' : text);
  }

  private boolean isNumberOrShortString() throws IOException {
    return parser.currentToken() == JsonToken.VALUE_STRING
        ? ByteBufUtil.utf8Bytes(parser.getText()) <= Limits.NAME_BYTES
        : Double.isFinite(number());
  }

  void requireArray() throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw broken("an array of strings");
    }
  }

  /** Steps to an array's next string, or returns false at its end. */
  boolean nextString() throws IOException {
    boolean hasNext = nextElement();
    if (hasNext && parser.currentToken() != JsonToken.VALUE_STRING) {
      throw Problem.invalid(field + " must hold only strings, got " + shown());
    }
    return hasNext;
  }

  /** Checks the value and copies it as it was spelled, but on one line. */
  void copyTo(JsonOut out) throws IOException {
    long before = parser.currentTokenLocation().getCharOffset();
    parser.skipChildren().finishToken();
    int from = skip(start, before);
    out.compacted(bytes, from, skip(from, parser.currentLocation().getCharOffset() - before));
  }

  /** Null for one that the parser will not copy, which only a watch is long enough to hold. */
  private @Nullable String stringUnlessHuge() throws IOException {
    try {
      return parser.getText();
    } catch (StreamConstraintsException _) {
      return null;
    }
  }

  /** Where in the bytes the parser's characters end, so many after a place. */
  private int skip(int from, long chars) {
    int at = from;
    for (long left = chars; left > 0 && at < end; ) {
      boolean eightOfAscii =
          left >= Long.BYTES
              && at + Long.BYTES <= end
              && (Bytes.getLong(bytes, at) & 0x8080808080808080L) == 0;
      int length =
          eightOfAscii
              ? Long.BYTES
              : bytes[at] >= 0 ? 1 : Integer.numberOfLeadingZeros(~(bytes[at] << 24));
      at += length;
      left -= eightOfAscii ? length : length == 4 ? 2 : 1;
    }
    return Math.min(at, end);
  }
}
