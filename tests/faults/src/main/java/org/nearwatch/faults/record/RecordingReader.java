package org.nearwatch.faults.record;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nearwatch.faults.history.RunHistory;

/** Reads results, and pages of the feed. */
record RecordingReader(RandomGateways gateways, RunHistory history, ApiJson json) {
  private static final int PAGE_LINES = 1000;

  /** Keeps an audit short when the feed is mostly other people's. */
  private static final int MOST_PAGES = 1000;

  void read(String id, long floor) throws InterruptedException {
    String query = floor == RunHistory.DEFAULT_FLOOR ? "" : "?min_position=" + floor;
    long sentNanos = System.nanoTime();
    HttpResponse<String> answer;
    try {
      answer = gateways.call("GET", "/v1/subscriptions/" + id + query, "");
    } catch (IOException e) {
      history.failedReads.add(e.toString());
      return;
    }
    long atNanos = System.nanoTime();
    if (answer.statusCode() == 200) {
      JsonNode body = ApiJson.parse(answer.body());
      long since = body.required("since").longValue();
      history.reads.add(
          new RunHistory.Read(
              id,
              sentNanos,
              floor,
              since,
              ApiJson.subscribe("", body),
              json.result(body, atNanos)));
    } else if (answer.statusCode() == 410) {
      history.gone.add(new RunHistory.Gone(id, atNanos));
    } else if (RecordingWriter.isRefusal(answer)) {
      history.failedReads.add(answer.body());
    } else {
      history.surprises.add("reading %s got %s".formatted(id, answer.body()));
    }
  }

  /** Reads the live post with an id. Gives null if there was no answer. */
  RunHistory.@Nullable Lookup lookUp(String id) throws InterruptedException {
    long sentNanos = System.nanoTime();
    JsonNode post;
    try {
      HttpResponse<String> answer = gateways.call("GET", "/v1/posts/" + id, "");
      post = answer.statusCode() == 404 ? null : ApiJson.parse(bodyOf(answer));
    } catch (IOException e) {
      history.failedReads.add(e.toString());
      return null;
    }
    var lookup =
        post == null
            ? new RunHistory.Lookup(id, sentNanos, System.nanoTime(), 0, null)
            : new RunHistory.Lookup(
                id, sentNanos, System.nanoTime(), ApiJson.position(post), json.post(post));
    history.lookups.add(lookup);
    return lookup;
  }

  /** Reads the whole feed for the removals of these ids. Nothing else says where an expiry is. */
  void readRemovals(Set<String> ids) throws InterruptedException {
    for (long after = 0; ; ) {
      try {
        List<JsonNode> lines = bodyOf(page(after)).lines().map(ApiJson::parse).toList();
        if (lines.isEmpty()) {
          return;
        }
        for (JsonNode line : lines) {
          after = ApiJson.position(line);
          if (isRemoval(line) && ids.contains(ApiJson.id(line))) {
            long post = line.required("post").longValue();
            history.removals.add(
                new RunHistory.Removal(
                    after, ApiJson.id(line), post, line.required("reason").asText()));
          }
        }
      } catch (IOException _) {
        Thread.sleep(200);
      }
    }
  }

  private HttpResponse<String> page(long after) throws IOException, InterruptedException {
    return gateways.call("GET", "/v1/feed?limit=" + PAGE_LINES + "&after=" + after, "");
  }

  private static boolean isRemoval(JsonNode line) {
    return line.path("op").asText().equals("remove");
  }

  /** A refusal is thrown as no answer is. */
  private static String bodyOf(HttpResponse<String> answer) throws IOException {
    if (RecordingWriter.isRefusal(answer)) {
      throw new IOException(answer.body());
    } else if (answer.statusCode() != 200) {
      throw new IllegalStateException(answer.uri().getPath() + " answered " + answer.body());
    }
    return answer.body();
  }

  /** Reads what is retained of the feed at and after each acknowledged write. */
  void auditFeed() throws InterruptedException {
    Set<String> ids = history.acks.stream().map(RunHistory.Ack::id).collect(Collectors.toSet());
    NavigableSet<Long> wanted = new TreeSet<>();
    history.acks.forEach(ack -> wanted.add(ack.position()));
    int pages = 0;
    while (!wanted.isEmpty() && pages < MOST_PAGES) {
      long after = wanted.first() - 1;
      try {
        var answer = page(after);
        if (answer.statusCode() == 410) {
          wanted.headSet(after + Math.max(1, (wanted.last() - after) / 16), true).clear();
        } else {
          wanted.headSet(notePage(after, bodyOf(answer), ids), true).clear();
          pages++;
        }
      } catch (IOException _) {
        Thread.sleep(200);
      }
    }
  }

  private long notePage(long after, String body, Set<String> ids) {
    List<JsonNode> lines = body.lines().map(ApiJson::parse).toList();
    long through = lines.isEmpty() ? Long.MAX_VALUE : ApiJson.position(lines.getLast());
    List<RunHistory.Stored> ours =
        lines.stream()
            .filter(line -> !isRemoval(line) && ids.contains(line.path("id").asText()))
            .map(
                line ->
                    new RunHistory.Stored(
                        ApiJson.position(line), ApiJson.id(line), json.feedLine(line)))
            .toList();
    history.feed.add(new RunHistory.FeedPage(after, through, ours));
    return through;
  }
}
