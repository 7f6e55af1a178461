package org.nearwatch.faults.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.nearwatch.faults.history.History;
import org.nearwatch.faults.history.History.Ack;
import org.nearwatch.faults.history.Write;

/** Sends writes again and again, to any gateway, until each is acknowledged. */
final class Writer {
  static final int BATCH_LINES = 1000;

  private final Gateways gateways;
  private final History history;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong newest = new AtomicLong(1);

  Writer(Gateways gateways, History history) {
    this.gateways = gateways;
    this.history = history;
  }

  /** The highest position acknowledged so far. */
  long newest() {
    return newest.get();
  }

  /** One write goes through its own call, and several as a batch. */
  List<Ack> write(List<? extends Write> writes) throws InterruptedException {
    long sentNanos = System.nanoTime();
    history.pending.addAll(writes);
    List<Ack> acks = new ArrayList<>();
    List<Write> left = List.copyOf(writes);
    while (!left.isEmpty()) {
      try {
        left = attempt(left, sentNanos, acks);
      } catch (IOException e) {
        history.failedWrites.add(e.toString());
        history.doubtful.addAll(left);
      }
      if (!left.isEmpty()) {
        Thread.sleep(ThreadLocalRandom.current().nextInt(50, 500));
      }
    }
    return acks;
  }

  void unsubscribe(List<String> ids) throws InterruptedException {
    for (var some : batches(ids.stream().map(Write.Unsubscribe::new).toList(), BATCH_LINES)) {
      write(some);
    }
  }

  static <T> List<List<T>> batches(List<T> all, int size) {
    return all.stream().gather(Gatherers.windowFixed(size)).toList();
  }

  /** Sends other content under the id of a stored post, or the key of a stored subscribe. */
  void contradict(Write stored) throws IOException, InterruptedException {
    ObjectNode other = Json.body(stored);
    other.withArrayProperty("keywords").removeAll().add("other");
    String path = stored instanceof Write.Post ? "/v1/posts" : "/v1/subscriptions";
    HttpResponse<String> answer = gateways.call("POST", path, other.toString());
    if (!isRefusal(answer)) {
      history.conflicts.add(answer.statusCode());
    }
  }

  /** Whether the answer asks the client to try again. One that does not say when is an error. */
  static boolean isRefusal(HttpResponse<?> answer) {
    return isRefusal(answer.statusCode()) && answer.headers().firstValue("Retry-After").isPresent();
  }

  private static boolean isRefusal(int status) {
    return status == 429 || status == 503;
  }

  private List<Write> attempt(List<Write> writes, long sentNanos, List<Ack> acks)
      throws IOException, InterruptedException {
    HttpResponse<String> answer = send(writes);
    long atNanos = System.nanoTime();
    if (isRefusal(answer)) {
      noteRefusal(answer.statusCode(), answer.body(), writes);
      return writes;
    }
    List<JsonNode> lines = answer.body().lines().map(Json::parse).toList();
    if (answer.statusCode() / 100 != 2 || lines.size() != writes.size()) {
      throw new IllegalStateException(
          "%d writes got %d %s".formatted(writes.size(), answer.statusCode(), answer.body()));
    }
    long request = requests.incrementAndGet();
    List<Write> left = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      JsonNode line = lines.get(i);
      Write write = writes.get(i);
      if (!line.has("error")) {
        boolean duplicate = line.path("duplicate").asBoolean();
        var ack =
            new Ack(
                write, sentNanos, atNanos, request, Json.id(line), Json.position(line), duplicate);
        if (line.has("replaced") || line.path("removed").asBoolean()) {
          history.removers.add(write);
        }
        acks.add(ack);
        history.acks.add(ack);
        history.pending.remove(write);
        newest.accumulateAndGet(ack.position(), Math::max);
      } else if (isRefusal(line.path("error").path("status").intValue())) {
        noteRefusal(line.path("error").path("status").intValue(), line.toString(), List.of(write));
        left.add(write);
      } else {
        history.surprises.add(write + " got " + line);
      }
    }
    return left;
  }

  private void noteRefusal(int status, String body, List<Write> writes) {
    history.failedWrites.add(body);
    if (status != 429) {
      history.doubtful.addAll(writes);
    }
  }

  private HttpResponse<String> send(List<Write> writes) throws IOException, InterruptedException {
    if (writes.size() > 1) {
      return gateways.call(
          "POST",
          "/v1/batch",
          writes.stream().map(Json::batchLine).collect(Collectors.joining("\n")));
    }
    return switch (writes.getFirst()) {
      case Write.Post post -> gateways.call("POST", "/v1/posts", Json.body(post).toString());
      case Write.Put put ->
          gateways.call("PUT", "/v1/posts/" + put.post().id(), Json.body(put).toString());
      case Write.Withdraw(String key, String id) ->
          gateways.call("DELETE", "/v1/posts/" + id + "?key=" + key, "");
      case Write.Subscribe subscribe ->
          gateways.call("POST", "/v1/subscriptions", Json.body(subscribe).toString());
      case Write.Unsubscribe(String id) -> gateways.call("DELETE", "/v1/subscriptions/" + id, "");
    };
  }
}
