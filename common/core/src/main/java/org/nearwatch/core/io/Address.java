package org.nearwatch.core.io;

import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Where a node listens for other nodes. */
public record Address(String host, int port) {
  /** Neither a host's name nor its number, so a call to it fails without a packet being sent. */
  public static final Address NOWHERE = new Address("[unknown]", 1);

  private static final String SOCKETS = "sockets/";

  public Address {
    if (host.isBlank() || port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "an address needs a host and a port from 1 to 65535, got " + host + ":" + port);
    }
  }

  /** Of a node in a single server. No host can have this name. */
  public static Address ofSocket(String node) {
    return new Address(SOCKETS + node, 1);
  }

  /** Whether its host is the path of a Unix socket, within a single server's folder. */
  public boolean isSocket() {
    return host.startsWith(SOCKETS);
  }

  /** Reads {@code host:port}. An IPv6 address may be in brackets. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    if (colon < 0 || !text.substring(colon + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("an address must be host:port, got " + text);
    }
    return new Address(bare(text.substring(0, colon)), Integer.parseInt(text.substring(colon + 1)));
  }

  /** A host without the brackets that an IPv6 address may have. */
  public static String bare(String host) {
    return host.matches("\\[.*:.*]") ? host.substring(1, host.length() - 1) : host;
  }

  /** As in a URL, with an IPv6 address in brackets. */
  public String authority() {
    return (host.contains(":") ? "[" + bare(host) + "]" : host) + ":" + port;
  }

  /** Whether it is spelled as an address of the caller's own machine. No name is looked up. */
  public boolean isLoopback() {
    return host.matches("(?i)localhost|127(\\.\\d+){3}|\\[?::1]?");
  }

  public void write(WireWriter out) {
    out.string(host).u16(port);
  }

  public static Address read(WireReader in) {
    try {
      return new Address(in.string(), in.u16());
    } catch (IllegalArgumentException e) {
      throw new MalformedException("an address lacks its host or port");
    }
  }

  @Override
  public String toString() {
    return isSocket() ? host : host + ":" + port;
  }
}
