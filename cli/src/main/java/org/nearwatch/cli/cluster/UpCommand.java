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
      "Start a cluster on loopback, or this machine's share of a larger one.",
      "Each node is a process. Ctrl-C stops them all; the data stays in --dir."
    })
public final class UpCommand implements Callable<Integer> {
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
    if (cluster == null && host == null) {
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
