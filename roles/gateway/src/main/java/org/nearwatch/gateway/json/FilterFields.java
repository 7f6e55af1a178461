package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Area;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Problem;
import org.nearwatch.words.Language;

/** Reads a subscribe's optional fields. Reusable, and confined to one thread. */
final class FilterFields {
  private final KeywordList all = new KeywordList("all", Records.MAX_DEMANDS);
  private final KeywordList none = new KeywordList("none", Records.MAX_KEYWORDS);

  /** Each field that was given, as JSON, in an order that makes a retry's bytes the same. */
  private final SortedMap<String, String> given = new TreeMap<>();

  private WhereField conditions = new WhereField();
  private @Nullable Area area;
  private boolean hasAlternatives;
  private double cap;
  private boolean existing;
  private byte[] owner = new byte[0];
  private Tags tags = Tags.NONE;

  FilterFields() {
    reset();
  }

  void clear() {
    if (!given.isEmpty()) {
      reset();
    }
  }

  private void reset() {
    all.clear();
    none.clear();
    given.clear();
    conditions = new WhereField();
    area = null;
    hasAlternatives = false;
    cap = Double.POSITIVE_INFINITY;
    existing = false;
    owner = new byte[0];
    tags = Tags.NONE;
  }

  boolean wantsExisting() {
    return existing;
  }

  boolean alerts() {
    return tags.has(Tags.Tag.ALERT);
  }

  boolean isPaused() {
    return tags.has(Tags.Tag.PAUSED);
  }

  boolean hasLanguage() {
    return given.containsKey("language");
  }

  /** Whether they ask enough of a post for a search with no keywords. */
  boolean narrow() {
    return all.spellingCount() > 0
        || conditions.where.toBytes().length > 0
        || area != null
        || given.containsKey("within_m");
  }

  /** Something that they ask of a post which needs {@link Records#SEARCH_LEVEL}, or null. */
  @Nullable String fuller() {
    if (area != null || hasLanguage()) {
      return hasLanguage() ? "language" : "area";
    } else if (hasAlternatives) {
      return "a list within all";
    }
    return all.sizes().length > Records.MAX_KEYWORDS
        ? "an all with more than " + Records.MAX_KEYWORDS + " entries"
        : conditions.fuller;
  }

  void read(String field, ObjectReader value) throws IOException {
    // First, so that a field which proves bad halfway is cleared too.
    given.put(field, "");
    String json =
        switch (field) {
          case "within_m" -> distance(value);
          case "where" -> conditions.read(value);
          case "area" -> area(value);
          case "all" -> all(value);
          case "none" -> none(value);
          case "existing" -> existing(value);
          case "owner" -> owner(value);
          case "alert" -> alert(value);
          case "paused" -> paused(value);
          case "language" -> language(value);
          default -> throw new IllegalStateException("no rule reads the field " + field);
        };
    given.put(field, json);
  }

  /** Takes an expiry that was read as a post's, since a line's kind may come after it. */
  void expire(PostFacts read) {
    given.put("expires_at", '"' + read.expiresAt() + '"');
    tags = tags.expiring(read.expiresAtMillis());
  }

  private String distance(ObjectReader value) throws IOException {
    double meters = value.number();
    if (!(meters > 0 && Double.isFinite(meters))) {
      throw value.broken("a positive number of metres");
    }
    cap = Sphere.largestRankWithin(meters);
    return value.parser.getText();
  }

  private String existing(ObjectReader value) throws IOException {
    existing = value.bool();
    return String.valueOf(existing);
  }

  private String owner(ObjectReader value) throws IOException {
    String escaped = JsonOut.escape(value.name());
    owner = escaped.getBytes(UTF_8);
    return '"' + escaped + '"';
  }

  private String alert(ObjectReader value) throws IOException {
    tags = tags.with(Tags.Tag.ALERT, new byte[0]);
    SortedMap<String, String> json = new TreeMap<>();
    value.forEachAttribute(
        Integer.MAX_VALUE,
        name -> {
          if (!name.equals("drop")) {
            throw Problem.invalid(
                "alert", "an object with drop, or with nothing", "one with " + Problem.quote(name));
          } else if (!value.isNull()) {
            String attribute = value.attributeName();
            tags = tags.with(Tags.Tag.ALERT, attribute.getBytes(UTF_8));
            json.put(name, '"' + attribute + '"');
          }
        });
    return object(json, "{", "}");
  }

  private String paused(ObjectReader value) throws IOException {
    tags = value.bool() ? tags.with(Tags.Tag.PAUSED, new byte[0]) : tags;
    return String.valueOf(isPaused());
  }

  private static String language(ObjectReader value) throws IOException {
    Optional<Language> language =
        value.parser.currentToken() == JsonToken.VALUE_STRING
            ? Language.of(value.parser.getText())
            : Optional.empty();
    if (language.isEmpty()) {
      throw value.broken(
          Stream.of(Language.values())
              .map(Language::code)
              .collect(Collectors.joining(", ", "one of ", "")));
    }
    return '"' + language.get().code() + '"';
  }

  private String area(ObjectReader value) throws IOException {
    AreaField field = AreaField.read(value);
    area = field.area();
    return field.json();
  }

  private String none(ObjectReader value) throws IOException {
    var json = new StringJoiner(",", "[", "]");
    value.requireArray();
    while (value.nextString()) {
      none.add(value);
      json.add(quoted(value));
    }
    none.check(0);
    return json.toString();
  }

  private String all(ObjectReader value) throws IOException {
    var json = new StringJoiner(",", "[", "]");
    value.requireArray();
    while (value.nextElement()) {
      if (value.parser.currentToken() == JsonToken.START_ARRAY) {
        json.add(alternatives(value));
      } else if (value.parser.currentToken() == JsonToken.VALUE_STRING) {
        all.add(value);
        json.add(quoted(value));
      } else {
        throw Problem.invalid("all must hold only strings and lists of them, got " + value.shown());
      }
    }
    all.check(0);
    return json.toString();
  }

  private String alternatives(ObjectReader value) throws IOException {
    var json = new StringJoiner(",", "[", "]");
    hasAlternatives = true;
    all.openEntry();
    int count = 0;
    for (; value.nextString(); count++) {
      all.addAlternative(value, count);
      json.add(quoted(value));
    }
    all.closeEntry(count);
    return json.toString();
  }

  private static String quoted(ObjectReader value) throws IOException {
    return '"' + JsonOut.escape(value.parser.getText()) + '"';
  }

  static String object(SortedMap<String, String> members, String open, String close) {
    return members.entrySet().stream()
        .map(member -> '"' + member.getKey() + "\":" + member.getValue())
        .collect(Collectors.joining(",", open, close));
  }

  /** Appends the fields that were given, as members of an object without its braces. */
  void show(JsonOut out) {
    if (!given.isEmpty()) {
      out.json(object(given, "", ""));
    }
  }

  /**
   * The subscribe's record, which has facts only if it needs them. With no keywords, the first of
   * {@code all} takes their place, or else the {@link ImpliedKeywords} do. Call it once.
   */
  byte[] record(
      int latE7, int lonE7, int k, int spares, KeywordList keywords, byte[] data, byte[] body) {
    if (given.isEmpty() && spares == 0) {
      return Records.subscribe(latE7, lonE7, k, keywords.words(), body);
    }
    byte[] where = (area == null ? conditions.where : conditions.where.inside(area)).toBytes();
    WireWriter words = new WireWriter();
    int sought = keywords.spellingCount();
    int[] demands = all.sizes();
    if (sought == 0 && demands.length > 0) {
      sought = demands[0];
      demands = Arrays.copyOfRange(demands, 1, demands.length);
    } else if (sought == 0) {
      byte[] implied = ImpliedKeywords.of(where);
      sought = Records.countFields(implied, 0, implied.length);
      words.raw(implied, 0, implied.length);
    }
    for (KeywordList list : List.of(keywords, all, none)) {
      if (words.size() > 0 && list.spellingCount() > 0) {
        words.u8(Terms.FIELD_GAP);
      }
      words.raw(list.words(), 0, list.words().length);
    }
    if (words.size() > Records.MAX_WORDS_BYTES) {
      throw Problem.invalid(
          "keywords, all and none",
          "at most " + Records.MAX_WORDS_BYTES + " bytes in all their spellings",
          words.size() + " bytes");
    }
    int spellings = Records.countFields(words.array(), 0, words.size());
    if (spellings > Records.MAX_TERMS) {
      throw Problem.invalid(
          "keywords, all and none",
          "at most " + Records.MAX_TERMS + " spellings together (use spaces for hyphens)",
          String.valueOf(spellings));
    }
    var facts =
        new SubscribeFacts(
            spares,
            existing && k > 0,
            area == null ? cap : Math.min(cap, area.greatestRank(latE7, lonE7)),
            sought,
            demands,
            owner,
            where,
            data.length == 0 ? tags : tags.with(Tags.Tag.DATA, data));
    return Records.subscribe(latE7, lonE7, k, words.toBytes(), facts, body);
  }
}
