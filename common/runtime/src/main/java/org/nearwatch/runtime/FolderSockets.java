package org.nearwatch.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.UnixDomainSocketAddress;
import java.nio.file.Path;
import org.nearwatch.core.io.Address;

/**
 * Links for the nodes of a single server, which take no port. Each node listens on a Unix socket,
 * in a folder that only its owner can enter, and that stands in for keys.
 *
 * @param server the folder that holds the nodes' folders
 */
public record FolderSockets(Path server) {
  /** On macOS. Linux takes four more. */
  private static final int LONGEST_PATH_BYTES = 102;

  /** Throws if the system would refuse a node's socket. */
  public void requireShort(Address node) {
    int excess = path(node).toString().getBytes(UTF_8).length - LONGEST_PATH_BYTES;
    if (excess > 0) {
      throw new IllegalArgumentException(
          "the path %s is %d bytes too long for the sockets in it; give a shorter one, such as a relative one"
              .formatted(server, excess));
    }
  }

  UnixDomainSocketAddress locate(Address node) {
    return UnixDomainSocketAddress.of(path(node));
  }

  /** A restored plan may name addresses that are no sockets, and calls to those fail. */
  private Path path(Address node) {
    return server.resolve((node.isSocket() ? node : Address.ofSocket("nowhere")).host());
  }
}
