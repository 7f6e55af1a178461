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
import org.nearwatch.core.wire.WireReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the log nodes are now. A node's logic calls each at the address in the cluster file, and is
 * put through to the one at which the other log nodes last heard it. Otherwise a node that started
 * before a log node moved would depend on the other two, while the cluster looked healthy.
 *
 * <p>One log node may take another's address. A link that reaches the wrong one never opens, so no
 * node's word counts as another's.
 */
public final class LogAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(LogAddresses.class);

  private final Map<String, Address> listed = new HashMap<>();
  private final Map<Address, String> names = new HashMap<>();
  private final Map<Address, Address> present = new HashMap<>();

  public LogAddresses(ClusterSpec cluster) {
    cluster.withRole(Role.LOG).forEach(log -> listed.put(log.name(), log.address()));
    listed.forEach((name, address) -> names.put(address, name));
  }

  /** Takes a log node's word on those that are up. */
  public void learn(List<NodeSpec> logs) {
    logs.forEach(log -> learn(log.name(), log.address()));
  }

  private void learn(String name, Address address) {
    Address old = listed.get(name);
    if (old != null && !present.getOrDefault(old, old).equals(address)) {
      LOG.warn("{} is now at {}; the cluster file had {}", name, address, old);
      present.put(old, address);
    }
  }

  /** The same world, in which new links to a log node go where it is now. */
  public Env followedIn(Env env) {
    Network network =
        new Network() {
          @Override
          public Link connect(Address address, Format service, LinkHandler handler) {
            Address now = present.getOrDefault(address, address);
            String wanted = names.get(address);
            return env.network()
                .connect(now, service, wanted == null ? handler : new Call(wanted, now, handler));
          }

          @Override
          public String nameOf(Address address) {
            return names.getOrDefault(address, address.toString());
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
    return env.with(network);
  }

  /** Fails if another log node answers, which shows where that one is now. */
  private final class Call implements LinkHandler {
    private final String wanted;
    private final Address dialled;
    private final LinkHandler handler;

    Call(String wanted, Address dialled, LinkHandler handler) {
      this.wanted = wanted;
      this.dialled = dialled;
      this.handler = handler;
    }

    @Override
    public void onOpen(Link link) {
      String found = link.answeredBy();
      if (found.equals(wanted) || !listed.containsKey(found)) {
        handler.onOpen(link);
      } else {
        learn(found, dialled);
        link.close();
        handler.onClosed(link);
      }
    }

    @Override
    public void onMessage(Link link, WireReader message) {
      handler.onMessage(link, message);
    }

    @Override
    public void onWritable(Link link) {
      handler.onWritable(link);
    }

    @Override
    public void onClosed(Link link) {
      handler.onClosed(link);
    }
  }
}
