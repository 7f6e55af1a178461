package org.nearwatch.bench.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.bench.check.Point;
import org.nearwatch.bench.report.Report.Shown;
import org.nearwatch.bench.report.Violations;
import org.nearwatch.bench.report.Violations.Promise;
import org.nearwatch.workload.Attributes;
import org.nearwatch.workload.BatchLines;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Lives;

/** Parses the API's answers. One that is not of the documented form throws an IOException. */
final class AnswerParser {
  static final ObjectMapper JSON = new ObjectMapper();
  static final long[] NO_MATCHES = {};

  /** Allows for a distance that is rounded to a tenth of a metre. */
  private static final double DISTANCE_SLACK_METERS = 0.051;

  /**
   * One line of a batch's answer: stored if {@code status} is 200, and otherwise a problem.
   *
   * @param removed whether it took a live post away
   */
  record Ack(
      int status, String id, long position, boolean duplicate, boolean removed, String problem) {}

  private final Context context;
  private final Observations seen;
  private final Violations violations;

  AnswerParser(Context context, Observations seen) {
    this.context = context;
    this.seen = seen;
    violations = seen.violations;
  }

  static List<Ack> acks(byte[] body, int expected) throws IOException {
    var acks = new ArrayList<Ack>(expected);
    try (JsonParser parser = JSON.createParser(body)) {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        acks.add(ack(parser));
      }
    }
    if (acks.size() != expected) {
      throw new IOException(
          "a batch of %d lines was answered with %d".formatted(expected, acks.size()));
    }
    return acks;
  }

  private static Ack ack(JsonParser parser) throws IOException {
    int status = 200;
    String id = "";
    long position = 0;
    boolean duplicate = false;
    boolean removed = false;
    String problem = "";
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "id" -> id = parser.getText();
        case "position" -> position = parser.getLongValue();
        case "duplicate" -> duplicate = parser.getBooleanValue();
        case "removed" -> removed = parser.getBooleanValue();
        case "replaced" -> removed = true;
        case "error" -> {
          JsonNode error = parser.readValueAsTree();
          status = error.path("status").asInt();
          problem = error.toString();
        }
        default -> parser.skipChildren();
      }
    }
    if (status == 200 && (position <= 0 || id.isEmpty())) {
      throw new IOException("an acknowledgement lacks its id or position");
    }
    return new Ack(status, id, position, duplicate, removed, problem);
  }

  /** Returns one top-level field of an object as text, reading no further than that field. */
  static String field(String name, byte[] bytes, int offset, int length) throws IOException {
    try (JsonParser parser = JSON.createParser(bytes, offset, length)) {
      parser.nextToken();
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        parser.nextToken();
        if (field.equals(name)) {
          return parser.getText();
        }
        parser.skipChildren();
      }
    }
    throw new IOException("no \"%s\" in %s".formatted(name, text(bytes, offset, length)));
  }

  static String text(byte[] bytes, int offset, int length) {
    return new String(bytes, offset, Math.min(length, 300), StandardCharsets.UTF_8);
  }

  /**
   * Reads a full result or a delta, and holds each match in it to the post that was sent. Whether
   * they are the right matches is for the brute force to say.
   *
   * @param previous the posts that a delta must leave out
   */
  Shown shown(Issued issued, JsonNode result, long[] previous, int progressBefore)
      throws IOException {
    boolean delta = result.has("order");
    JsonNode matches = result.path(delta ? "added" : "matches");
    if (!matches.isArray() || !result.path("position").isIntegralNumber()) {
      throw new IOException("a result lacks its position or matches: " + result);
    }
    GeneratedSubscription subscription = context.tidewell().subscription(issued.number);
    Point location = Point.at(subscription.latE7(), subscription.lonE7());
    var sent = new long[matches.size()];
    var bodies = new long[2 * sent.length];
    for (int i = 0; i < sent.length; i++) {
      sent[i] = matches.get(i).path("position").asLong();
      bodies[2 * i] = sent[i];
      bodies[2 * i + 1] = version(matches.get(i), location);
    }
    long[] order =
        delta ? result.get("order").valueStream().mapToLong(JsonNode::asLong).toArray() : sent;
    if (delta) {
      long[] lacked = Arrays.stream(order).filter(p -> !has(previous, p)).sorted().toArray();
      // After a removal or a resume, matches that the client holds may come again.
      boolean mayRepeat = context.tidewell().lives().postsLeave();
      long[] added =
          Arrays.stream(sent)
              .filter(p -> !mayRepeat || !has(previous, p) || !has(order, p))
              .sorted()
              .toArray();
      if (!Arrays.equals(lacked, added)) {
        violations.add(
            Promise.CONTENT,
            "a delta should add %s: %s".formatted(Arrays.toString(lacked), result));
      }
    }
    return new Shown(
        result.get("position").asLong(), context.clock().millis(), progressBefore, order, bodies);
  }

  private static boolean has(long[] positions, long position) {
    return Arrays.stream(positions).anyMatch(each -> each == position);
  }

  /** Returns the number of the post or edit that a match shows, which its data tells. */
  private long version(JsonNode match, Point location) throws IOException {
    long number = context.postNumber(match.path("id").asText());
    if (number < 0) {
      violations.add(
          Promise.CONTENT, "this run must be the only writer, and did not send " + match);
      return number;
    }
    String data = match.path("data").toString();
    long version =
        context
            .tidewell()
            .lives()
            .editsOf(number)
            .filter(edit -> data.equals(BatchLines.dataOf(edit)))
            .findFirst()
            .orElse(number);
    GeneratedPost post = context.tidewell().post(number);
    double meters = location.metersTo(Point.at(post.latE7(), post.lonE7()));
    if (e7(match.path("lat")) != post.latE7()
        || e7(match.path("lon")) != post.lonE7()
        || !match.path("text").asText().equals(post.text())
        || !data.equals(BatchLines.dataOf(version))
        || !hasAttributes(match.path("attributes"), version)
        || !(Math.abs(match.path("distance_m").asDouble(Double.NaN) - meters)
            <= DISTANCE_SLACK_METERS)) {
      violations.add(
          Promise.CONTENT,
          "%s is not \"%s\" at %d, %d, %.3f m away"
              .formatted(match, post.text(), post.latE7(), post.lonE7(), meters));
    }
    checkExpiry(number, expiresAt(match.path("expires_at")));
    return version;
  }

  void checkExpiry(long number, long shown) {
    seen.onceBegun(
        runMillis -> {
          long sent = context.expiresAt(number, runMillis);
          if (shown != sent) {
            violations.add(
                Promise.CONTENT, "post %d expires at %d, not %d".formatted(number, sent, shown));
          }
        });
  }

  private boolean hasAttributes(JsonNode shown, long version) throws IOException {
    Attributes sent = context.tidewell().attributes(version);
    return sent == null
        ? shown.isMissingNode()
        : shown.equals(JSON.readTree(BatchLines.jsonOf(sent)));
  }

  private static long expiresAt(JsonNode shown) throws IOException {
    try {
      return shown.isMissingNode() ? Lives.NEVER : Instant.parse(shown.asText()).toEpochMilli();
    } catch (DateTimeParseException e) {
      throw new IOException("a match expires at " + shown, e);
    }
  }

  static long e7(JsonNode degrees) {
    return Math.round(degrees.asDouble() * 1e7);
  }
}
