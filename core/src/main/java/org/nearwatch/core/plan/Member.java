package org.nearwatch.core.plan;

import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A node that the plan counts on.
 *
 * @param upstream the name of a matcher's router, or of a router's source; otherwise empty
 * @param draining an operator wants its work moved elsewhere
 */
public record Member(NodeSpec node, String upstream, boolean draining) {
  public String name() {
    return node.name();
  }

  void write(WireWriter out) {
    node.write(out);
    out.string(upstream).bool(draining);
  }

  static Member read(WireReader in) {
    return new Member(NodeSpec.read(in), in.string(), in.bool());
  }
}
