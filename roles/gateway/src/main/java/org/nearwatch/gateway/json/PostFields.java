package org.nearwatch.gateway.json;

import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostFacts.Attribute;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.wire.WireWriter;

/** Reads a post's {@code attributes} and {@code expires_at}. */
final class PostFields {
  /** RFC 3339, which allows a space for the T, any number of decimals, and a leap second. */
  private static final Pattern TIME =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d[Tt"
              + " ]\\d\\d:\\d\\d:(?:[0-5]\\d|60)(?:\\.\\d{1,30})?([Zz]|[+-]\\d\\d:\\d\\d)");

  private static final int DECIMALS_AT = 20;

  private static final String TIME_RULE =
      "an RFC 3339 time with its offset, such as 2030-01-31T18:00:00Z";

  private final List<Attribute> attributes = new ArrayList<>();
  private String expiresAt = "";
  private long expiresAtMillis = PostFacts.NEVER;

  void clear() {
    attributes.clear();
    expiresAt = "";
    expiresAtMillis = PostFacts.NEVER;
  }

  boolean hasAttributes() {
    return !attributes.isEmpty();
  }

  boolean hasList() {
    return attributes.stream().anyMatch(each -> !each.value().elements().isEmpty());
  }

  boolean expires() {
    return !expiresAt.isEmpty();
  }

  void readAttributes(ObjectReader value) throws IOException {
    value.forEachAttribute(
        Integer.MAX_VALUE,
        name -> {
          Value given = value.attributeUnlessEmpty();
          if (given != null) {
            attributes.add(new Attribute(name, given));
          }
        });
    if (attributes.size() > Limits.ATTRIBUTES) {
      throw ObjectReader.tooManyNames(value.field(), Limits.ATTRIBUTES);
    }
  }

  void readExpiry(ObjectReader value) throws IOException {
    value.requireString();
    expiresAt = value.parser.getText();
    Matcher time = TIME.matcher(expiresAt);
    if (!time.matches()) {
      throw value.broken(TIME_RULE);
    }
    int zone = time.start(1);
    try {
      int sign = expiresAt.charAt(zone) == '-' ? -1 : 1;
      int offsetSeconds =
          zone + 1 == expiresAt.length()
              ? 0
              : LocalTime.of(pair(zone + 1), pair(zone + 4)).toSecondOfDay();
      var minute = LocalDateTime.of(100 * pair(0) + pair(2), pair(5), pair(8), pair(11), pair(14));
      expiresAtMillis =
          minute.toEpochSecond(ZoneOffset.UTC) - (long) sign * offsetSeconds + pair(17);
    } catch (DateTimeException _) {
      throw value.broken(TIME_RULE);
    }
    for (int at = DECIMALS_AT; at < DECIMALS_AT + 3; at++) {
      expiresAtMillis = 10 * expiresAtMillis + (at < zone ? digit(at) : 0);
    }
    // Upward, since a post must never leave early.
    int beyond = 0;
    for (int at = DECIMALS_AT + 3; at < zone; at++) {
      beyond |= digit(at);
    }
    expiresAtMillis += Integer.signum(beyond);
  }

  private int pair(int at) {
    return 10 * digit(at) + digit(at + 1);
  }

  private int digit(int at) {
    return expiresAt.charAt(at) - '0';
  }

  PostFacts facts() {
    return new PostFacts(false, expiresAtMillis, expiresAt, attributes);
  }

  /**
   * Appends what the sender gave, whatever the order of the attributes; nothing if it gave none.
   */
  static void writeSent(PostFacts facts, WireWriter out) {
    if (!facts.expiresAt().isEmpty() || !facts.attributes().isEmpty()) {
      out.string(facts.expiresAt());
      Attribute[] sorted = facts.attributes().toArray(new Attribute[0]);
      Arrays.sort(sorted, (one, other) -> one.name().compareTo(other.name()));
      for (Attribute each : sorted) {
        out.string(each.name()).string(each.value().json());
      }
    }
  }

  /** Appends the fields, each after a comma. */
  static void show(PostFacts facts, JsonOut out) {
    showAttributes(facts.attributes(), out);
    if (!facts.expiresAt().isEmpty()) {
      out.raw(",\"expires_at\":\"").raw(facts.expiresAt()).raw('"');
    }
  }

  static void showAttributes(List<Attribute> attributes, JsonOut out) {
    String before = ",\"attributes\":{\"";
    for (Attribute attribute : attributes) {
      out.raw(before).json(attribute.name()).raw("\":").json(attribute.value().json());
      before = ",\"";
    }
    out.raw(attributes.isEmpty() ? "" : "}");
  }

  /** The same for an expiry that came from the cluster's setting, unless that is 0. */
  static void showLifeEnd(long millis, JsonOut out) {
    if (millis != 0) {
      out.raw(",\"lifetime_expires_at\":").string(Instant.ofEpochMilli(millis).toString());
    }
  }
}
