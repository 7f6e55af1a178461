package org.nearwatch.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.delivery.client.DeliveryClient;
import org.nearwatch.delivery.client.Trunks;

/** A second gateway, whose three threads start at different times and each have one stream. */
class TrunkTest {
  private static final Address GATEWAY = new Address("threads", 1);

  private final Rig rig = new Rig(17, 1);
  private final List<DeliveryClient> clients = new ArrayList<>();
  private final List<CheckedSink> sinks = new ArrayList<>();
  private int packets;
  private boolean spoilsNext;

  TrunkTest() {
    rig.world.network().tap(DeliveryProtocol.SERVICE.name(), () -> this::pass);
    Env env = rig.world.node(GATEWAY).boot();
    Trunks trunks = new Trunks(env);
    List<SubscriptionKey> keys = List.of(rig.subscribe(1, 2));
    rig.traffic = () -> rig.postNearer(1);
    for (int thread = 0; thread < 3; thread++) {
      var client =
          new DeliveryClient(trunks.lendTo(env), 0, DeliveryLimits.DEFAULT, new AtomicInteger());
      client.follow(rig.feed.plan());
      CheckedSink sink = new CheckedSink(rig.world, rig.feed, keys, 0, true);
      sink.stream = client.watch(new Watching(keys, 0, 0, true, 50), sink);
      clients.add(client);
      sinks.add(sink);
      rig.world.runFor(317);
    }
  }

  private byte[] pass(Address from, Address to, byte[] message) {
    if (!to.host().equals(GATEWAY.host())) {
      return message;
    }
    packets++;
    if (spoilsNext && from.host().equals(rig.serving().spec.address().host())) {
      spoilsNext = false;
      return new byte[] {1, 1, 99};
    }
    return message;
  }

  @Test
  void threeThreadsCostNoMorePacketsThanOne() {
    packets = 0;
    rig.world.runFor(1000);
    int heartbeats = 16 * 1000 / DeliveryProtocol.HEARTBEAT_MILLIS;
    int everySecondCut = 1000 / (2 * Rig.TICK_MILLIS);
    assertThat(packets).isLessThanOrEqualTo(heartbeats + everySecondCut + 5);
  }

  @Test
  void theOthersGoOnWhenOneThreadCloses() {
    clients.getFirst().close();
    rig.world.runFor(50);
    sinks.subList(1, 3).forEach(sink -> rig.awaitFresh(sink, 300));
    assertThat(rig.matchers.stream().mapToInt(TestMatcher::watchers).sum()).isEqualTo(2);
  }

  /** A real link would close on it, and the simulated one lets it through. */
  @Test
  void aFrameThatOneThreadCannotReadIsThrownAtTheLink() {
    spoilsNext = true;
    assertThatThrownBy(() -> rig.world.runFor(200))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("99 is no kind");
  }
}
