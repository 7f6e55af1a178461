package org.nearwatch.faults.aim;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import org.nearwatch.faults.record.ApiJson;
import org.nearwatch.faults.record.RandomGateways;

/** The operator's calls. Each is repeated until it works, or the patience is spent. */
record Operator(RandomGateways gateways, Duration patience) {
  private static final Duration PAUSE = Duration.ofMillis(100);

  interface Condition {
    boolean test(Scene scene) throws IOException;
  }

  Scene look() throws IOException, InterruptedException {
    return new Scene(insist("GET", "/v1/cluster"), plan());
  }

  JsonNode plan() throws IOException, InterruptedException {
    return insist("GET", "/v1/plan");
  }

  Scene await(String what, Condition condition) throws IOException, InterruptedException {
    long start = System.nanoTime();
    Scene scene = look();
    while (!condition.test(scene)) {
      pause(start, what + "; the problems are " + scene.status().path("problems"));
      scene = look();
    }
    return scene;
  }

  void drain(String name) throws IOException, InterruptedException {
    insist("POST", "/v1/nodes/" + name + "/drain");
  }

  /** A drained node that was down has left the cluster, and is unknown until it joins again. */
  void undrain(String name) throws IOException, InterruptedException {
    insist("POST", "/v1/nodes/" + name + "/undrain");
  }

  private JsonNode insist(String method, String path) throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (true) {
      String failure;
      try {
        var answer = gateways.call(method, path, "");
        if (answer.statusCode() == 200) {
          return ApiJson.parse(answer.body());
        }
        failure = answer.body();
      } catch (IOException e) {
        failure = e.toString();
      }
      pause(start, "%s %s, which got %s".formatted(method, path, failure));
    }
  }

  private void pause(long startNanos, String awaited) throws IOException, InterruptedException {
    if (System.nanoTime() - startNanos > patience.toNanos()) {
      throw new IOException("gave up waiting for " + awaited);
    }
    Thread.sleep(PAUSE);
  }
}
