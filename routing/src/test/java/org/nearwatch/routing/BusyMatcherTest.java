package org.nearwatch.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.routing.RoutingCluster.ROUTER_A;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.routing.RouteProtocol.Reply;
import org.nearwatch.routing.RouteProtocol.Request;

/** A router serves a matcher that applies deliveries only so fast, and is therefore never idle. */
class BusyMatcherTest {
  private static final int POST_BYTES = 100_000;
  private static final int LIVE_ROUTES = 20;

  private final RoutingCluster cluster = new RoutingCluster(1, 1, 64 << 20);
  private final FeedBuilder writes = cluster.feed.builder;
  private final ArrayDeque<Delivery> unapplied = new ArrayDeque<>();
  private final Link link =
      cluster
          .world
          .node(new Address("busy", 1))
          .boot()
          .network()
          .connect(ROUTER_A.address(), RouteProtocol.SERVICE, (_, in) -> receive(in));
  private int routesInLastDelivery;

  @ParameterizedTest(name = "{0} ticks behind")
  @ValueSource(ints = {30, 100})
  void aRouteThatIsBehindStillJoinsTheOthers(int backlogTicks) {
    cluster.play(200);
    for (int handle = 0; handle < LIVE_ROUTES; handle++) {
      open(handle, writes.position(), Box.EVERYWHERE);
    }
    for (int tick = 0; tick < backlogTicks; tick++) {
      postOneTick();
    }
    open(LIVE_ROUTES, 0, Box.EMPTY);
    for (int tick = 0; tick < 300; tick++) {
      postOneTick();
      applyOnePost();
    }
    assertThat(routesInLastDelivery).isEqualTo(LIVE_ROUTES + 1);
  }

  private void receive(WireReader in) {
    if (in.oneOf(Reply.values()) == Reply.DELIVERY) {
      unapplied.add(new Delivery(in));
      routesInLastDelivery = unapplied.getLast().handles.length;
    }
  }

  private void open(int handle, long position, long box) {
    link.send(request(Request.OPEN).varint(handle).varint(100 + handle).varint(position));
    link.send(
        request(Request.SUMMARY).varint(handle).varint(1).i32(Terms.ofKeyword("bike")).i64(box));
    link.send(request(Request.START));
  }

  private void postOneTick() {
    writes.post(0, 0, "bike", POST_BYTES);
    cluster.publish(writes.tick());
  }

  private void applyOnePost() {
    int bytes = 0;
    while (bytes < POST_BYTES && !unapplied.isEmpty()) {
      bytes += unapplied.removeFirst().windowBytes;
    }
    link.send(request(Request.APPLIED).varint(bytes));
  }

  private static WireWriter request(Request kind) {
    return new WireWriter().u8(kind.ordinal());
  }
}
