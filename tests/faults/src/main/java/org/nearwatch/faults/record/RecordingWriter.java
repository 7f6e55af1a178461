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
import org.nearwatch.faults.history.ClientWrite;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.history.RunHistory.Ack;
import org.nearwatch.faults.history.RunHistory.FailedWrite;

/** Sends writes again and again, to any gateway, until each is acknowledged. */
final class RecordingWriter {
  static final int BATCH_LINES = 1000;

  private final RandomGateways gateways;
  private final RunHistory history;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong newest = new AtomicLong(1);

  RecordingWriter(RandomGateways gateways, RunHistory history) {
    this.gateways = gateways;
    this.history = history;
  }

  /** The highest position acknowledged so far. */
  long newest() {
    return newest.get();
  }

  /** One write goes through its own call, and several as a batch. */
  List<Ack> write(List<? extends ClientWrite> writes) throws InterruptedException {
    long sentNanos = System.nanoTime();
    history.pending.addAll(writes);
    List<Ack> acks = new ArrayList<>();
    List<ClientWrite> left = List.copyOf(writes);
    while (!left.isEmpty()) {
      long triedNanos = System.nanoTime();
      try {
        left = attempt(left, sentNanos, acks);
      } catch (IOException e) {
        noteFailure(new FailedWrite(triedNanos, 0, e.toString()), left);
      }
      if (!left.isEmpty()) {
        Thread.sleep(ThreadLocalRandom.current().nextInt(50, 500));
      }
    }
    return acks;
  }

  void unsubscribe(List<String> ids) throws InterruptedException {
    for (var some : batches(ids.stream().map(ClientWrite.Unsubscribe::new).toList(), BATCH_LINES)) {
      write(some);
    }
  }

  static <T> List<List<T>> batches(List<T> all, int size) {
    return all.stream().gather(Gatherers.windowFixed(size)).toList();
  }

  /** Sends other content under the id of a stored post, or the key of a stored subscribe. */
  void contradict(ClientWrite stored) throws IOException, InterruptedException {
    ObjectNode other = ApiJson.body(stored);
    other.withArrayProperty("keywords").removeAll().add("other");
    String path = stored instanceof ClientWrite.Post ? "/v1/posts" : "/v1/subscriptions";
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

  private List<ClientWrite> attempt(List<ClientWrite> writes, long sentNanos, List<Ack> acks)
      throws IOException, InterruptedException {
    long triedNanos = System.nanoTime();
    HttpResponse<String> answer = send(writes);
    long atNanos = System.nanoTime();
    if (isRefusal(answer)) {
      noteFailure(new FailedWrite(triedNanos, answer.statusCode(), answer.body()), writes);
      return writes;
    }
    List<JsonNode> lines = answer.body().lines().map(ApiJson::parse).toList();
    if (answer.statusCode() / 100 != 2 || lines.size() != writes.size()) {
      throw new IllegalStateException(
          "%d writes got %d %s".formatted(writes.size(), answer.statusCode(), answer.body()));
    }
    long request = requests.incrementAndGet();
    List<ClientWrite> left = new ArrayList<>();
    for (int i = 0; i < lines.size(); i++) {
      JsonNode line = lines.get(i);
      ClientWrite write = writes.get(i);
      int status = line.path("error").path("status").intValue();
      if (!line.has("error")) {
        boolean duplicate = line.path("duplicate").asBoolean();
        var ack =
            new Ack(
                write,
                sentNanos,
                atNanos,
                request,
                ApiJson.id(line),
                ApiJson.position(line),
                duplicate);
        if (line.has("replaced") || line.path("removed").asBoolean()) {
          history.removers.add(write);
        }
        acks.add(ack);
        history.acks.add(ack);
        history.pending.remove(write);
        newest.accumulateAndGet(ack.position(), Math::max);
      } else if (isRefusal(status)) {
        noteFailure(new FailedWrite(triedNanos, status, line.toString()), List.of(write));
        left.add(write);
      } else {
        history.surprises.add(write + " got " + line);
      }
    }
    return left;
  }

  private void noteFailure(FailedWrite failure, List<ClientWrite> writes) {
    history.failedWrites.add(failure);
    if (failure.status() != 429) {
      history.doubtful.addAll(writes);
    }
  }

  private HttpResponse<String> send(List<ClientWrite> writes)
      throws IOException, InterruptedException {
    if (writes.size() > 1) {
      return gateways.call(
          "POST",
          "/v1/batch",
          writes.stream().map(ApiJson::batchLine).collect(Collectors.joining("\n")));
    }
    return switch (writes.getFirst()) {
      case ClientWrite.Post post ->
          gateways.call("POST", "/v1/posts", ApiJson.body(post).toString());
      case ClientWrite.Put put ->
          gateways.call("PUT", "/v1/posts/" + put.post().id(), ApiJson.body(put).toString());
      case ClientWrite.Withdraw(String key, String id) ->
          gateways.call("DELETE", "/v1/posts/" + id + "?key=" + key, "");
      case ClientWrite.Subscribe subscribe ->
          gateways.call("POST", "/v1/subscriptions", ApiJson.body(subscribe).toString());
      case ClientWrite.Unsubscribe(String id) ->
          gateways.call("DELETE", "/v1/subscriptions/" + id, "");
    };
  }
}
