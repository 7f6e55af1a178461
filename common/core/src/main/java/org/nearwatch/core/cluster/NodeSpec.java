package org.nearwatch.core.cluster;

import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * One node.
 *
 * @param zone a label shared by the hosts that may fail together; empty if it has none
 * @param host a label shared by the nodes of one machine
 * @param address where it listens for other nodes; a log node also uses the {@link #LOG_PORTS} - 1
 *     ports that follow
 * @param httpPort where a gateway serves the API, on the same interface; otherwise 0
 */
public record NodeSpec(
    String name, Role role, String zone, String host, Address address, int httpPort) {

  /**
   * A log node that comes back with an old or empty disk takes the next port for its new Raft peer.
   */
  public static final int LOG_PORTS = 20;

  /** A bit beside the role, so that a node with no zone is stored as before there were zones. */
  private static final int HAS_ZONE = 0x80;

  /** A node with no zone. */
  public NodeSpec(String name, Role role, String host, Address address, int httpPort) {
    this(name, role, "", host, address, httpPort);
  }

  public boolean hasZone() {
    return !zone.isEmpty();
  }

  public NodeSpec inZone(String label) {
    return new NodeSpec(name, role, label, host, address, httpPort);
  }

  /** Whether it is on loopback with no label for its host, as in a trial on one machine. */
  public boolean isOnLocalHost() {
    return address.isLoopback() && host.equals(address.host());
  }

  public void write(WireWriter out) {
    out.string(name).u8(role.ordinal() | (hasZone() ? HAS_ZONE : 0));
    if (hasZone()) {
      out.string(zone);
    }
    out.string(host);
    address.write(out);
    out.u16(httpPort);
  }

  public static NodeSpec read(WireReader in) {
    String name = in.string();
    int bits = in.u8();
    int role = bits & ~HAS_ZONE;
    if (role >= Role.values().length) {
      throw new MalformedException("no role has the number " + role);
    }
    String zone = bits == role ? "" : in.string();
    return new NodeSpec(name, Role.values()[role], zone, in.string(), Address.read(in), in.u16());
  }
}
