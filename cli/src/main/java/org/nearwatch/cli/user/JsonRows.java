package org.nearwatch.cli.user;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.io.input.BoundedReader;
import org.apache.commons.io.input.CloseShieldReader;
import org.jspecify.annotations.Nullable;
import org.nearwatch.cli.user.JsonSyntax.Members;

/** Objects or GeoJSON features: one a line, spread over lines, in an array or in a collection. */
final class JsonRows implements Rows {
  private enum Form {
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
  private static final Pattern UNDECIDED = Pattern.compile("(?:" + REMARK + "\\s*+)*+|\\[");

  /** The first object tells the form. This is many times the largest one that can be a write. */
  private static final int FIRST_OBJECT_CHARS = 1 << 20;

  /** Objects that leave out their empty members come in many shapes, but memory is bounded. */
  private static final int MOST_LAYOUTS = 1000;

  private final BufferedReader in;
  private final Columns columns;
  private final boolean isArray;
  private final Map<Shape, Layout> layouts = new HashMap<>();

  private JsonRows(BufferedReader in, Columns columns, boolean isArray) {
    this.in = in;
    this.columns = columns;
    this.isArray = isArray;
  }

  /** Whether it takes more of a file than this to tell if it is JSON. */
  static boolean mayFollow(String start) {
    return UNDECIDED.matcher(start).matches();
  }

  /** The rows of a file that starts so, or null if it is not JSON. */
  static @Nullable Rows of(String start, BufferedReader in, Columns columns) {
    boolean isArray = ARRAY.matcher(start).lookingAt();
    return isArray || OBJECT.matcher(start).lookingAt() ? new JsonRows(in, columns, isArray) : null;
  }

  @Override
  public void readInto(Sink sink) throws IOException, InterruptedException {
    Form form = isArray ? Form.ARRAY : formOfObjects();
    if (form == Form.LINES) {
      readLines(sink);
    } else {
      readDocument(form, sink);
    }
  }

  private Form formOfObjects() throws IOException {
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

  private void readLines(Sink sink) throws IOException, InterruptedException {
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
        take(number, parser.nextToken() == null ? object : null, sink);
      } catch (JsonProcessingException e) {
        sink.reject(number, "each line must be one whole JSON object, but " + JsonSyntax.slip(e));
      }
    }
  }

  /** Nothing tells where the next object begins after a slip, so one ends the file. */
  private void readDocument(Form form, Sink sink) throws IOException, InterruptedException {
    JsonParser parser = JsonSyntax.READER.createParser(in);
    try {
      parser.nextToken();
      if (form == Form.SPREAD) {
        do {
          takeNext(parser, sink);
        } while (parser.nextToken() != null);
      } else if (form == Form.ARRAY) {
        readArray(parser, sink);
      } else {
        readCollection(parser, sink);
      }
      if (parser.nextToken() != null) {
        sink.reject(parser.currentLocation().getLineNr(), "nothing may follow the list of rows");
      }
    } catch (JsonProcessingException e) {
      sink.reject(
          parser.currentLocation().getLineNr(),
          "the file is broken here, and the rest was not read: " + JsonSyntax.slip(e));
    }
  }

  private void readCollection(JsonParser parser, Sink sink)
      throws IOException, InterruptedException {
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (parser.nextToken() == JsonToken.START_ARRAY && name.equals("features")) {
        readArray(parser, sink);
      } else if (name.equals("crs")) {
        GeoJson.checkSystem(Cell.of(parser));
      } else {
        parser.skipChildren();
      }
    }
  }

  private void readArray(JsonParser parser, Sink sink) throws IOException, InterruptedException {
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      takeNext(parser, sink);
    }
  }

  private void takeNext(JsonParser parser, Sink sink) throws IOException, InterruptedException {
    take(parser.currentTokenLocation().getLineNr(), objectOrNull(parser), sink);
  }

  private static @Nullable Members objectOrNull(JsonParser parser) throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      return JsonSyntax.members(parser);
    }
    parser.skipChildren();
    return null;
  }

  private void take(long line, @Nullable Members object, Sink sink)
      throws IOException, InterruptedException {
    if (object == null) {
      sink.reject(line, "each row must be one JSON object");
      return;
    }
    try {
      sink.accept(row(line, object));
    } catch (IllegalArgumentException e) {
      sink.reject(line, String.valueOf(e.getMessage()));
    }
  }

  private Row row(long line, Members object) throws IOException {
    boolean isFeature = GeoJson.isFeature(object);
    Members members = isFeature ? GeoJson.columns(object) : withoutOp(object);
    var shape = new Shape(members.names(), isFeature);
    Layout layout = layouts.get(shape);
    if (layout == null) {
      if (layouts.size() == MOST_LAYOUTS) {
        layouts.clear();
      }
      layout = columns.of(line, members.names(), isFeature);
      layouts.put(shape, layout);
    }
    Row row = layout.read(line, members.cells());
    if (isFeature) {
      GeoJson.locate(object, row);
    }
    return row;
  }

  /** A line of a batch names its kind, which must be this command's. */
  private Members withoutOp(Members object) {
    int at = object.names().indexOf("op");
    if (at >= 0) {
      object.names().remove(at);
      Cell op = object.cells().remove(at);
      if (!op.isBlank() && !op.text().equals(columns.kind.op())) {
        throw new IllegalArgumentException(
            "op must be \"%s\" here, got %s".formatted(columns.kind.op(), op.json()));
      }
    }
    return object;
  }
}
