package org.nearwatch.gateway.http;

import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Resume;
import org.nearwatch.gateway.json.Limits;

/**
 * Where a reader of changes goes on. An EventSource comes back with its first URL and its last id,
 * so that id must carry the run: {@code POSITION.RUN}. Programs take an event's own id for a
 * number. So the bookmark follows in a block with no data, which sets the last id and is no event.
 */
final class Bookmark {
  /** Below this format level, the reader may come back to a gateway that refuses a bookmark. */
  static final int LEVEL = 2;

  private static final String BEFORE_RUN = ".";

  private Bookmark() {}

  static String block(long position, String run) {
    return "id: " + position + BEFORE_RUN + run + "\n\n";
  }

  /** The last id, from the header or else from a polyfill's parameter, overrides the first URL. */
  static Resume of(Exchange exchange, Query query) {
    var first = new Resume(GatewayNode.NEWEST, 0, query.text("run"));
    String after = query.text("after");
    String header = exchange.request.headers().get("last-event-id", "");
    String polyfill = query.text("lastEventId");
    Resume resume = after == null ? first : parse("after", after, first.run());
    if (polyfill != null && !polyfill.isEmpty()) {
      resume = parse("lastEventId", polyfill, resume.run());
    }
    return header.isEmpty() ? resume : parse("Last-Event-ID", header, resume.run());
  }

  private static Resume parse(String name, String text, @Nullable String otherRun) {
    int end = text.indexOf(BEFORE_RUN + Resume.PREFIX);
    long position = Query.parse(name, end < 0 ? text : text.substring(0, end), 0, Limits.POSITION);
    return new Resume(position, 0, end < 0 ? otherRun : text.substring(end + BEFORE_RUN.length()));
  }
}
