package org.nearwatch.core.plan;

import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A node that the plan counts on.
 *
 * @param draining an operator wants its work moved elsewhere
 */
public record Member(NodeSpec node, boolean draining) {
  /** A node of a restored cluster that has yet to say where it is. */
  public static Member unplaced(NodeSpec node) {
    return new Member(
        new NodeSpec(node.name(), node.role(), node.zone(), node.host(), Address.NOWHERE, 0),
        false);
  }

  public String name() {
    return node.name();
  }

  void write(WireWriter out) {
    node.write(out);
    out.string("").bool(draining);
  }

  static Member read(WireReader in) {
    NodeSpec node = NodeSpec.read(in);
    // The stored layout has a string here, in which version 0.1.0 named the node's router or
    // source.
    var _ = in.string();
    return new Member(node, in.bool());
  }
}
