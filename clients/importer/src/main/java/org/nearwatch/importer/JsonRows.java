package org.nearwatch.importer;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BoundedReader;
import org.apache.commons.io.input.CloseShieldReader;
import org.jspecify.annotations.Nullable;
import org.nearwatch.importer.Rows.Row;
import org.nearwatch.importer.Rows.Sink;
import org.nearwatch.values.Cell;
import org.nearwatch.values.JsonSyntax;
import org.nearwatch.values.JsonSyntax.Members;
import org.nearwatch.values.Typed;

/** Objects or GeoJSON features: one a line, spread over lines, in an array or in a collection. */
final class JsonRows {
  enum Form {
    LINES,
    SPREAD,
    ARRAY,
    COLLECTION
  }

  private record Shape(List<String> names, boolean isFeature) {}

  /** A comment, or the fence that came with a snippet. */
  private static final Pattern REMARK = Pattern.compile("(?:#|//|```).*");

  private static final Pattern OBJECT = Pattern.compile("(?:" + REMARK + "\\s++)*+\\{");
  private static final Pattern ARRAY = Pattern.compile("\\[\\s*[{\\]]");
  private static final Pattern REMARKED_ARRAY =
      Pattern.compile("(?:" + REMARK + "\\s++)++" + ARRAY);
  private static final Pattern UNDECIDED = Pattern.compile("(?:" + REMARK + "\\s*+)*+|\\[");

  private static final int PEEK_CHARS = 4096;

  /** The first object tells the form. This is many times the largest one that can be a write. */
  private static final int FIRST_OBJECT_CHARS = 1 << 20;

  /** Objects that leave out their empty members come in many shapes, but memory is bounded. */
  private static final int MOST_LAYOUTS = 1000;

  private final BufferedReader in;
  private final ColumnMapping columns;
  private final @Nullable Sink sink;
  private final Map<Shape, RowLayout> layouts = new HashMap<>();

  /** The names that {@code --column} gives, and that no row has had so far. */
  private final Set<String> unseen;

  private long rows;
  private @Nullable String moreRows;
  private boolean isLive;

  /** Without a sink, it only looks for what refuses the whole file. */
  JsonRows(BufferedReader in, ColumnMapping columns, @Nullable Sink sink) {
    this.in = in;
    this.columns = columns;
    this.sink = sink;
    unseen = new TreeSet<>(columns.chosenNames());
  }

  /**
   * Tells the form by the start, which it leaves unread, or null if that is not JSON. It waits for
   * no more than that takes, as a pipe may be slow.
   */
  static @Nullable Form formOf(BufferedReader in) throws IOException {
    in.mark(PEEK_CHARS);
    char[] peeked = new char[PEEK_CHARS];
    String start = "";
    int length = 0;
    while (length < PEEK_CHARS && UNDECIDED.matcher(start).matches()) {
      int more = in.read(peeked, length, PEEK_CHARS - length);
      if (more < 0 && start.isEmpty()) {
        throw new Refusal("the file is empty");
      } else if (more < 0) {
        break;
      }
      length += more;
      start = Typed.trim(new String(peeked, 0, length));
    }
    in.reset();
    if (ARRAY.matcher(start).lookingAt()) {
      return Form.ARRAY;
    } else if (REMARKED_ARRAY.matcher(start).lookingAt()) {
      throw new Refusal(
          "a JSON array can have no comment or code fence round it; delete those lines");
    }
    return OBJECT.matcher(start).lookingAt() ? formOfObjects(in) : null;
  }

  /** Reads all, with no sink. */
  Ending check(Form form) throws IOException, InterruptedException {
    read(form);
    if (!layouts.isEmpty() && !unseen.isEmpty()) {
      throw new Refusal("no row has a member called " + describeUnseen());
    }
    boolean isList = form == Form.ARRAY || form == Form.COLLECTION;
    return new Ending(isList ? Ending.Mark.END_OF_LIST : Ending.Mark.END_OF_ROW, rows, moreRows);
  }

  /** Reads rows that could not be checked first. */
  void readLive(Form form) throws IOException, InterruptedException {
    isLive = true;
    read(form);
  }

  private String describeUnseen() {
    return String.join(" or ", unseen)
        + ", which --column names; one inside another is named by its path, as in offer.price";
  }

  void read(Form form) throws IOException, InterruptedException {
    if (form == Form.LINES) {
      readLines();
    } else {
      readDocument(form);
    }
  }

  private static Form formOfObjects(BufferedReader in) throws IOException {
    in.mark(FIRST_OBJECT_CHARS + 1);
    var start =
        new BoundedReader(CloseShieldReader.wrap(in), FIRST_OBJECT_CHARS) {
          // The inherited one would wait for a slow pipe to fill the whole array.
          @Override
          public int read(char[] into, int offset, int length) throws IOException {
            return super.read(into, offset, 1);
          }
        };
    try (JsonParser parser = JsonSyntax.READER.createParser(start)) {
      parser.nextToken();
      int line = parser.currentTokenLocation().getLineNr();
      if (GeoJson.isCollection(parser)) {
        return Form.COLLECTION;
      }
      return parser.currentTokenLocation().getLineNr() == line ? Form.LINES : Form.SPREAD;
    } catch (JsonProcessingException e) {
      return Form.LINES;
    } finally {
      in.reset();
    }
  }

  private void readLines() throws IOException, InterruptedException {
    long number = 0;
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      number++;
      String json = Typed.trim(line);
      if (json.isEmpty() || REMARK.matcher(json).matches()) {
        continue;
      }
      try (JsonParser parser = JsonSyntax.READER.createParser(json)) {
        parser.nextToken();
        Members object = objectOrNull(parser);
        take(number, parser.nextToken() == null ? object : null);
      } catch (JsonProcessingException e) {
        rows++;
        reject(number, "each line must be one whole JSON object, but " + JsonSyntax.slip(e));
      }
    }
  }

  /** Nothing tells where the next object begins after a slip, so one refuses the file. */
  private void readDocument(Form form) throws IOException, InterruptedException {
    JsonParser parser = JsonSyntax.READER.createParser(in);
    try {
      parser.nextToken();
      if (form == Form.SPREAD) {
        do {
          takeNext(parser);
        } while (parser.nextToken() != null);
      } else if (form == Form.ARRAY) {
        readArray(parser);
      } else {
        readCollection(parser);
      }
      if (parser.nextToken() != null) {
        throw new Refusal(
            parser.currentLocation().getLineNr(), "nothing may follow the list of rows");
      }
    } catch (JsonProcessingException e) {
      throw new Refusal(
          parser.currentLocation().getLineNr(), "the file is broken here: " + JsonSyntax.slip(e));
    }
  }

  private void readCollection(JsonParser parser) throws IOException, InterruptedException {
    var others = new Members(new ArrayList<>(), new ArrayList<>());
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
        readArray(parser);
      } else if (name.equals("crs")) {
        GeoJson.checkSystem(parser.currentTokenLocation().getLineNr(), Cell.of(parser));
      } else if (GeoJson.OF_PAGES.contains(name)) {
        others.add(name, Cell.of(parser));
      } else {
        parser.skipChildren();
      }
    }
    moreRows = GeoJson.signOfMoreRows(others, rows);
  }

  private void readArray(JsonParser parser) throws IOException, InterruptedException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      takeNext(parser);
    }
  }

  private void takeNext(JsonParser parser) throws IOException, InterruptedException {
    take(parser.currentTokenLocation().getLineNr(), objectOrNull(parser));
  }

  private static @Nullable Members objectOrNull(JsonParser parser) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      return JsonSyntax.members(parser);
    }
    parser.skipChildren();
    return null;
  }

  private void take(long line, @Nullable Members object) throws IOException, InterruptedException {
    rows++;
    if (object == null) {
      reject(line, "each row must be one JSON object");
      return;
    }
    boolean isFeature = GeoJson.isFeature(object);
    Members members = isFeature ? GeoJson.columns(object) : object;
    Nested.addChosen(members, columns);
    if (!unseen.isEmpty()) {
      members.names().forEach(name -> unseen.remove(ColumnMapping.plain(name)));
      if (isLive && rows == 1 && !unseen.isEmpty()) {
        columns.note("the first row has no member called " + describeUnseen());
      }
    }
    try {
      if (isFeature) {
        GeoJson.checkSystemOf(line, object);
      } else {
        removeOp(members);
      }
      if (!isFeature && isUnplaced(members.names())) {
        Nested.addPlace(members, columns, line);
      }
      RowLayout layout = layoutOf(line, new Shape(members.names(), isFeature));
      if (sink != null) {
        Row row = layout.read(line, members.cells());
        if (isFeature) {
          GeoJson.locate(object, row);
        }
        sink.accept(row);
      }
    } catch (IllegalArgumentException e) {
      if (sink != null) {
        sink.takeBad(columns.readableOf(line, members.names(), members.cells()), e);
      }
    }
  }

  private void reject(long line, String cause) throws IOException, InterruptedException {
    if (sink != null) {
      sink.reject(line, null, cause);
    }
  }

  /** A shape that has a layout has been asked before. */
  private boolean isUnplaced(List<String> names) {
    RowLayout known = layouts.get(new Shape(names, false));
    return known != null ? known.placeColumns().isEmpty() : columns.lacksPlace(names);
  }

  private RowLayout layoutOf(long line, Shape shape) throws IOException {
    RowLayout layout = layouts.get(shape);
    if (layout == null) {
      if (layouts.size() == MOST_LAYOUTS) {
        layouts.clear();
      }
      layout = columns.of(line, shape.names(), shape.isFeature());
      layouts.put(shape, layout);
    }
    return layout;
  }

  /** A line of a batch names its kind, which must be this command's. */
  private void removeOp(Members object) {
    int at = object.names().indexOf("op");
    if (at >= 0) {
      object.names().remove(at);
      Cell op = object.cells().remove(at);
      if (!op.isBlank() && !op.text().equals(columns.kind.op())) {
        throw new IllegalArgumentException(
            "op must be \"%s\" here, got %s".formatted(columns.kind.op(), op.json()));
      }
    }
  }
}
