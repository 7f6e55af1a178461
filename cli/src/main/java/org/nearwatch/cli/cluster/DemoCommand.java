package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.FileUtils;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code nearwatch demo}. Its one gateway runs in this process, beside the traffic and the parent
 * of the matchers, so the buttons need no port of their own and no node can be started with them.
 */
@Command(
    name = "demo",
    description = {
      "Start a small cluster with made-up listings, to be watched in a browser.",
      "Ctrl-C stops it and deletes its data."
    })
public final class DemoCommand implements Callable<Integer> {
  /** Enough to show load moving when one is killed, and few enough for a laptop's memory. */
  private static final int MATCHERS = 5;

  /** Scaled to the traffic, so that the planner has work to do and the log stays small. */
  private static final Map<String, Long> SETTINGS =
      Map.of(
          Setting.GROUP_SUBSCRIPTIONS.label(), 2_000L,
          Setting.BALANCE_FLOOR_MILLICORES.label(), 0L,
          Setting.TICK_MILLIS.label(), 25L,
          Setting.RETENTION_BYTES.label(), 16L << 20,
          Setting.ROUTER_RING_BYTES.label(), 8L << 20,
          Setting.RETRY_WINDOW_POSITIONS.label(), 200_000L);

  @Option(names = "--port", description = "The first of 1,000 ports, and the page's (7700).")
  int port = ClusterFile.DEFAULT_HTTP_PORT;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile file = layout().describe(null);
    ClusterSpec cluster = file.toSpec();
    NodeSpec gateway = cluster.withRole(Role.GATEWAY).getFirst();
    Machine.check(cluster.nodes(), null);

    Path dir = Files.createTempDirectory("nearwatch-demo");
    Path description = dir.resolve("description.json");
    ClusterFile.writeJson(description, file);
    NodeProcesses processes = new NodeProcesses(dir, description, null, /* isTrial= */ true);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> clearUp(processes, dir)));
    processes.start(cluster.nodes().stream().filter(node -> !node.equals(gateway)).toList());

    String url = "http://127.0.0.1:" + port;
    DemoTraffic traffic = new DemoTraffic(Nearwatch.at(url).connect());
    var buttons = new DemoButtons(traffic, processes, cluster.withRole(Role.MATCHER));
    Path gatewayDir = Files.createDirectory(dir.resolve(gateway.name()));
    new Wiring(cluster, gateway, gatewayDir, null, List.of(), /* isTrial= */ true, null)
        .start(DemoCommand::stop, buttons);
    Machine.awaitHealthy(url, null, processes);
    System.out.println("ready " + url);
    System.err.println("Open that address in a browser. Ctrl-C ends the demo.");
    traffic.run();
    return 0;
  }

  private LocalLayout layout() {
    LocalLayout layout = new LocalLayout();
    layout.port = port;
    layout.matchers = MATCHERS;
    layout.stores = 2;
    layout.routers = 1;
    layout.gateways = 1;
    layout.settings.putAll(SETTINGS);
    return layout;
  }

  private static void clearUp(NodeProcesses processes, Path dir) {
    processes.stop();
    FileUtils.deleteQuietly(dir.toFile());
  }

  /** Exits from another thread, since the gateway's own are needed to close it. */
  private static void stop(Throwable cause) {
    LoggerFactory.getLogger(DemoCommand.class).error("stopping: {}", cause.getMessage(), cause);
    new Thread(() -> System.exit(1)).start();
  }
}
