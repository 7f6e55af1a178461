package org.nearwatch.runtime;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.io.Services;
import org.nearwatch.core.wire.Format;

/**
 * A {@link Network} with one connection for each link, all on the node's loop. They are TCP, unless
 * it is given {@link FolderSockets}.
 */
final class TcpNetwork implements Network {
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(Link.WRITABLE_BYTES / 2, Link.WRITABLE_BYTES);

  /**
   * A name server can hang, so each address that is looked up has a thread of its own. A fixed pool
   * would fill, and hold up whatever else it serves.
   */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));

  private final EventLoopAdapter loop;
  private final @Nullable LinkSecurity security;
  private final @Nullable FolderSockets sockets;
  private final Services services = new Services();
  private final ClusterMembership membership;
  private final Warnings warnings;
  private final Calls calls = new Calls();
  private final Set<TcpLink> links = new HashSet<>();
  private final Map<Address, Set<TcpLink>> unresolved = new HashMap<>();
  private final Map<TcpLink, Dialled> dialled = new HashMap<>();

  private record Dialled(Address address, InetAddress found) {}

  TcpNetwork(
      EventLoopAdapter loop,
      @Nullable LinkSecurity security,
      @Nullable FolderSockets sockets,
      ClusterMembership membership) {
    this.sockets = sockets;
    this.membership = membership;
    this.loop = loop;
    this.security = security;
    warnings = new Warnings(loop);
    loop.every(TcpLink.PULSE_MILLIS, this::pulse);
  }

  private void pulse() {
    calls.pulse();
    List.copyOf(links).forEach(TcpLink::pulse);
    dialled.keySet().removeIf(TcpLink::isClosed);
    // Nothing refuses or resets a call to an address that its node has left.
    dialled.forEach(
        (link, call) -> {
          if (link.isOverdue()) {
            resolve(call.address(), link);
          }
        });
  }

  List<Address> unanswered() {
    return calls.unanswered();
  }

  /** Only the node that has locked its folder may call this, since it replaces the socket. */
  void listen(Address own) throws IOException {
    if (sockets == null) {
      listen(new InetSocketAddress(own.host(), own.port()));
      return;
    }
    UnixDomainSocketAddress socket = sockets.locate(own);
    OwnerOnly.strictFolder(socket.getPath().resolveSibling(""));
    Files.deleteIfExists(socket.getPath());
    ChannelFuture bound =
        bind(new ServerBootstrap().channel(NioServerDomainSocketChannel.class), socket);
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s: %s".formatted(socket, bound.cause().getMessage()), bound.cause());
    }
  }

  private ChannelFuture bind(ServerBootstrap server, SocketAddress address) {
    return server
        .group(loop.netty())
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                attach(channel, TcpLink.accepted(loop, warnings, membership, services));
                if (security != null) {
                  security.secureAccepted(channel);
                }
              }
            })
        .bind(address)
        .awaitUninterruptibly();
  }

  void listen(InetSocketAddress address) throws IOException {
    ChannelFuture bound =
        bind(
            new ServerBootstrap()
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true),
            address);
    if (!bound.isSuccess()) {
      String found = address.isUnresolved() ? "unknown" : address.getAddress().getHostAddress();
      String meaning =
          found.equals(address.getHostString()) ? "" : ", whose address here is " + found;
      throw new IOException(
          "cannot listen on %s:%d%s: %s"
              .formatted(
                  address.getHostString(), address.getPort(), meaning, bound.cause().getMessage()),
          bound.cause());
    }
  }

  @Override
  public Link connect(Address address, Format service, LinkHandler handler) {
    TcpLink link = TcpLink.dialled(loop, warnings, membership, address, service, handler);
    calls.add(address, link);
    if (sockets == null) {
      resolve(address, link);
    } else {
      SocketAddress socket = sockets.locate(address);
      loop.execute(() -> dial(new Bootstrap().channel(NioDomainSocketChannel.class), socket, link));
    }
    return link;
  }

  private void resolve(Address address, TcpLink link) {
    Set<TcpLink> waiting = unresolved.computeIfAbsent(address, this::lookUp);
    waiting.removeIf(TcpLink::isClosed);
    waiting.add(link);
  }

  /** Gives the set of the links that wait for the name. */
  private Set<TcpLink> lookUp(Address address) {
    Set<TcpLink> waiting = new LinkedHashSet<>();
    LOOKUPS.execute(
        () -> {
          List<InetAddress> found = find(address.host());
          loop.execute(
              () -> {
                unresolved.remove(address);
                waiting.forEach(link -> onResolved(address, found, link));
              });
        });
    return waiting;
  }

  private static List<InetAddress> find(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException _) {
      return List.of();
    }
  }

  /** A name server that fails ends no link. */
  private void onResolved(Address address, List<InetAddress> found, TcpLink link) {
    Dialled before = dialled.get(link);
    if (link.isClosed()) {
      return;
    }
    if (before == null && found.isEmpty()) {
      link.fail();
    } else if (before == null) {
      dialled.put(link, new Dialled(address, found.getFirst()));
      dial(
          new Bootstrap().channel(NioSocketChannel.class).option(ChannelOption.SO_REUSEADDR, true),
          new InetSocketAddress(found.getFirst(), address.port()),
          link);
    } else if (!found.isEmpty() && !found.contains(before.found())) {
      link.fail();
    }
  }

  private void dial(Bootstrap client, SocketAddress address, TcpLink link) {
    if (link.isClosed()) {
      return;
    }
    client
        .group(loop.netty())
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                attach(channel, link);
                if (security != null) {
                  security.secureDialled(channel);
                }
              }
            })
        .connect(address)
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                link.fail();
              }
            });
  }

  private void attach(Channel channel, TcpLink link) {
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.pipeline().addLast(link);
    links.add(link);
    channel.closeFuture().addListener(_ -> links.remove(link));
  }

  @Override
  public void serve(Format service, Function<Link, LinkHandler> acceptor) {
    services.add(service, acceptor);
  }

  @Override
  public void keepsLogOf(long cluster, boolean vouched) {
    membership.keepLogOf(cluster, vouched);
  }
}
