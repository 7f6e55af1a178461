package org.nearwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.connect.errors.DataException;

/**
 * Refuses the texts that may be decimals. Without a schema, a change feed writes one as its bytes
 * in Base64, so 450.00 is {@code AK/I}. Confined to the task's thread.
 */
final class Base64Decimals {
  private static final String DIGIT = "[A-Za-z\\d+/]";

  /** Up to 12 bytes. If there is no padding, the first digit is that of a likely sign. */
  private static final Pattern BYTES =
      Pattern.compile(
          "(?:%1$s{4}){0,3}%1$s{2}(?:%1$s|=)=|(?=[A-Za-f/])(?:%1$s{4}){1,2}".formatted(DIGIT));

  private static final Pattern WORD_OR_CODE =
      Pattern.compile("[A-Z]?[a-z]++|[A-Z]++|[A-Z\\d]{8}|[a-z\\d]{8}");

  /** Some decimals read as words, such as Acme. These fields have shown what they hold. */
  private final Set<String> doubted = new HashSet<>();

  void refuse(String field, JsonNode value, String cure) {
    if (value.isArray()) {
      value.forEach(element -> refuse(field, element, cure));
    } else if (value.isTextual()
        && BYTES.matcher(value.asText()).matches()
        && (doubted.contains(field) || !WORD_OR_CODE.matcher(value.asText()).matches())) {
      doubted.add(field);
      throw new DataException(
          "%s is %s, which may be a decimal in Base64; send schemas, or if it is a text, %s"
              .formatted(field, value, cure));
    }
  }
}
