package org.nearwatch.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.nearwatch.bench.http.BlockingClient;
import org.nearwatch.bench.report.Report.ClusterSample;
import org.nearwatch.bench.report.Report.NodeSample;

/** Samples {@code /v1/cluster}. */
final class ClusterWatch {
  /** Two to a window of balance. All nodes' figures each second would swell the report. */
  private static final int SECONDS_BETWEEN_NODE_SAMPLES = 5;

  /** Nodes report no more often. */
  private static final int ASKING_MILLIS = 500;

  private final Context context;
  private final BlockingClient client;
  private final Queue<ClusterSample> samples = new ConcurrentLinkedQueue<>();
  private volatile String worstProblem = "no answer";
  private boolean wasHealthy;
  private int healthySinceMillis;
  private int answeredMillis;

  ClusterWatch(Context context, BlockingClient client) {
    this.context = context;
    this.client = client;
  }

  static JsonNode status(BlockingClient client, Duration patience)
      throws IOException, InterruptedException {
    return AnswerParser.JSON.readTree(
        BlockingClient.bodyOf(client.insist("/v1/cluster", "", patience)));
  }

  /**
   * Takes a sample at each second of the run, each on its own thread so that none delays another.
   */
  List<Thread> start(int runMillis) {
    return IntStream.rangeClosed(0, context.options().seconds())
        .mapToObj(
            second -> Thread.startVirtualThread(() -> sample(second, runMillis + 1000 * second)))
        .toList();
  }

  private void sample(int second, int dueMillis) {
    try {
      Thread.sleep(Duration.ofNanos(context.clock().nanosUntil(dueMillis)));
      JsonNode status = status(client, Duration.ofMillis(500));
      worstProblem = status.path("problems").path(0).asText("no answer");
      boolean detailed =
          (second - context.options().settle) % SECONDS_BETWEEN_NODE_SAMPLES == 0
              || second == context.options().measuredUntil();
      samples.add(
          new ClusterSample(
              second,
              context.clock().millis(),
              status.path("healthy").asBoolean(),
              status.path("moves").asLong(),
              detailed ? nodes(status) : List.of()));
    } catch (IOException _) {
      samples.add(
          new ClusterSample(second, context.clock().millis(), false, latest().moves(), List.of()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static List<NodeSample> nodes(JsonNode status) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("up").asBoolean() && node.has("cpu_seconds"))
        .map(
            node ->
                new NodeSample(
                    node.path("name").asText(),
                    node.path("role").asText(),
                    node.path("host").asText(),
                    node.path("cpu_seconds").asDouble(),
                    node.path("work_seconds_total").asDouble(),
                    node.path("posts_received").asDouble(),
                    node.path("fills_total").asDouble(),
                    node.path("expected_load").asDouble()))
        .toList();
  }

  /**
   * Asks the cluster, at most once in {@link #ASKING_MILLIS}, and tells for how long the answers to
   * these calls have been healthy without a gap.
   */
  int askHealthyMillis() {
    if (context.clock().millis() - answeredMillis >= ASKING_MILLIS) {
      boolean isHealthy = isHealthy();
      int now = context.clock().millis();
      if (!isHealthy || !wasHealthy || now - answeredMillis > ClusterSample.VOUCHED_MILLIS) {
        healthySinceMillis = now;
      }
      wasHealthy = isHealthy;
      answeredMillis = now;
    }
    return answeredMillis - healthySinceMillis;
  }

  /** When that time began. */
  int healthySinceMillis() {
    return healthySinceMillis;
  }

  private boolean isHealthy() {
    try {
      return status(client, Duration.ZERO).path("healthy").asBoolean();
    } catch (IOException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private ClusterSample latest() {
    return samples.stream()
        .max(Comparator.comparingInt(ClusterSample::second))
        .orElse(new ClusterSample(0, 0, false, 0, List.of()));
  }

  /** Returns the latest sample in a few words, or nothing if there is none. */
  String describe() {
    ClusterSample latest = latest();
    return samples.isEmpty()
        ? ""
        : ", %s, %d moves"
            .formatted(
                latest.healthy() ? "healthy" : "NOT healthy (" + worstProblem + ")",
                latest.moves());
  }

  List<ClusterSample> samples() {
    return samples.stream().sorted(Comparator.comparingInt(ClusterSample::second)).toList();
  }
}
