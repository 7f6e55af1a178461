package org.nearwatch.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;

/** A request's query parameters. */
record Query(Map<String, List<String>> values) {
  private static final Pattern DIGITS = Pattern.compile("[0-9]{1,18}");

  /** Takes a URL apart, and leaves each of its bytes a character, percent-encoded or not. */
  static QueryStringDecoder split(String url) {
    return QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true).build(url);
  }

  /**
   * Throws {@link IllegalArgumentException} for a bad percent sign. Bytes that are not UTF-8 are
   * refused, or two keys that differ in them would be one.
   */
  static Query of(QueryStringDecoder url) {
    Map<String, List<String>> values = new LinkedHashMap<>();
    url.parameters()
        .forEach(
            (bytes, given) -> {
              String name = decode("a query parameter's name", bytes);
              values.put(name, given.stream().map(each -> decode(name, each)).toList());
            });
    return new Query(values);
  }

  /** Refuses a parameter that the endpoint does not have, or that is repeated. */
  void requireOnly(List<String> names) {
    values.forEach(
        (name, given) -> {
          if (!names.contains(name)) {
            throw Problem.invalid(
                "query parameter %s is unknown; this call takes %s"
                    .formatted(
                        Problem.quote(name), names.isEmpty() ? "none" : String.join(", ", names)));
          }
          if (given.size() > 1) {
            throw Problem.invalid(name, "given once", given.size() + " values");
          }
        });
  }

  @Nullable String text(String name) {
    List<String> given = values.get(name);
    return given == null ? null : given.getFirst();
  }

  long number(String name, long least, long most, long otherwise) {
    String text = text(name);
    return text == null ? otherwise : parse(name, text, least, most);
  }

  /** A segment of a path, whose percent signs are known to be sound. A plus sign is itself. */
  static String decodeSegment(String raw) {
    return decode("the id or name in the path", split(raw).path());
  }

  /** The error does not repeat the value, which may be a token. */
  private static String decode(String what, String bytes) {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw Problem.invalid(what, "percent-encoded UTF-8", "other bytes");
    }
  }

  static long parse(String name, String text, long least, long most) {
    long value = DIGITS.matcher(text).matches() ? Long.parseLong(text) : -1;
    if (value < least || value > most) {
      throw Problem.invalid(
          name, "a whole number from " + least + " to " + most, Problem.quote(text));
    }
    return value;
  }
}
