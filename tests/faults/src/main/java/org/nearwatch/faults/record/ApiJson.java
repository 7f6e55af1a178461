package org.nearwatch.faults.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.Event;
import org.nearwatch.faults.history.GridPoint;

/** The API's JSON. An answer that lacks a promised field throws. */
public final class ApiJson {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** A post is shown thousands of times, and kept once. */
  private final Map<ClientWrite.Post, ClientWrite.Post> shown = new ConcurrentHashMap<>();

  /** So is its position in a delta's order, and the id of a subscription. */
  private final Map<Long, Long> positions = new ConcurrentHashMap<>();

  private final Map<String, String> ids = new ConcurrentHashMap<>();

  public static JsonNode parse(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("not JSON: " + text, e);
    }
  }

  static ObjectNode object() {
    return MAPPER.createObjectNode();
  }

  static ObjectNode body(ClientWrite write) {
    return switch (write) {
      case ClientWrite.Post post ->
          located(post.location(), post.keywords())
              .put("id", post.id())
              .put("text", post.text())
              .put("data", post.data());
      case ClientWrite.Put put ->
          body(put.post())
              .put("key", put.key())
              .put("expires_at", Objects.toString(put.expiresAt(), null));
      case ClientWrite.Withdraw(String key, String id) -> object().put("id", id).put("key", key);
      case ClientWrite.Subscribe subscribe -> {
        ObjectNode node =
            located(subscribe.location(), subscribe.keywords())
                .put("key", subscribe.key())
                .put("k", subscribe.k());
        yield subscribe.existing() ? node.put("existing", true) : node;
      }
      case ClientWrite.Unsubscribe unsubscribe -> object().put("id", unsubscribe.id());
    };
  }

  static String batchLine(ClientWrite write) {
    String op =
        switch (write) {
          case ClientWrite.Post _ -> "post";
          case ClientWrite.Put _ -> "put";
          case ClientWrite.Withdraw _ -> "withdraw";
          case ClientWrite.Subscribe _ -> "subscribe";
          case ClientWrite.Unsubscribe _ -> "unsubscribe";
        };
    return body(write).put("op", op).toString();
  }

  private static ObjectNode located(GridPoint location, List<String> keywords) {
    ObjectNode node = object().put("lat", location.lat()).put("lon", location.lon());
    keywords.forEach(node.putArray("keywords")::add);
    return node;
  }

  static String id(JsonNode node) {
    return node.required("id").asText();
  }

  static long position(JsonNode node) {
    return node.required("position").longValue();
  }

  ClientWrite feedLine(JsonNode line) {
    return switch (line.required("op").asText()) {
      case "post" -> post(line);
      case "subscribe" -> subscribe(line.required("key").asText(), line);
      default -> new ClientWrite.Unsubscribe(id(line));
    };
  }

  static ClientWrite.Subscribe subscribe(String key, JsonNode node) {
    return new ClientWrite.Subscribe(
        key,
        location(node),
        keywords(node),
        node.required("k").intValue(),
        node.path("existing").asBoolean());
  }

  Event.Result result(JsonNode node, long atNanos) {
    return new Event.Result(
        atNanos, position(node), once(ids, id(node)), matches(node.required("matches")));
  }

  Event event(String name, JsonNode data, boolean delta, long atNanos) {
    return switch (name) {
      case "result", "change" ->
          delta
              ? new Event.Delta(
                  atNanos,
                  position(data),
                  once(ids, id(data)),
                  data.required("order")
                      .valueStream()
                      .map(at -> once(positions, at.longValue()))
                      .toList(),
                  matches(data.required("added")))
              : result(data, atNanos);
      case "progress" -> new Event.Progress(atNanos, position(data));
      case "end" ->
          new Event.End(atNanos, position(data), id(data), data.required("reason").asText());
      default -> throw new IllegalArgumentException("an event called " + name);
    };
  }

  private List<Event.Match> matches(JsonNode array) {
    return array
        .valueStream()
        .map(match -> match(match, match.required("distance_m").doubleValue()))
        .toList();
  }

  Event.Match match(JsonNode post, double meters) {
    return new Event.Match(post(post), position(post), meters);
  }

  ClientWrite.Post post(JsonNode node) {
    var post =
        new ClientWrite.Post(
            id(node),
            location(node),
            node.required("text").asText(),
            keywords(node),
            node.required("data").longValue());
    return once(shown, post);
  }

  private static <T> T once(Map<T, T> kept, T value) {
    return kept.computeIfAbsent(value, _ -> value);
  }

  private static GridPoint location(JsonNode node) {
    return GridPoint.ofDegrees(
        node.required("lat").doubleValue(), node.required("lon").doubleValue());
  }

  private static List<String> keywords(JsonNode node) {
    return node.path("keywords").valueStream().map(JsonNode::asText).toList();
  }
}
