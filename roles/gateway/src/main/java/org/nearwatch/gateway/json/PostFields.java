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
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostFacts.Attribute;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Reads a post's {@code attributes} and {@code expires_at}. */
final class PostFields {
  /** The shapes of a time up to its seconds, and of an offset after its sign. 0 is any digit. */
  private static final String SECONDS_SHAPE = "0000-00-00T00:00:00";

  private static final String OFFSET_SHAPE = "00:00";
  private static final int MOST_DECIMALS = 30;
  private static final int DECIMALS_AT = 20;

  private static final String TIME_RULE =
      "an RFC 3339 time with its offset, such as 2030-01-31T18:00:00Z";

  private final List<Attribute> attributes = new ArrayList<>();
  private boolean hasList;
  private String expiresAt = "";
  private long expiresAtMillis = PostFacts.NEVER;

  void clear() {
    attributes.clear();
    hasList = false;
    expiresAt = "";
    expiresAtMillis = PostFacts.NEVER;
  }

  boolean hasAttributes() {
    return !attributes.isEmpty();
  }

  boolean hasList() {
    return hasList;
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
            hasList |= !given.elements().isEmpty();
          }
        });
    if (attributes.size() > Limits.ATTRIBUTES) {
      throw ObjectReader.tooManyNames(value.field(), Limits.ATTRIBUTES);
    }
  }

  void readExpiry(ObjectReader value) throws IOException {
    value.requireString();
    expiresAt = value.parser.getText();
    int zone = zoneAt();
    if (zone < 0) {
      throw value.broken(TIME_RULE);
    }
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

  /**
   * Where the offset begins, or -1 unless the time is spelled as in RFC 3339. That allows a space
   * for the T, any number of decimals, and a leap second. A pattern took a tenth of a post's time.
   */
  private int zoneAt() {
    int length = expiresAt.length();
    int zone = SECONDS_SHAPE.length();
    if (length <= zone || !hasShape(0, SECONDS_SHAPE) || pair(17) > 60) {
      return -1;
    } else if (expiresAt.charAt(zone) == '.') {
      do {
        zone++;
      } while (zone < length && isDigit(expiresAt.charAt(zone)));
      if (zone == length || zone == DECIMALS_AT || zone > DECIMALS_AT + MOST_DECIMALS) {
        return -1;
      }
    }
    boolean isOffset =
        switch (expiresAt.charAt(zone)) {
          case 'Z', 'z' -> length == zone + 1;
          case '+', '-' ->
              length == zone + 1 + OFFSET_SHAPE.length() && hasShape(zone + 1, OFFSET_SHAPE);
          default -> false;
        };
    return isOffset ? zone : -1;
  }

  private boolean hasShape(int from, String shape) {
    for (int at = 0; at < shape.length(); at++) {
      char wanted = shape.charAt(at);
      char given = expiresAt.charAt(from + at);
      if (wanted == '0'
          ? !isDigit(given)
          : given != wanted && !(wanted == 'T' && (given == 't' || given == ' '))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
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
  static void show(byte[] post, int at, JsonOut out) {
    int from = PostFacts.attributesFrom(post, at);
    showAttributes(new WireReader(post, from, Records.bodyFrom(post, at) - from), out);
    WireReader expiry = PostFacts.expiresAt(post, at);
    if (expiry.hasMore()) {
      out.raw(",\"expires_at\":\"").raw(expiry).raw('"');
    }
  }

  /** Shows all that is left to read, as attributes. */
  static void showAttributes(WireReader in, JsonOut out) {
    for (out.raw(in.hasMore() ? ",\"attributes\":{" : ""); in.hasMore(); ) {
      out.raw('"').raw(in.section()).raw('"').raw(':').raw(Value.readJson(in));
      out.raw(in.hasMore() ? ',' : '}');
    }
  }

  /** The same for an expiry that came from the cluster's setting, unless that is 0. */
  static void showLifeEnd(long millis, JsonOut out) {
    if (millis != 0) {
      out.raw(",\"lifetime_expires_at\":").string(Instant.ofEpochMilli(millis).toString());
    }
  }
}
