package org.nearwatch.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nearwatch.core.cluster.NodeSpec;

/**
 * Caps what each of three log nodes on the loopback sends, as its own network card would. A packet
 * is a node's if it leaves one of its ports, and the leader's if it goes to a Raft port. It needs
 * {@code tc}, and a network namespace of its own.
 */
final class Uplinks {
  private final int firstPort;
  private int leader = -1;

  Uplinks(int firstPort, int megabits) throws IOException {
    this.firstPort = firstPort;
    if (Files.readAllLines(Path.of("/proc/net/dev")).stream().anyMatch(Uplinks::isCard)) {
      throw new IllegalStateException("run this under `unshare -rn`, with the loopback up");
    }
    StringBuilder commands = new StringBuilder("qdisc add dev lo root handle 1: htb\n");
    for (int node = 0; node < 3; node++) {
      commands.append(
          "class add dev lo parent 1: classid 1:%d htb rate %dmbit burst 256k cburst 256k quantum 65536\n"
              .formatted(node + 1, megabits));
      commands.append("qdisc add dev lo parent 1:%d bfifo limit 8m\n".formatted(node + 1));
      for (int port = 0; port < NodeSpec.LOG_PORTS; port++) {
        commands.append(filter(1, "sport", node * NodeSpec.LOG_PORTS + port, node));
      }
    }
    tc(commands);
  }

  private static boolean isCard(String line) {
    return line.strip().matches("(eth|en|wl).*");
  }

  void ledBy(int node) {
    if (node == leader) {
      return;
    }
    StringBuilder commands = new StringBuilder(leader < 0 ? "" : "filter del dev lo prio 2\n");
    for (int port = 0; port < 3 * NodeSpec.LOG_PORTS; port++) {
      if (port % NodeSpec.LOG_PORTS != 0) {
        commands.append(filter(2, "dport", port, node));
      }
    }
    tc(commands);
    leader = node;
  }

  private String filter(int rank, String end, int port, int node) {
    return "filter add dev lo parent 1: prio %d protocol ip u32 match ip %s %d 0xffff flowid 1:%d\n"
        .formatted(rank, end, firstPort + port, node + 1);
  }

  private static void tc(CharSequence commands) {
    try {
      Process tc =
          new ProcessBuilder("tc", "-batch", "-")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (var in = tc.getOutputStream()) {
        in.write(commands.toString().getBytes(StandardCharsets.US_ASCII));
      }
      if (tc.onExit().join().exitValue() != 0) {
        throw new IOException("tc failed");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
