package org.nearwatch.importer;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nearwatch.client.Json;
import org.nearwatch.values.AttributeColumns;
import org.nearwatch.values.Cell;
import org.nearwatch.values.Notation;
import org.nearwatch.values.Typed;

/** Decides which of a file's columns, or of an object's members, gives which field of a write. */
final class ColumnMapping {
  /** The field of a column that gives none. */
  static final String OTHER = "";

  private static final Map<String, String> OTHER_NAMES =
      Map.of(
          "latitude",
          "lat",
          "longitude",
          "lon",
          "lng",
          "lon",
          "long",
          "lon",
          "keyword",
          "keywords");

  /** A column of its own may have a location's compass letter, as in GPS logs and photos' data. */
  private static final Map<String, Pattern> COMPASS =
      Map.of(
          "lat",
          compass("lat(?:itude)?", "n[/_]?s"),
          "lon",
          compass("lon(?:g|gitude)?|lng", "e[/_]?w"));

  private static final Pattern LIKE_KEYWORDS =
      Pattern.compile(".*(?:quer(?:y|ies)|terms?|words?|phrases?|text|tags?)|search|q|kw");

  /** Objects may each have members of their own, and the terminal must not fill with notes. */
  private static final int MOST_NOTES = 20;

  final WriteKind kind;
  final Notation notation;
  final AttributeColumns attributes;
  final IgnoredColumns ignored = new IgnoredColumns();
  private final PrintWriter notes;
  private final Set<String> noted = new HashSet<>();

  /** The columns that the user named for a field, in lower case. */
  private final Map<String, List<String>> chosen = new HashMap<>();

  private final List<String> paths;
  private boolean hasUnusedColumns;

  /** Takes the values of {@code --column}, each {@code FIELD=NAME,NAME}. */
  ColumnMapping(WriteKind kind, List<String> choices, Notation notation, PrintWriter notes) {
    this.kind = kind;
    this.notation = notation;
    this.notes = notes;
    attributes =
        new AttributeColumns(
            notation, words -> notes.println(Typed.printable(words)), /* isWatched= */ true);
    for (String choice : choices) {
      String[] sides = choice.split("=", 2);
      if (sides.length < 2 || !kind.fields().contains(sides[0])) {
        throw new IllegalArgumentException(
            "--column takes FIELD=NAME, where the field is one of %s; got '%s'"
                .formatted(String.join(", ", kind.fields()), choice));
      }
      List<String> names = chosen.computeIfAbsent(sides[0], _ -> new ArrayList<>());
      Arrays.stream(sides[1].split(","))
          .map(name -> sides[0].equals("attributes") ? attributes.choose(Typed.trim(name)) : name)
          .map(ColumnMapping::plain)
          .filter(name -> !name.isEmpty())
          .forEach(names::add);
      if (names.size() > 1 && !joinsColumns(sides[0])) {
        throw new IllegalArgumentException("--column can name only one column for " + sides[0]);
      }
    }
    paths = chosenNames().stream().filter(name -> name.contains(".")).toList();
  }

  /** The value of an id, a key or an owner. */
  String idOf(String name, Cell cell) {
    return Ids.idOf(
        notation,
        name,
        cell.type() == Cell.Type.TABLE ? Typed.trim(cell.text()) : cell.single(name));
  }

  /** The id and the expiry of a row that is bad in any way, as far as they can be read. */
  Rows.Row readableOf(long line, List<String> names, List<Cell> cells) {
    var row = new Rows.Row(line, Json.MAPPER.createObjectNode(), Json.MAPPER.createObjectNode());
    Map<String, List<Integer>> found = new HashMap<>();
    for (String field : List.of("id", "expires_at")) {
      if (sources(field, names).size() == 1) {
        found.put(field, sources(field, names));
        try {
          row = new RowLayout(this, names, found, List.of(), List.of(), Map.of()).read(line, cells);
        } catch (IllegalArgumentException _) {
          break;
        }
      }
    }
    return row;
  }

  /** Whether these could be a table's header. */
  boolean hasPlace(List<String> names) {
    return !sources("lat", names).isEmpty() && !sources("lon", names).isEmpty();
  }

  /** Whether these give neither a latitude nor a longitude. */
  boolean lacksPlace(List<String> names) {
    return sources("lat", names).isEmpty() && sources("lon", names).isEmpty();
  }

  /** All the names that {@code --column} gives, in lower case. */
  List<String> chosenNames() {
    return chosen.values().stream().flatMap(List::stream).sorted().toList();
  }

  /** Whether the user has said that no column gives a field. */
  boolean isWaived(String field) {
    return List.of().equals(chosen.get(field));
  }

  /** Whether any row so far has had a column that is not stored. */
  boolean hasUnusedColumns() {
    return hasUnusedColumns;
  }

  /** The chosen names that may lead into an object, as {@code seller.lat} does. */
  List<String> chosenPaths() {
    return paths;
  }

  /** The fields without a column, or the chosen columns that are not there, make one error. */
  RowLayout ofTable(long line, List<String> header) throws IOException {
    List<String> lower = header.stream().map(ColumnMapping::plain).toList();
    for (String field : kind.fields()) {
      for (String name : chosen.getOrDefault(field, List.of())) {
        if (!lower.contains(name)) {
          throw new Refusal(line, "no column is called %s, got %s".formatted(name, header));
        }
      }
    }
    for (List<String> choice : kind.neededColumns()) {
      if (choice.stream().allMatch(field -> sources(field, header).isEmpty())) {
        throw new Refusal(
            line,
            "a column must be called %s, got %s; or name one with --column %s=NAME"
                .formatted(
                    choice.contains("text")
                        ? "text, title, description or keywords"
                        : choice.getFirst(),
                    header,
                    choice.getFirst()));
      }
    }
    try {
      return of(line, header, false);
    } catch (IllegalArgumentException e) {
      throw new Refusal(line, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Gives each column its field.
   *
   * @param isLocated the row's location comes from elsewhere, as from a GeoJSON point
   * @throws IllegalArgumentException if two columns claim one field
   * @throws IOException if the whole file must be refused
   */
  RowLayout of(long line, List<String> names, boolean isLocated) throws IOException {
    refuseSavedSearches(line, names);
    askAboutExpiry(line, names);
    askAboutKeywords(line, names);
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new IllegalArgumentException("two columns are called " + name);
      }
    }
    Map<String, List<Integer>> sources = new HashMap<>();
    List<String> fields = new ArrayList<>(Collections.nCopies(names.size(), OTHER));
    for (String field : kind.fields()) {
      boolean isGiven = isLocated && (field.equals("lat") || field.equals("lon"));
      List<Integer> columns = isGiven ? List.of() : sources(field, names);
      if (columns.size() > 1 && !chosen.containsKey(field) && !isMadeText(field, names)) {
        throw new IllegalArgumentException(
            "%s is given twice, by %s; keep one, or choose with --column %1$s=NAME"
                .formatted(field, columns.stream().map(names::get).toList()));
      }
      if (columns.isEmpty() && !chosen.containsKey(field)) {
        noteLookalike(field, names);
      }
      sources.put(field, columns);
      for (int column : columns) {
        ignored.refuseIfChosen(names.get(column), field);
        fields.set(column, field);
      }
    }
    if (isMadeText("text", names)) {
      List<Integer> parts = sources("text", names);
      if (!parts.isEmpty()) {
        note("the text is made of " + parts.stream().map(names::get).toList());
      }
      if (!sources("keywords", names).isEmpty()) {
        // Version 0.1.0 took such a file, and its readers look for these columns in data.
        parts.forEach(column -> fields.set(column, OTHER));
      }
    }
    List<Integer> others = new ArrayList<>();
    for (int column = 0; column < names.size(); column++) {
      if (fields.get(column).equals(OTHER)) {
        others.add(column);
        hasUnusedColumns = !kind.isPost();
        ignored.see(names.get(column));
      }
    }
    noteOthers(others.stream().map(names::get).filter(name -> !RowLayout.isUnnamed(name)).toList());
    Map<String, Integer> compasses = new HashMap<>();
    COMPASS.forEach(
        (field, name) ->
            others.stream()
                .filter(column -> name.matcher(plain(names.get(column))).matches())
                .forEach(column -> compasses.put(field, column)));
    List<Integer> place =
        Stream.of("lat", "lon")
            .flatMap(field -> sources.getOrDefault(field, List.of()).stream())
            .toList();
    return new RowLayout(this, names, sources, others, place, compasses);
  }

  private static Pattern compass(String field, String letters) {
    return Pattern.compile(
        "(?:gps[ _]?)?(?:%s)[ _.-]?(?:ref|dir|direction|hem|hemi|hemisphere|%s)|%2$s(?:[ _]indicator)?"
            .formatted(field, letters));
  }

  /** Version 0.4.0 put such a column into data, so to read it unasked would edit every post. */
  private void askAboutExpiry(long line, List<String> names) throws Refusal {
    if (kind == WriteKind.PUT && !chosen.containsKey("expires_at")) {
      for (int column : sources("expires_at", names)) {
        if (!plain(names.get(column)).equals("expires_at")) {
          throw new Refusal(
              line,
              ("%s may be the posts' expiry; add --column 'expires_at=%1$s', or to keep it in data,"
                      + " --column expires_at=")
                  .formatted(names.get(column)));
        }
      }
    }
  }

  /** A search that has lost its keywords would alert its owner to every post nearby. */
  private void askAboutKeywords(long line, List<String> names) throws Refusal {
    if (!kind.isPost() && !chosen.containsKey("keywords") && sources("keywords", names).isEmpty()) {
      for (int column : unchosen(names, name -> LIKE_KEYWORDS.matcher(lettersOf(name)).matches())) {
        throw new Refusal(
            line,
            ("%s may be the searches' keywords; add --column 'keywords=%1$s', or if they have none,"
                    + " --column keywords=")
                .formatted(names.get(column)));
      }
    }
  }

  private void noteLookalike(String field, List<String> names) {
    for (String name : names) {
      if (kind.isPost()
          && field.equals("expires_at")
          && UnusedLimits.OF_AN_EXPIRY.matcher(lettersOf(name)).matches()) {
        note(
            "%s is not used as %s; if it is that, add --column '%2$s=%1$s'".formatted(name, field));
      }
    }
  }

  /** Posts are public and stay for good, and a saved search tells where somebody lives. */
  private void refuseSavedSearches(long line, List<String> names) throws IOException {
    if (!kind.isPost() || chosen.containsKey("keywords") || sources("keywords", names).isEmpty()) {
      return;
    }
    // A post's column "alert" alone may be of the weather.
    boolean alerts = !called("alert", names).isEmpty() && sources("text", names).isEmpty();
    if (alerts || !called("k", names).isEmpty()) {
      throw new Refusal(
          line,
          ("keywords and %s make this a saved search, and posting it would publish its location for"
                  + " good; use `nearwatch subscribe`, or if these are posts, add --column"
                  + " keywords=%s")
              .formatted(alerts ? "alert" : "k", names.get(sources("keywords", names).getFirst())));
    }
  }

  private List<Integer> sources(String field, List<String> names) {
    List<String> wanted = chosen.get(field);
    if (wanted != null) {
      return wanted.stream().flatMap(name -> exactly(name, names).stream()).toList();
    }
    List<Integer> columns = called(field, names);
    if (columns.isEmpty() && field.equals("text")) {
      columns.addAll(called("title", names));
      columns.addAll(called("description", names));
    } else if (columns.isEmpty() && field.equals("key") && kind == WriteKind.SUBSCRIBE) {
      columns.addAll(called("id", names));
    } else if (columns.isEmpty() && field.contains("_")) {
      columns.addAll(unchosen(names, name -> lettersOf(name).equals(lettersOf(field))));
    }
    return columns;
  }

  private boolean isMadeText(String field, List<String> names) {
    return kind.isPost()
        && field.equals("text")
        && !chosen.containsKey(field)
        && called(field, names).isEmpty();
  }

  /** The columns with this name or another name for it, but none that is chosen for a field. */
  List<Integer> called(String field, List<String> names) {
    return unchosen(names, name -> OTHER_NAMES.getOrDefault(name, name).equals(field));
  }

  private List<Integer> unchosen(List<String> names, Predicate<String> fits) {
    List<Integer> columns = new ArrayList<>();
    for (int column = 0; column < names.size(); column++) {
      String name = plain(names.get(column));
      if (fits.test(name) && chosen.values().stream().noneMatch(taken -> taken.contains(name))) {
        columns.add(column);
      }
    }
    return columns;
  }

  private static List<Integer> exactly(String name, List<String> names) {
    int column = names.stream().map(ColumnMapping::plain).toList().indexOf(name);
    return column < 0 ? List.of() : List.of(column);
  }

  private void noteOthers(List<String> others) {
    if (others.isEmpty()) {
      return;
    }
    note(
        "the columns "
            + others
            + (kind.isPost()
                ? " go into data, where keywords find nothing; --column text=NAME,NAME chooses the"
                    + " text, and --column attributes=NAME,NAME what filters can test"
                : " are printed with each id, and not stored"));
  }

  /** Tells the user of a choice that was made for them, once. */
  void note(String words) {
    if (noted.size() < MOST_NOTES && noted.add(words)) {
      notes.println(Typed.printable(words));
    }
  }

  private static boolean joinsColumns(String field) {
    return field.equals("text") || field.equals("keywords") || field.equals("attributes");
  }

  /** The same for {@code Expires At}, {@code expiresAt} and {@code expires_at}. */
  static String lettersOf(String name) {
    return plain(name).replaceAll("[\\s\\h_.()-]", "");
  }

  static String plain(String name) {
    return Typed.name(name);
  }
}
