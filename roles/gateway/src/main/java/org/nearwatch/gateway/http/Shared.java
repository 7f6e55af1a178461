package org.nearwatch.gateway.http;

import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.access.Tokens;

/**
 * What all of a server's connections have in common.
 *
 * @param worker runs what is too slow for an event loop
 */
record Shared(
    GatewayNode node,
    Tokens tokens,
    Metrics metrics,
    Executor worker,
    Map<EventExecutor, StreamThread> streamThreads,
    Budget connections,
    Budget requestBytes,
    CallerHoldings holdings,
    Budget unsentBytes) {
  StreamThread threadOf(Channel channel) {
    return Objects.requireNonNull(streamThreads.get(channel.eventLoop()));
  }
}
