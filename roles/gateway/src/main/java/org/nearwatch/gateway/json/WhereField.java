package org.nearwatch.gateway.json;

import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.gateway.Problem;

/** Reads one subscribe's {@code where}. */
final class WhereField {
  private static final String OBJECT_RULE =
      "a range with min, max or both, or an object with just all or just not";

  /** The names that it may have in any cluster. */
  private static final int PLAIN_CONDITIONS = 8;

  final Where where = new Where();

  /** Something that it asks for which needs format level 3. */
  @Nullable String fuller;

  /** Returns it as JSON, in an order that makes a retry's bytes the same. */
  String read(ObjectReader value) throws IOException {
    SortedMap<String, String> json = new TreeMap<>();
    value.forEachAttribute(Limits.CONDITIONS, name -> json.put(name, condition(name, value)));
    if (json.size() > PLAIN_CONDITIONS) {
      fuller = "a where with more than " + PLAIN_CONDITIONS + " names";
    }
    return FilterFields.object(json, "{", "}");
  }

  private String condition(String name, ObjectReader value) throws IOException {
    if (value.parser.currentToken() == JsonToken.START_OBJECT) {
      return object(name, value);
    }
    if (value.parser.currentToken() != JsonToken.START_ARRAY) {
      Value one = value.attributeValue();
      where.anyOf(name, List.of(one));
      return one.json();
    }
    List<Value> values = values(value);
    if (values.size() > Where.MAX_PLAIN_VALUES) {
      fuller = "a list of more than " + Where.MAX_PLAIN_VALUES + " values in " + value.field();
    }
    where.anyOf(name, values);
    return Value.listOf(values).json();
  }

  private static List<Value> values(ObjectReader value) throws IOException {
    String rule = "a list of 1 to " + Limits.CONDITION_VALUES + " values";
    if (value.parser.currentToken() != JsonToken.START_ARRAY) {
      throw value.broken(rule);
    }
    List<Value> values = new ArrayList<>();
    while (value.nextElement()) {
      values.add(value.attributeValue());
    }
    if (values.isEmpty() || values.size() > Limits.CONDITION_VALUES) {
      throw Problem.invalid(value.field(), rule, String.valueOf(values.size()));
    }
    return values;
  }

  private String object(String name, ObjectReader value) throws IOException {
    String field = value.field();
    Map<String, Value> members = new HashMap<>();
    SortedMap<String, String> json = new TreeMap<>();
    value.forEachAttribute(
        Integer.MAX_VALUE,
        member -> {
          Value given =
              switch (member) {
                case "min", "max" -> end(value);
                case "all", "not" -> Value.listOf(values(value));
                default ->
                    throw Problem.invalid(field, OBJECT_RULE, "one with " + Problem.quote(member));
              };
          members.put(member, given);
          json.put(member, given.json());
        });
    Value all = members.get("all");
    Value not = members.get("not");
    if (all == null && not == null) {
      range(name, field, members.get("min"), members.get("max"));
    } else if (members.size() > 1) {
      throw Problem.invalid(field, OBJECT_RULE, "one with " + String.join(" and ", json.keySet()));
    } else {
      fuller = field + "." + json.firstKey();
      if (all != null) {
        where.allOf(name, all.elements());
      } else if (not != null) {
        where.noneOf(name, not.elements());
      }
    }
    return FilterFields.object(json, "{", "}");
  }

  private static Value end(ObjectReader value) throws IOException {
    if (!Double.isFinite(value.number())) {
      throw value.broken("a finite number");
    }
    return value.attributeValue();
  }

  private void range(String name, String field, @Nullable Value min, @Nullable Value max) {
    if (min != null && max != null && min.isAbove(max)) {
      String got = "min " + Problem.shorten(min.json()) + " and max " + Problem.shorten(max.json());
      throw Problem.invalid(field, "a range whose min is at most its max", got);
    }
    where.between(name, min, max);
  }
}
