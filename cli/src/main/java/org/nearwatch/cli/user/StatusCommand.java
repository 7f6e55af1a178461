package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch status}. */
@Command(
    name = "status",
    description = {
      "Show the nodes, each matcher's load, and why groups were split or moved.",
      "Exits with 1 unless the cluster is healthy."
    })
public final class StatusCommand implements Callable<Integer> {
  /** They leave room on one screen for the nodes above them. */
  private static final int EVENTS_SHOWN = 10;

  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Option(names = "--json", description = "Print all of /v1/cluster instead.")
  boolean json;

  @Option(names = "--wait", description = "First wait until the cluster is healthy.")
  boolean wait;

  @Mixin Waiting waiting;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (Nearwatch client =
        wait ? connection.open(Duration.ofSeconds(waiting.timeoutSeconds)) : connection.open()) {
      JsonNode cluster = wait ? waiting.untilHealthy(client) : client.call("GET", "/v1/cluster");
      if (json) {
        out.println(cluster.toPrettyString());
      } else {
        print(cluster, out);
      }
      out.flush();
      return cluster.path("healthy").asBoolean() ? 0 : 1;
    }
  }

  private static void print(JsonNode cluster, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%s at position %,d: %d groups, %d moves, format level %d%s%n",
        cluster.path("healthy").asBoolean() ? "healthy" : "NOT HEALTHY",
        cluster.path("position").asLong(),
        cluster.path("groups").asInt(),
        cluster.path("moves").asLong(),
        cluster.path("format_level").asInt(),
        cluster.path("paused").asBoolean() ? ", planner paused" : "");
    cluster.path("problems").forEach(each -> out.println("  " + Typed.printable(each.asText())));
    Waiting.warn(cluster, out);
    String row = "%-16s %-8s %-8s %-12s %13s %13s %13s  %s";
    boolean zoned = cluster.path("nodes").findValue("zone") != null;
    out.println();
    out.println(
        row.formatted(
                "node",
                "role",
                "version",
                "state",
                "subscriptions",
                "expected load",
                "measured load",
                zoned ? "zone" : "")
            .stripTrailing());
    for (JsonNode node : cluster.path("nodes")) {
      boolean matcher = node.path("role").asText().equals("matcher");
      out.println(
          row.formatted(
                  Typed.printable(node.path("name").asText()),
                  node.path("role").asText(),
                  Typed.printable(node.path("version").asText()),
                  state(node),
                  matcher
                      ? String.format(Locale.ROOT, "%,d", node.path("subscriptions").asLong())
                      : "",
                  matcher ? cores(node.path("expected_load")) : "",
                  matcher ? cores(node.path("measured_load")) : "",
                  Typed.printable(node.path("zone").asText()))
              .stripTrailing());
    }
    printStores(cluster, out);
    JsonNode events = cluster.path("events");
    if (!events.isEmpty()) {
      out.println("\nlatest splits and moves");
    }
    for (int i = Math.max(0, events.size() - EVENTS_SHOWN); i < events.size(); i++) {
      JsonNode event = events.path(i);
      out.println(
          Typed.printable(
              "  at %d, %s: %s"
                  .formatted(
                      event.path("position").asLong(),
                      event.path("action").asText(),
                      event.path("reason").asText())));
    }
  }

  private static void printStores(JsonNode cluster, PrintWriter out) {
    List<JsonNode> stores =
        cluster
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("role").asText().equals("store"))
            .toList();
    if (!stores.isEmpty()) {
      out.printf(
          "%n%-16s %12s %13s %13s %13s%n",
          "store", "live shards", "posts", "subscriptions", "disk");
    }
    for (JsonNode node : stores) {
      out.printf(
          Locale.ROOT,
          "%-16s %12s %,13d %,13d %,10d MB%n",
          Typed.printable(node.path("name").asText()),
          (node.path("up").asBoolean() ? node.path("shards_live").asInt() : 0)
              + " of "
              + node.path("shards").asInt(),
          node.path("stored_posts").asLong(),
          node.path("stored_subscribes").asLong(),
          Math.ceilDiv(node.path("stored_bytes").asLong(), 1_000_000));
    }
  }

  private static String state(JsonNode node) {
    if (!node.path("up").asBoolean()) {
      return "DOWN";
    }
    if (!node.path("problems").isEmpty()) {
      return "IN TROUBLE";
    }
    if (node.path("draining").asBoolean()) {
      return node.path("drain_obstacles").isEmpty() ? "drained" : "draining";
    }
    if (!node.path("ready").asBoolean()) {
      return "catching up";
    }
    return node.path("leader").asBoolean() ? "leader" : "up";
  }

  private static String cores(JsonNode load) {
    return String.format(Locale.ROOT, "%.3f cores", load.asDouble());
  }
}
