package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Option;

/** Waits for a state of {@code /v1/cluster}, and says what it is waiting for. */
final class Waiting {
  /** Nodes report twice a second, so asking more often would show nothing new. */
  private static final Duration POLL = Duration.ofMillis(500);

  /** A node that has just stopped still looks well, so a state counts only once it has lasted. */
  private static final Duration STEADY = Duration.ofMillis(Roster.DOWN_AFTER_MILLIS + 1000);

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "When to stop waiting, and exit with 1 (${DEFAULT-VALUE}).")
  int timeoutSeconds = 1800;

  /**
   * Returns the first view of the cluster in which there have steadily been no obstacles. A gateway
   * that cannot answer yet is an obstacle like any other.
   */
  JsonNode until(Nearwatch client, Function<JsonNode, List<String>> obstaclesIn)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    long clearSince = began;
    String said = "";
    while (true) {
      JsonNode cluster = MissingNode.getInstance();
      List<String> found;
      try {
        cluster = client.call("GET", "/v1/cluster");
        found = obstaclesIn.apply(cluster);
      } catch (NearwatchException e) {
        if (!e.isPassing()) {
          throw e;
        }
        found = List.of(String.valueOf(e.getMessage()));
      }
      String obstacles = Typed.printable(String.join("; ", found));
      long now = System.nanoTime();
      if (obstacles.isEmpty()) {
        if (now - clearSince >= STEADY.toNanos()) {
          return cluster;
        }
      } else if (now - began >= Duration.ofSeconds(timeoutSeconds).toNanos()) {
        throw new IOException("gave up after " + timeoutSeconds + " s: " + obstacles);
      } else {
        clearSince = now;
        if (!obstacles.equals(said)) {
          System.err.println("waiting: " + obstacles);
          said = obstacles;
        }
      }
      Thread.sleep(POLL);
    }
  }

  JsonNode untilHealthy(Nearwatch client) throws IOException, InterruptedException {
    return until(client, cluster -> texts(cluster.path("problems")));
  }

  /** A node's entry, or a missing node. */
  static JsonNode node(JsonNode cluster, String name) {
    return cluster
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(name))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  /** Prints the single points of failure, which no waiting mends. */
  static void warn(JsonNode cluster, PrintWriter out) {
    texts(cluster.path("warnings"))
        .forEach(each -> out.println("warning: " + Typed.printable(each)));
  }

  static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
