package org.nearwatch.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;
import org.nearwatch.bench.http.TargetGateways.Gateway;
import org.nearwatch.client.GatewayWaits;

/**
 * Asks one gateway ten times a second whether it is ready, as a load balancer would. That tells a
 * frozen or slow gateway from a busy cluster, which a time-out on the writes themselves cannot do
 * quickly.
 */
public final class ReadinessProbe implements RequestPool.Call {
  /** Several probes fit in the silence after which a gateway is avoided. */
  private static final int INTERVAL_MILLIS = 100;

  /** A probe's connection to a lost machine is then replaced, so that its return is seen. */
  private static final int TIMEOUT_MILLIS = 2_000;

  private final EventLoop loop;
  private final GatewayWaits waits;
  private final int number;
  private final RequestPool pool;

  private ReadinessProbe(EventLoop loop, TargetGateways gateways, Gateway gateway) {
    this.loop = loop;
    waits = gateways.waits;
    number = gateway.number;
    pool = new RequestPool(loop, gateways, () -> gateway, 1, TIMEOUT_MILLIS);
  }

  /** Probes every gateway until the loop stops. */
  public static void startAll(EventLoop loop, TargetGateways gateways) {
    gateways.all().forEach(gateway -> new ReadinessProbe(loop, gateways, gateway).askSoon());
  }

  private void askSoon() {
    loop.schedule(this::ask, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void ask() {
    waits.asked(number);
    pool.send(this);
  }

  @Override
  public String path() {
    return "/readyz";
  }

  @Override
  public ByteBuf body() {
    return Unpooled.EMPTY_BUFFER;
  }

  @Override
  public void onAnswer(int status, byte[] body) {
    waits.answered(number, status == 200);
    askSoon();
  }

  @Override
  public void onFailure(String reason) {
    waits.answered(number, /* isReady= */ false);
    askSoon();
  }
}
