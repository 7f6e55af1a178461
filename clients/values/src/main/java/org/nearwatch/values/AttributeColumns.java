package org.nearwatch.values;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.values.JsonSyntax.Members;

/**
 * Makes a post's attributes of its columns. JSON's values keep their types; a table has none.
 *
 * <p>A value that filters would miss is never converted unasked, since that would edit every stored
 * post. Its row is rejected until the user gives the column a type.
 */
public final class AttributeColumns {
  /** As it follows a column's name and a colon. */
  private enum Type {
    TEXT,
    NUMBER,
    BOOLEAN,
    LIST,
    TEXTS,
    MEMBERS;

    final String suffix = ":" + name().toLowerCase(Locale.ROOT);
  }

  /** It has the name that the user typed, since filters will spell it that way. */
  private record Attribute(String name, @Nullable Type type, List<String> units) {
    /** Leaves out one of its units at each end. */
    String withoutUnits(String cell) {
      String text = Typed.plain(cell);
      int from = units.stream().filter(text::startsWith).mapToInt(String::length).max().orElse(0);
      String rest = text.substring(from);
      int cut = units.stream().filter(rest::endsWith).mapToInt(String::length).max().orElse(0);
      return from + cut == 0 ? cell : Typed.trim(rest.substring(0, rest.length() - cut));
    }
  }

  /** PostgreSQL's arrays may begin with a quote too. */
  private static final Pattern OBJECT =
      Pattern.compile("\\{(?:}$|\"(?:[^\"\\\\]|\\\\.)*+\"\\s*+:)");

  private static final Pattern WITH_UNITS = Pattern.compile("(.*):number\\((.*)\\)");

  /** Objects may each have members of their own, and the terminal must not fill with notes. */
  private static final int MOST_NOTES = 64;

  private static final Pattern PRICE =
      Pattern.compile(
          "(?iu)(?:.*(?:price|preis|prix|precio|prezzo|preço|prijs|цена|价格|価格)"
              + "|(?:.*[ _.-])?(?:cost|amount|rent|salary|miete|pris|cena))"
              + "(?:[ _.-]?(?:amount|value|cents|net|gross|usd|eur|gbp|\\p{Sc}|\\(.*\\)))?");

  /** As a change feed writes a decimal: with its digits, or with its bytes in Base64. */
  private static final Pattern DECIMAL_AS_TEXT =
      Pattern.compile("-?\\d++\\.\\d++|(?:[\\w+/]{4}){0,3}[\\w+/]{2}[\\w+/=]=");

  /** Whoever filters on these expects a number, a truth value, or one of several values. */
  private static final Pattern SEEMS_OTHER =
      Pattern.compile("(?is).*[\\d,;|].*|[tfyn]|yes|no|true|false|wahr|falsch|vrai|faux");

  private final Map<String, Attribute> byColumn = new HashMap<>();
  private final Map<String, JsonNodeType> firstTypes = new HashMap<>();
  private final Map<String, String> firstCurrencies = new HashMap<>();
  private final Set<String> noted = new HashSet<>();
  private final Notation notation;
  private final Consumer<String> notes;

  private final boolean isWatched;

  /** Unless somebody reads the notes as the rows go by, a text that may be a number is refused. */
  public AttributeColumns(Notation notation, Consumer<String> notes, boolean isWatched) {
    this.isWatched = isWatched;
    this.notation = notation;
    this.notes = notes;
  }

  /** Whether digits under this name are an amount, and never a code or a version. */
  public static boolean isPrice(String name) {
    return PRICE.matcher(name).matches();
  }

  /**
   * Takes {@code NAME}, {@code NAME:TYPE} or {@code NAME:number(UNIT|UNIT)}, and returns the name.
   */
  public String choose(String typed) {
    var chosen = new Attribute(typed, null, List.of());
    for (Type type : Type.values()) {
      if (typed.endsWith(type.suffix)) {
        chosen =
            new Attribute(
                typed.substring(0, typed.length() - type.suffix.length()), type, List.of());
      }
    }
    Matcher measure = WITH_UNITS.matcher(typed);
    if (measure.matches()) {
      List<String> units = Stream.of(measure.group(2).split("\\|", -1)).map(Typed::plain).toList();
      if (units.stream().anyMatch(unit -> !unit.matches("\\D.*"))) {
        throw new IllegalArgumentException(
            "a unit cannot be empty or begin with a digit, got " + typed);
      }
      chosen = new Attribute(measure.group(1), Type.NUMBER, units);
    }
    byColumn.put(Typed.name(chosen.name()), chosen);
    return chosen.name();
  }

  /** A chosen column gives one attribute, and a cell with an object gives its members. */
  public void add(ObjectNode attributes, String column, Cell cell) {
    Attribute chosen = byColumn.get(Typed.name(column));
    String name = chosen == null ? column : chosen.name();
    String text = Typed.trim(cell.text());
    if (Missing.isError(text) && chosen != null && chosen.type() != Type.TEXT) {
      throw new IllegalArgumentException(
          "%s is \"%s\", an error of the program that made the file".formatted(name, text));
    }
    Type type = chosen == null ? Type.MEMBERS : chosen.type();
    if (type == null) {
      if (OBJECT.matcher(text).lookingAt()) {
        addMembers(attributes, membersOfChosen(name, cell));
      } else if (cell.type() == Cell.Type.NESTED || ListCell.isList(text)) {
        if (cell.type() != Cell.Type.NESTED) {
          note(
              name, "is taken for a list, as in %s; to keep it whole, add :text to its name", text);
        }
        addList(attributes, name, cell, /* asTexts= */ false);
      } else {
        set(attributes, name, asItShows(name, cell, /* isElement= */ false));
      }
      return;
    }
    switch (type) {
      case MEMBERS -> addMembers(attributes, JsonSyntax.members(cell.object(column)));
      case TEXT -> set(attributes, name, TextNode.valueOf(Typed.trim(cell.single(column))));
      case BOOLEAN -> {
        if (!Missing.isMark(text)) {
          set(attributes, name, BooleanNode.valueOf(Typed.truth(name, cell.single(column))));
        }
      }
      case LIST, TEXTS -> addList(attributes, name, cell, type == Type.TEXTS);
      case NUMBER -> addNumber(attributes, requireNonNull(chosen), cell);
    }
  }

  /** One with no elements is absent. */
  private void addList(ObjectNode attributes, String name, Cell cell, boolean asTexts) {
    ArrayNode list = attributes.arrayNode();
    for (Cell element : ListCell.values(name, cell)) {
      String text = element.single("each of " + name);
      boolean isTruth = Typed.trim(text).matches("(?i)true|false");
      if (!element.isBlank()) {
        list.add(
            asTexts || isTruth
                ? TextNode.valueOf(Typed.trim(text))
                : asItShows(name, element, /* isElement= */ true));
      }
    }
    if (!list.isEmpty()) {
      set(attributes, name, list);
    }
  }

  private Members membersOfChosen(String name, Cell cell) {
    Members members = JsonSyntax.members(cell.object(name));
    if (isPrice(name) || members.names().stream().anyMatch(AttributeColumns::isOwnValue)) {
      throw notOneValue(name, cell);
    }
    note(
        name,
        "is an object, so filters test its members by their own names, as in %s",
        cell.text());
    return members;
  }

  private static boolean isOwnValue(String member) {
    return member.matches("(?i)amount|value|\\$.*");
  }

  private static IllegalArgumentException notOneValue(String name, Cell cell) {
    String member =
        JsonSyntax.members(cell.object(name)).names().stream()
            .filter(AttributeColumns::isOwnValue)
            .findFirst()
            .orElse("MEMBER");
    return new IllegalArgumentException(
        ("%s is an object, which no filter on %1$s matches, got %s; name it as %1$s.%s, or as"
                + " %1$s:members to make an attribute of each member")
            .formatted(name, cell.text(), member));
  }

  private void addMembers(ObjectNode attributes, Members members) {
    for (int i = 0; i < members.names().size(); i++) {
      String name = members.names().get(i);
      Cell cell = members.cells().get(i);
      if (cell.type() == Cell.Type.STRING) {
        noteText(name, cell.text());
      }
      if (cell.type() != Cell.Type.ABSENT) {
        set(attributes, name, cell.json());
      }
    }
  }

  private static void set(ObjectNode attributes, String name, JsonNode value) {
    if (attributes.replace(name, value) != null) {
      throw new IllegalArgumentException(
          "the attribute %s is given twice; name an object's member by its path, as in offer.%1$s"
              .formatted(name));
    }
  }

  private void addNumber(ObjectNode attributes, Attribute chosen, Cell cell) {
    String name = chosen.name();
    if (cell.text().startsWith("{\"")) {
      throw notOneValue(name, cell);
    }
    String text = Typed.trim(cell.single(name));
    if (!hasDigit(text) && (isWatched || Missing.isMark(text))) {
      note(name, "is left out where it has no number, as in \"%s\"", text);
    } else if (cell.type() == Cell.Type.SCALAR) {
      set(attributes, name, cell.json());
    } else {
      String bare = chosen.withoutUnits(text);
      BigDecimal amount = notation.numberIn(name, bare);
      if (amount == null) {
        throw new IllegalArgumentException(
            ("%s must be one amount, such as 79.90 or 79,90 EUR, got \"%s\"; if it has a unit that"
                    + " does not change its size, name that as in %1$s:number(UNIT)")
                .formatted(name, text));
      }
      noteCurrency(name, bare);
      set(attributes, name, DecimalNode.valueOf(amount));
    }
  }

  private JsonNode asItShows(String name, Cell cell, boolean isElement) {
    String text = Typed.trim(cell.text());
    boolean isTruth = text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
    if (cell.type() == Cell.Type.SCALAR) {
      noteType(name, isTruth ? JsonNodeType.BOOLEAN : JsonNodeType.NUMBER, isElement);
      return cell.json();
    }
    boolean isTable = cell.type() == Cell.Type.TABLE;
    BigDecimal amount = isTable ? notation.amountOf(name, text) : null;
    JsonNode value;
    if (amount != null) {
      noteCurrency(name, text);
      value = DecimalNode.valueOf(amount);
    } else if (isTable && isTruth) {
      value = BooleanNode.valueOf(Boolean.parseBoolean(text));
    } else if ((hasDigit(text) && (isPrice(name) || Notation.isMoney(text)))
        || (!isWatched && (isPrice(name) || DECIMAL_AS_TEXT.matcher(text).matches()))) {
      throw new IllegalArgumentException(
          ("%s would be the text \"%s\", which no min or max matches; name it as "
                  + (isElement ? "%1$s:texts" : "%1$s:number, or as %1$s:text"))
              .formatted(name, text));
    } else {
      noteText(name, text);
      value = isTable ? TextNode.valueOf(text) : cell.json();
    }
    noteType(name, value.getNodeType(), isElement);
    return value;
  }

  private static boolean hasDigit(String text) {
    return text.codePoints().anyMatch(Character::isDigit);
  }

  private void noteText(String name, String text) {
    if (SEEMS_OTHER.matcher(text).matches() || Missing.isMark(text)) {
      note(name, "has texts such as \"%s\", which only a filter for that whole text matches", text);
    }
  }

  private void noteType(String name, JsonNodeType type, boolean isElement) {
    if (firstTypes.computeIfAbsent(name, unused -> type) != type) {
      note(
          name,
          "has values of several types, and a filter for 42 does not find \"42\"; to give them"
              + (isElement
                  ? " one, name it as %s:texts"
                  : " one, name it as %s:text or %1$s:number"),
          name);
    }
  }

  private void noteCurrency(String name, String text) {
    String currency = Notation.currencyIn(text);
    if (!currency.isEmpty()
        && !firstCurrencies.computeIfAbsent(name, unused -> currency).equals(currency)) {
      note(
          name,
          "has amounts in %s, and a filter compares only their numbers",
          firstCurrencies.get(name) + " and " + currency);
    }
  }

  /** Says it once for each attribute, with the first example. */
  private void note(String name, String what, String example) {
    if (noted.size() < MOST_NOTES && noted.add(name + " " + what)) {
      notes.accept("the attribute " + name + " " + what.formatted(example));
    }
  }
}
