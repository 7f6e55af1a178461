package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import org.nearwatch.core.cluster.NodeSpec;
import org.slf4j.LoggerFactory;

/** Keeps a node from listening where nobody would call it. */
final class OwnAddress {
  /** Looks a host's name up. */
  interface Resolver {
    InetAddress find(String host) throws UnknownHostException;
  }

  static final OwnAddress HERE = new OwnAddress(InetAddress::getByName);

  private static final long RETRY_MILLIS = 250;

  private final Resolver resolver;

  OwnAddress(Resolver resolver) {
    this.resolver = resolver;
  }

  /** Where a node would listen on this machine. */
  InetAddress of(NodeSpec node) {
    try {
      return resolver.find(node.address().host());
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException(
          "%s cannot listen on %s: this machine finds no address for that name"
              .formatted(node.name(), node.address()),
          e);
    }
  }

  /**
   * Throws unless the node's host is an address of this machine, or becomes one in time. An
   * orchestrator may start a node before its name has followed it.
   */
  void await(NodeSpec node, Duration patience) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (boolean told = false; ; told = true) {
      try {
        requireOwn(node);
        return;
      } catch (IllegalArgumentException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
        if (!told) {
          LoggerFactory.getLogger(OwnAddress.class)
              .warn("{}. Waiting up to {} s", e.getMessage(), patience.toSeconds());
        }
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  private void requireOwn(NodeSpec node) throws IOException {
    InetAddress found = of(node);
    if (!found.isLoopbackAddress() && NetworkInterface.getByInetAddress(found) == null) {
      throw new IllegalArgumentException(
          "%s cannot listen on %s: %s is not an address of this machine"
              .formatted(node.name(), node.address(), found.getHostAddress()));
    }
  }

  /**
   * Refuses a name that means loopback here, as a machine's own does in Debian's hosts file, in a
   * cluster that is not all on loopback.
   */
  void check(NodeSpec node, List<NodeSpec> cluster) {
    InetAddress own = of(node);
    if (!own.isLoopbackAddress() || node.address().isLoopback()) {
      return;
    }
    for (NodeSpec other : cluster) {
      if (isOffLoopback(other)) {
        throw new IllegalArgumentException(
            ("%s will not listen on %s: here that name means %s, which no other machine can reach,"
                    + " and %s is at %s. Give the name this machine's network address in"
                    + " /etc/hosts, or give the node an IP address")
                .formatted(
                    node.name(),
                    node.address(),
                    own.getHostAddress(),
                    other.name(),
                    other.address()));
      }
    }
  }

  private boolean isOffLoopback(NodeSpec node) {
    try {
      return !resolver.find(node.address().host()).isLoopbackAddress();
    } catch (UnknownHostException _) {
      // A machine that is gone may have lost its name.
      return false;
    }
  }
}
