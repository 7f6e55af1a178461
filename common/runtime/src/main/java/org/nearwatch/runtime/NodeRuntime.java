package org.nearwatch.runtime;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.FormatLevel;

/** The loop, network and disk of one node. */
public final class NodeRuntime implements AutoCloseable {
  /** Small beside the least {@code erase_seconds}. */
  private static final long DELETE_AGAIN_MILLIS = 1000;

  private final EventLoopAdapter loop;
  private final TcpNetwork network;
  private final FormatLevel level;
  private final ClusterMembership membership;
  private final FolderDisk disk;
  private final @Nullable LinkSecurity security;
  private final @Nullable FolderSockets sockets;
  private boolean deleting;

  /**
   * Locks the folder, unless it is of a later format level. With keys, every link is mutual TLS.
   *
   * @param fatal hears any exception that escapes the node's logic, and must stop the node
   */
  public NodeRuntime(Path folder, @Nullable Keys keys, Consumer<Throwable> fatal)
      throws IOException {
    this(security(keys), null, LevelMark.open(folder), new FolderDisk(folder), fatal);
  }

  /** The same, with links to the nodes of a single server, of which none may freeze the others. */
  public static NodeRuntime inServer(Path folder, FolderSockets sockets, Consumer<Throwable> fatal)
      throws IOException {
    return new NodeRuntime(
        null,
        sockets,
        LevelMark.open(folder),
        new FolderDisk(folder, /* readsThroughMaps= */ false),
        fatal);
  }

  private NodeRuntime(
      @Nullable LinkSecurity security,
      @Nullable FolderSockets sockets,
      FormatLevel level,
      FolderDisk disk,
      Consumer<Throwable> fatal) {
    this.security = security;
    this.sockets = sockets;
    this.level = level;
    this.disk = disk;
    membership = new ClusterMembership(level);
    loop = new EventLoopAdapter(fatal);
    network = new TcpNetwork(loop, security, sockets, membership);
    loop.execute(() -> loop.every(DELETE_AGAIN_MILLIS, this::deleteAgain));
  }

  /** For logic that only asks other nodes. It neither locks the folder nor writes to it. */
  public static NodeRuntime reading(Path folder, @Nullable Keys keys, Consumer<Throwable> fatal)
      throws IOException {
    return new NodeRuntime(
        security(keys), null, FormatLevel.ofThisRelease(), FolderDisk.reading(folder), fatal);
  }

  private static @Nullable LinkSecurity security(@Nullable Keys keys) throws IOException {
    return keys == null ? null : new LinkSecurity(keys);
  }

  private void deleteAgain() {
    if (!deleting && !disk.failedDeletes().isEmpty()) {
      deleting = true;
      loop.offloadChore(
          () -> {
            disk.failedDeletes().retry();
            return disk;
          },
          _ -> deleting = false,
          _ -> deleting = false);
    }
  }

  /** Adds what is wrong with the folder, whatever the node's role. */
  public void reportFolder(NodeStatus.Builder status) {
    String cause = disk.failedDeletes().lastingCause();
    if (cause != null) {
      status.trouble(Trouble.Harm.AT_RISK, Trouble.cannotDelete(cause));
    }
  }

  /**
   * Has this process remember for a second what a name means, or that it means nothing. That is
   * less than a node takes to start on a new address. Call it before the first lookup.
   */
  public static void forgetAddressesSoon() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // Raft's transport, gRPC, has a cache of its own, and takes this for a system property.
    System.setProperty("networkaddress.cache.ttl", "1");
  }

  /** Builds the node's logic on its loop. */
  public <T> T start(Function<Env, T> logic) {
    return CompletableFuture.supplyAsync(
            () -> logic.apply(new Env(loop, network, disk, level)), loop)
        .join();
  }

  /** The node stops if most of so many log nodes are of another cluster. It starts with three. */
  public void expectLogNodes(int count) {
    membership.expectLogNodes(count);
  }

  /** A world for logic on another event loop, which can dial but accepts no links. */
  public Env envOn(EventLoop other) {
    EventLoopAdapter adapter = new EventLoopAdapter(other, loop);
    return new Env(adapter, new TcpNetwork(adapter, security, sockets, membership), disk, level);
  }

  /** Starts to accept links for the services that the logic has registered. */
  public void listen(InetSocketAddress address) throws IOException {
    network.listen(address);
  }

  /** The same at a node's address. A log node tells each caller its name. */
  public void listen(NodeSpec self) throws IOException {
    if (self.role() == Role.LOG) {
      membership.answerAs(self.name());
    }
    network.listen(self.address());
  }

  /** The addresses that the logic has been calling in vain for some seconds. Ask on its loop. */
  public List<Address> unanswered() {
    return network.unanswered();
  }

  @Override
  public void close() throws IOException {
    loop.close();
    disk.close();
  }
}
