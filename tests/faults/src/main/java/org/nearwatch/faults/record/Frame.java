package org.nearwatch.faults.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One server-sent event, before its data is parsed. */
record Frame(String name, String id, String data) {
  private static final Pattern COLON = Pattern.compile(": ?");

  /** Returns null at the end of the stream. */
  static @Nullable Frame next(BufferedReader lines, Runnable onLine) throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      onLine.run();
      if (!line.isEmpty()) {
        String[] field = COLON.split(line, 2);
        fields.put(field[0], field[field.length - 1]);
      } else if (fields.containsKey("data")) {
        return new Frame(
            fields.getOrDefault("event", ""), fields.getOrDefault("id", ""), fields.get("data"));
      }
    }
    return null;
  }

  JsonNode parse() {
    JsonNode parsed = ApiJson.parse(data);
    if (name.equals("change")) {
      if (Long.parseLong(id) >= ApiJson.position(parsed)) {
        throw new IllegalStateException("to resume from this id would skip changes: " + this);
      }
    } else if (!Long.toString(ApiJson.position(parsed)).equals(id)) {
      throw new IllegalStateException("an event's id is not its position: " + this);
    }
    return parsed;
  }
}
