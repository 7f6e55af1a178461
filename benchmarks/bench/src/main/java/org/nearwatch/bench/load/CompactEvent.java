package org.nearwatch.bench.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;

/** Reads a {@code results} event, no further than is needed. */
final class CompactEvent {
  private CompactEvent() {}

  /** Returns the index of each subscription that it changes. The posts are left unread. */
  static IntArrayList subscriptions(byte[] bytes, int offset, int length) throws IOException {
    try (JsonParser parser = AnswerParser.JSON.createParser(bytes, offset, length)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        if (field.equals("changes")) {
          var indexes = new IntArrayList();
          while (parser.nextToken() == JsonToken.START_ARRAY) {
            indexes.add(parser.nextIntValue(-1));
            while (parser.nextToken().isNumeric()) {
              // Its size and insertions.
            }
          }
          return indexes;
        }
        parser.skipChildren();
      }
    }
    throw new IOException("no \"changes\" in " + AnswerParser.text(bytes, offset, length));
  }

  /** Spells one of its changes out as a delta, given the order that the client held. */
  static JsonNode asDelta(JsonNode event, int number, long[] held) throws IOException {
    JsonNode change = event.path("changes").path(number);
    ObjectNode delta = AnswerParser.JSON.createObjectNode().set("position", event.path("position"));
    ArrayNode added = delta.putArray("added");
    var order = new LongArrayList(held);
    try {
      for (int at = 2; at < change.size(); at += 3) {
        ObjectNode post =
            event.required("posts").required(change.required(at + 1).asInt()).deepCopy();
        added.add(post.<ObjectNode>set("distance_m", change.required(at + 2)));
        order.rem(post.path("position").asLong());
      }
      for (int i = 0; i < added.size(); i++) {
        order.add(change.get(2 + 3 * i).asInt(), added.get(i).path("position").asLong());
      }
      order
          .subList(0, change.required(1).asInt())
          .longStream()
          .forEach(delta.putArray("order")::add);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException("the change " + change + " does not fit: " + e.getMessage(), e);
    }
    return delta;
  }
}
