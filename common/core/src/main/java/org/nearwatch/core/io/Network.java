package org.nearwatch.core.io;

import java.util.function.Function;
import org.nearwatch.core.wire.Format;

/**
 * Links between nodes. A service is named by the {@link Format} of its messages. A link speaks the
 * newest version that both sides have, and is refused if there is none.
 */
public interface Network {
  /**
   * Starts to connect. The handler hears {@code onOpen} or {@code onClosed} later, never at once.
   */
  Link connect(Address address, Format service, LinkHandler handler);

  /** Accepts links. The acceptor gives each its handler, whose {@code onOpen} is then called. */
  void serve(Format service, Function<Link, LinkHandler> acceptor);

  /**
   * How to tell another node which one this node calls at that address. Their cluster files may
   * give different addresses for a log node that has moved.
   */
  default String nameOf(Address address) {
    return address.toString();
  }

  /**
   * Says that this is a log node, and whose feed it has. Other nodes learn their cluster from the
   * log nodes, and links between two clusters are refused. A network that has only one cluster, as
   * a simulated one does, needs to do nothing.
   *
   * @param cluster its name, or 0 if this node cannot tell yet
   * @param vouched the other log nodes have agreed that this one's disk belongs among them
   */
  default void keepsLogOf(long cluster, boolean vouched) {}
}
