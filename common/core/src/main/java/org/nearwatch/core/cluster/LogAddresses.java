package org.nearwatch.core.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the log nodes are now. A node's logic calls each at the address in the cluster file, and is
 * put through to the one at which the other log nodes last heard it. Otherwise a node that started
 * before a log node moved would depend on the other two, while the cluster looked healthy.
 */
public final class LogAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(LogAddresses.class);

  private final Map<String, Address> listed = new HashMap<>();
  private final Map<Address, Address> present = new HashMap<>();

  public LogAddresses(ClusterSpec cluster) {
    cluster.withRole(Role.LOG).forEach(log -> listed.put(log.name(), log.address()));
  }

  /** Takes a log node's word on those that are up. */
  public void learn(List<NodeSpec> logs) {
    for (NodeSpec log : logs) {
      Address old = listed.get(log.name());
      if (old != null && !present.getOrDefault(old, old).equals(log.address())) {
        LOG.warn("{} is now at {}; the cluster file had {}", log.name(), log.address(), old);
        present.put(old, log.address());
      }
    }
  }

  /** The same world, in which new links to a log node go where it is now. */
  public Env followedIn(Env env) {
    Network network =
        new Network() {
          @Override
          public Link connect(Address address, Format service, LinkHandler handler) {
            return env.network().connect(present.getOrDefault(address, address), service, handler);
          }

          @Override
          public void serve(Format service, Function<Link, LinkHandler> acceptor) {
            env.network().serve(service, acceptor);
          }

          @Override
          public void keepsLogOf(long cluster, boolean vouched) {
            env.network().keepsLogOf(cluster, vouched);
          }
        };
    return new Env(env.loop(), network, env.disk());
  }
}
