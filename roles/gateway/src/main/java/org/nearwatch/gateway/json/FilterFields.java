package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.ImpliedKeywords;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tags;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.gateway.Problem;

/** Reads a subscribe's optional fields. Reusable, and confined to one thread. */
final class FilterFields {
  private static final String RANGE_RULE = "a range with min, max or both";

  private final KeywordList all = new KeywordList("all");
  private final KeywordList none = new KeywordList("none");

  /** Each field that was given, as JSON, in an order that makes a retry's bytes the same. */
  private final SortedMap<String, String> given = new TreeMap<>();

  private Where where = new Where();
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
    where = new Where();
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

  /** Whether they ask enough of a post for a search with no keywords. */
  boolean narrow() {
    return all.spellingCount() > 0 || where.toBytes().length > 0 || given.containsKey("within_m");
  }

  void read(String field, ObjectReader value) throws IOException {
    // First, so that a field which proves bad halfway is cleared too.
    given.put(field, "");
    String json =
        switch (field) {
          case "within_m" -> distance(value);
          case "where" -> conditions(value);
          case "all" -> keywords(value, all);
          case "none" -> keywords(value, none);
          case "existing" -> existing(value);
          case "owner" -> owner(value);
          case "alert" -> alert(value);
          case "paused" -> paused(value);
          default -> throw new IllegalStateException("no rule reads the field " + field);
        };
    given.put(field, json);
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

  private static String keywords(ObjectReader value, KeywordList into) throws IOException {
    var json = new StringJoiner(",", "[", "]");
    value.requireArray();
    while (value.nextString()) {
      into.add(value);
      json.add('"' + JsonOut.escape(value.parser.getText()) + '"');
    }
    into.check(0);
    return json.toString();
  }

  private String conditions(ObjectReader value) throws IOException {
    SortedMap<String, String> json = new TreeMap<>();
    value.forEachAttribute(Limits.CONDITIONS, name -> json.put(name, condition(name, value)));
    return object(json, "{", "}");
  }

  private String condition(String name, ObjectReader value) throws IOException {
    if (value.parser.currentToken() == JsonToken.START_OBJECT) {
      return range(name, value);
    }
    if (value.parser.currentToken() != JsonToken.START_ARRAY) {
      Value one = value.attributeValue();
      where.anyOf(name, List.of(one));
      return one.json();
    }
    List<Value> values = new ArrayList<>();
    while (value.nextElement()) {
      values.add(value.attributeValue());
    }
    if (values.isEmpty() || values.size() > Limits.CONDITION_VALUES) {
      String rule = "a list of 1 to " + Limits.CONDITION_VALUES + " values";
      throw Problem.invalid(value.field(), rule, String.valueOf(values.size()));
    }
    where.anyOf(name, values);
    return values.stream().map(Value::json).collect(Collectors.joining(",", "[", "]"));
  }

  private String range(String name, ObjectReader value) throws IOException {
    String field = value.field();
    Map<String, Value> ends = new HashMap<>();
    SortedMap<String, String> json = new TreeMap<>();
    value.forEachAttribute(
        Integer.MAX_VALUE,
        end -> {
          if (!end.equals("min") && !end.equals("max")) {
            throw Problem.invalid(field, RANGE_RULE, "one with " + Problem.quote(end));
          } else if (!Double.isFinite(value.number())) {
            throw value.broken("a finite number");
          }
          ends.put(end, value.attributeValue());
          json.put(end, value.parser.getText());
        });
    Value min = ends.get("min");
    Value max = ends.get("max");
    if (min != null && max != null && min.isAbove(max)) {
      String got = "min " + Problem.shorten(min.json()) + " and max " + Problem.shorten(max.json());
      throw Problem.invalid(field, "a range whose min is at most its max", got);
    }
    where.between(name, min, max);
    return object(json, "{", "}");
  }

  private static String object(SortedMap<String, String> members, String open, String close) {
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
   * {@code all} takes their place, or else the {@link ImpliedKeywords} do.
   */
  byte[] record(
      int latE7, int lonE7, int k, int spares, KeywordList keywords, byte[] data, byte[] body) {
    if (given.isEmpty() && spares == 0) {
      return Records.subscribe(latE7, lonE7, k, keywords.words(), body);
    }
    WireWriter words = new WireWriter();
    int sought = keywords.spellingCount();
    int[] demands = all.sizes();
    if (sought == 0 && demands.length > 0) {
      sought = demands[0];
      demands = Arrays.copyOfRange(demands, 1, demands.length);
    } else if (sought == 0) {
      byte[] implied = ImpliedKeywords.of(where.toBytes());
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
    var facts =
        new SubscribeFacts(
            spares,
            existing && k > 0,
            cap,
            sought,
            demands,
            owner,
            where.toBytes(),
            data.length == 0 ? tags : tags.with(Tags.Tag.DATA, data));
    return Records.subscribe(latE7, lonE7, k, words.toBytes(), facts, body);
  }
}
