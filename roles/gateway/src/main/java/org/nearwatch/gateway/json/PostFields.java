package org.nearwatch.gateway.json;

import java.io.IOException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostFacts.Attribute;
import org.nearwatch.core.wire.WireWriter;

/** Reads a post's {@code attributes} and {@code expires_at}. */
final class PostFields {
  /** RFC 3339, which allows a space for the T, any number of decimals, and a leap second. */
  private static final Pattern TIME =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d)[Tt"
              + " ](\\d\\d:\\d\\d):([0-5]\\d|60)(?:\\.(\\d{1,3})(\\d{0,27}))?([Zz]|[+-]\\d\\d:\\d\\d)");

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

  boolean expires() {
    return !expiresAt.isEmpty();
  }

  void readAttributes(ObjectReader value) throws IOException {
    value.forEachAttribute(
        Limits.ATTRIBUTES, name -> attributes.add(new Attribute(name, value.attributeValue())));
  }

  void readExpiry(ObjectReader value) throws IOException {
    value.requireString();
    expiresAt = value.parser.getText();
    Matcher time = TIME.matcher(expiresAt);
    if (!time.matches()) {
      throw value.broken(TIME_RULE);
    }
    try {
      String minute = time.group(1) + "T" + time.group(2) + time.group(6);
      expiresAtMillis =
          1000 * (OffsetDateTime.parse(minute).toEpochSecond() + Long.parseLong(time.group(3)));
    } catch (DateTimeParseException _) {
      throw value.broken(TIME_RULE);
    }
    if (time.group(4) != null) {
      // Upward, since a post must never leave early.
      expiresAtMillis += Long.parseLong((time.group(4) + "00").substring(0, 3));
      expiresAtMillis += time.group(5).matches("0*") ? 0 : 1;
    }
  }

  /** With an expiry for a post that has none of its own, which may be {@link PostFacts#NEVER}. */
  PostFacts facts(long otherwiseMillis) {
    return new PostFacts(
        false, expires() ? expiresAtMillis : otherwiseMillis, expiresAt, attributes);
  }

  /**
   * Appends what the sender gave, whatever the order of the attributes; nothing if it gave none.
   */
  static void writeSent(PostFacts facts, WireWriter out) {
    if (!facts.expiresAt().isEmpty() || !facts.attributes().isEmpty()) {
      out.string(facts.expiresAt());
      facts.attributes().stream()
          .sorted(Comparator.comparing(Attribute::name))
          .forEach(each -> out.string(each.name()).string(each.value().json()));
    }
  }

  /** Appends the fields, each after a comma. */
  static void show(PostFacts facts, JsonOut out) {
    String before = ",\"attributes\":{\"";
    for (Attribute attribute : facts.attributes()) {
      out.raw(before).json(attribute.name()).raw("\":").json(attribute.value().json());
      before = ",\"";
    }
    out.raw(facts.attributes().isEmpty() ? "" : "}");
    if (!facts.expiresAt().isEmpty()) {
      out.raw(",\"expires_at\":\"").raw(facts.expiresAt()).raw('"');
    }
  }
}
