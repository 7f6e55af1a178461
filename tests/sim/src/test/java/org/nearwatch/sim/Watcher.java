package org.nearwatch.sim;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.Watching;
import org.nearwatch.delivery.client.WatchStream;
import org.nearwatch.gateway.GatewayNode;

/**
 * A user who keeps a stream open. When its gateway dies or refuses, it resumes on any gateway from
 * the last position that it saw. While it is fickle it also stalls, leaves and takes a new list.
 */
final class Watcher {
  private static final int LOOK_MILLIS = 100;

  private final Cluster cluster;
  private final Feed feed;
  private final Trace trace;
  private final Dice dice;
  private final List<Subscription> known;
  private final boolean delta;
  private @Nullable Connection connection;
  private List<NodeSpec> gateways;
  private boolean fickle = true;
  private long progress;

  Watcher(
      Cluster cluster, Feed feed, Trace trace, Dice dice, List<Subscription> known, boolean delta) {
    this.cluster = cluster;
    this.feed = feed;
    this.trace = trace;
    this.dice = dice;
    this.known = known;
    this.delta = delta;
    gateways = cluster.all(Role.GATEWAY);
    cluster.world.after(dice.below(LOOK_MILLIS), this::look);
  }

  void setFickle(boolean value) {
    fickle = value;
  }

  /** It leaves any other gateway, as it does a dead one. */
  void keepTo(List<NodeSpec> some) {
    gateways = some;
  }

  /** The highest position at which it has known all of its results. */
  long progress() {
    return connection == null ? progress : Math.max(progress, connection.stream.progress());
  }

  /** Leaves its stream for one of these subscriptions, unless there are none. */
  void turnTo(List<Subscription> others) {
    if (connection != null && !others.isEmpty()) {
      progress = progress();
      connection.close();
      connect(new ArrayList<>(others), GatewayNode.NEWEST);
    }
  }

  private void look() {
    cluster.world.after(LOOK_MILLIS, this::look);
    Connection open = connection;
    if (open == null) {
      if (!known.isEmpty()) {
        connect(newList(), GatewayNode.NEWEST);
      }
      return;
    }
    if (!fickle || dice.oneIn(8)) {
      open.stream.setStalled(fickle && dice.oneIn(5));
    }
    boolean lost =
        open.stream.isOver()
            || !cluster.isRunning(open.node, open.gateway)
            || !gateways.contains(open.node);
    if (lost || (fickle && dice.oneIn(25))) {
      progress = progress();
      open.close();
      List<@Nullable Subscription> left = open.stream.unended();
      boolean resumes = !left.isEmpty() && dice.oneIn(2);
      if (resumes && open.stream.knownAt() > 0 && dice.oneIn(2)) {
        connect(open.stream.resumed(), open.stream.position());
      } else {
        connect(
            resumes ? left : newList(),
            resumes || dice.oneIn(2) ? open.stream.position() : GatewayNode.NEWEST);
      }
    }
  }

  private List<@Nullable Subscription> newList() {
    Set<@Nullable Subscription> list = new LinkedHashSet<>();
    for (int left = dice.of(1, 5, 30, 80); left > 0; left--) {
      list.add(dice.oneIn(100) ? null : Readers.recent(known, dice));
    }
    return new ArrayList<>(list);
  }

  private void connect(List<@Nullable Subscription> watched, long least) {
    long owed = least == GatewayNode.NEWEST ? feed.shown() : least;
    connect(new CheckedStream(feed, trace, watched, delta, owed), least);
  }

  private void connect(CheckedStream stream, long least) {
    NodeSpec node = dice.any(gateways);
    Connection opened = new Connection(node, stream);
    List<@Nullable SubscriptionKey> keys =
        stream.unended().stream().map(each -> each == null ? null : each.key).toList();
    Watching request = new Watching(keys, least, stream.knownAt(), delta, dice.of(50, 50, 300));
    cluster.watch(node, request, stream, opened::started);
    connection = opened;
  }

  private final class Connection {
    final NodeSpec node;
    final GatewayNode gateway;
    final CheckedStream stream;
    private @Nullable WatchStream handle;
    private boolean closed;

    Connection(NodeSpec node, CheckedStream stream) {
      this.node = node;
      this.stream = stream;
      gateway = cluster.gateway(node);
    }

    void started(WatchStream started) {
      handle = started;
      if (closed) {
        close();
      }
    }

    void close() {
      closed = true;
      if (handle != null) {
        gateway.loop().execute(handle::close);
      }
    }
  }
}
