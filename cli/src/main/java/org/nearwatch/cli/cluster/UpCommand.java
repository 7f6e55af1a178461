package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nearwatch up}. */
@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start a single server, a cluster on loopback, or this machine's share of a larger one.",
      "In a cluster each node is a process. Ctrl-C stops them all; the data stays in --dir."
    })
public final class UpCommand implements Callable<Integer> {
  @Option(names = "--single", description = "One process on one port, with one copy of the data.")
  boolean single;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "With --single, the API's address (127.0.0.1).")
  @Nullable String listen;

  @Option(names = "--dir", description = "The folder for data and logs (${DEFAULT-VALUE}).")
  Path dir = Path.of(".nearwatch");

  @Mixin LocalLayout layout;

  @Option(names = "--keys", paramLabel = "DIR", description = "From `keys`; needed off loopback.")
  @Nullable Path keys;

  @Option(names = "--cluster", paramLabel = "FILE", description = "A cluster's description.")
  @Nullable Path cluster;

  @Option(names = "--host", description = "Start the nodes of --cluster that have this host.")
  @Nullable String host;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (single && (cluster != null || host != null || layout.countsNodes())) {
      throw new IllegalArgumentException(
          "--single has one node of each role, so it takes only --listen, --port, --dir, --keys,"
              + " --set and --origin");
    } else if (single) {
      System.out.println("ready " + SingleServer.start(dir, layout, listen, keys));
    } else if (listen != null) {
      throw new IllegalArgumentException(
          "--listen is only for --single; a cluster's addresses are in its --cluster file");
    } else if (cluster == null && host == null) {
      System.out.println("ready " + Machine.startLocal(dir, layout, keys).getFirst());
    } else if (cluster == null || host == null || layout.isGiven()) {
      throw new IllegalArgumentException(
          "--cluster and --host go together, and with no other options than --dir and --keys");
    } else {
      System.out.println("started " + Machine.startShare(dir, cluster, host, keys));
    }
    new CountDownLatch(1).await();
    return 0;
  }
}
