package org.nearwatch.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Counts connections as they are accepted, so that the process never runs out of open files.
 * Confined to the accepting thread.
 *
 * <p>One past the limit is kept for a single answer: a refusal, or that of a probe such as {@code
 * /healthz}. When too many of those are open the oldest gives way, so silent connections cannot
 * shut a newcomer out.
 */
@ChannelHandler.Sharable
final class Door extends ChannelInboundHandlerAdapter {
  private static final AttributeKey<Boolean> PAST_LIMIT = AttributeKey.valueOf("past the limit");

  private static final AttributeKey<Long> ACCEPTED_NANOS = AttributeKey.valueOf("accepted");

  private final Budget connections;
  private final int mostPastLimit;
  private final SequencedSet<Channel> pastLimit = new LinkedHashSet<>();

  /** Connections that have given way, but whose loops have not closed them yet. */
  private int leaving;

  Door(Budget connections, int mostPastLimit) {
    this.connections = connections;
    this.mostPastLimit = mostPastLimit;
  }

  static boolean hasAdmitted(Channel channel) {
    return !channel.hasAttr(PAST_LIMIT);
  }

  /** A busy loop may take the connection up much later. */
  static long acceptedNanos(Channel channel) {
    return channel.attr(ACCEPTED_NANOS).get();
  }

  @Override
  public void channelRead(ChannelHandlerContext listener, Object accepted) {
    Channel channel = (Channel) accepted;
    channel.attr(ACCEPTED_NANOS).set(System.nanoTime());
    boolean admitted = connections.tryTake(1);
    if (!admitted) {
      channel.attr(PAST_LIMIT).set(true);
    }
    // This gives it a loop, which the listeners below need.
    listener.fireChannelRead(channel);
    if (admitted) {
      channel.closeFuture().addListener(_ -> connections.give(1));
      return;
    }
    pastLimit.add(channel);
    channel
        .closeFuture()
        .addListener(_ -> listener.executor().execute(() -> left(listener, channel)));
    if (pastLimit.size() > mostPastLimit) {
      leaving++;
      listener.channel().config().setAutoRead(false);
      pastLimit.removeFirst().close();
    }
  }

  private void left(ChannelHandlerContext listener, Channel channel) {
    if (!pastLimit.remove(channel) && --leaving == 0) {
      listener.channel().config().setAutoRead(true);
    }
  }
}
