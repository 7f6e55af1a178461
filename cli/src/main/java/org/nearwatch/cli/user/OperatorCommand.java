package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change the plan for an operator. */
public abstract class OperatorCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection;

  /** Does the work, and returns what to tell the operator. */
  abstract String carryOut(Nearwatch client) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (Nearwatch client = connection.open()) {
      System.out.println(Typed.printable(carryOut(client)));
    }
    return 0;
  }

  private static String path(String node) {
    return "/v1/nodes/" + URLEncoder.encode(node, UTF_8);
  }

  /** {@code nearwatch drain}. */
  @Command(name = "drain", description = "Move a node's work away, and wait until it may stop.")
  public static final class Drain extends OperatorCommand {
    @Parameters(paramLabel = "NODE")
    String name;

    @Option(names = "--no-wait", description = "Return once the order is in the feed.")
    boolean noWait;

    @Mixin Waiting waiting;

    @Override
    String carryOut(Nearwatch client) throws IOException, InterruptedException {
      client.call("POST", path(name) + "/drain");
      if (noWait) {
        return name + " is draining";
      }
      Waiting.warn(
          waiting.until(client, this::obstacles), new PrintWriter(System.err, true, UTF_8));
      return name + " is drained, and safe to stop";
    }

    /** The planner forgets a node that is drained and down. */
    private List<String> obstacles(JsonNode cluster) {
      JsonNode node = Waiting.node(cluster, name);
      if (node.isMissingNode()) {
        return cluster.path("groups").asInt() > 0
            ? List.of()
            : List.of("the gateway has no plan yet");
      }
      return node.path("draining").asBoolean()
          ? Waiting.texts(node.path("drain_obstacles"))
          : List.of("it is not marked as draining");
    }
  }

  /** {@code nearwatch undrain}. */
  @Command(
      name = "undrain",
      description = "Give a node work again once it is ready, and wait for a healthy cluster.")
  public static final class Undrain extends OperatorCommand {
    @Parameters(paramLabel = "NODE")
    String name;

    @Option(names = "--no-wait", description = "Give the order now, and return.")
    boolean noWait;

    @Mixin Waiting waiting;

    @Override
    String carryOut(Nearwatch client) throws IOException, InterruptedException {
      if (!noWait) {
        var _ = waiting.until(client, cluster -> obstacles(Waiting.node(cluster, name)));
      }
      client.call("POST", path(name) + "/undrain");
      if (noWait) {
        return name + " is no longer draining";
      }
      var _ = waiting.untilHealthy(client);
      return name + " is back, and the cluster is healthy";
    }

    private List<String> obstacles(JsonNode node) {
      if (node.isMissingNode()) {
        return List.of("no node called " + name + " has started");
      }
      return node.path("ready").asBoolean() ? List.of() : List.of(name + " is not ready");
    }
  }

  /** {@code nearwatch release}. */
  @Command(
      name = "release",
      description = "Go on without a stopped node's copies, so that the log can trim its feed.")
  public static final class Release extends OperatorCommand {
    @Parameters(paramLabel = "NODE", description = "A matcher or a store node.")
    String name;

    @Override
    String carryOut(Nearwatch client) throws InterruptedException {
      client.call("POST", path(name) + "/release");
      return name
          + " is released. What it held has one copy fewer until it returns or another joins";
    }
  }

  /** {@code nearwatch forget}. */
  @Command(name = "forget", description = "Remove a stopped node that will not come back.")
  public static final class Forget extends OperatorCommand {
    @Parameters(paramLabel = "NODE")
    String name;

    @Override
    String carryOut(Nearwatch client) throws InterruptedException {
      client.call("DELETE", path(name));
      return name + " is forgotten";
    }
  }

  /** {@code nearwatch finalize}. */
  @Command(
      name = "finalize",
      description = {
        "End an upgrade, once every node runs the new release.",
        "The cluster then writes the new formats, and no node can go back."
      })
  public static final class Finalize extends OperatorCommand {
    @Override
    String carryOut(Nearwatch client) throws InterruptedException {
      JsonNode answer = client.call("POST", "/v1/cluster/finalize");
      return "the cluster is at format level %d, the newest that its nodes know"
          .formatted(answer.path("format_level").asInt());
    }
  }

  /** {@code nearwatch dismiss-loss}. */
  @Command(
      name = "dismiss-loss",
      description = {
        "End the report that a client has come from a history which the log lacks.",
        "Use it if that was a copy of the cluster. The next such client brings the report back."
      })
  public static final class DismissLoss extends OperatorCommand {
    @Override
    String carryOut(Nearwatch client) throws InterruptedException {
      client.call("POST", "/v1/cluster/dismiss-loss");
      return "no lost history is reported now";
    }
  }

  /** {@code nearwatch planner}. */
  @Command(name = "planner", description = "Pause or resume splits, merges and balancing.")
  public static final class Planner extends OperatorCommand {
    enum Order {
      PAUSE,
      RESUME
    }

    @Parameters(paramLabel = "pause|resume", description = "It lasts across restarts.")
    Order order;

    @Override
    String carryOut(Nearwatch client) throws InterruptedException {
      client.call("POST", "/v1/planner/" + order.name().toLowerCase(Locale.ROOT));
      return order == Order.PAUSE
          ? "the planner is paused; it still replaces lost copies and drains nodes"
          : "the planner has resumed";
    }
  }
}
