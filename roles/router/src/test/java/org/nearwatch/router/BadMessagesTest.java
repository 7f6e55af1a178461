package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Picks;
import org.nearwatch.router.RoutingCluster.Matcher;
import org.nearwatch.routing.Boxes;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.routing.RouteProtocol.Request;
import org.nearwatch.routing.TickMessage;

/** Damaged messages may close their link, and do nothing worse. */
class BadMessagesTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private byte[] damaged(WireWriter message) {
    byte[] bytes = message.toBytes();
    for (int left = 1 + random.nextInt(2); left > 0; left--) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 6 : 256);
    }
    return random.nextInt(5) == 0 ? Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)) : bytes;
  }

  @Test
  void aDamagedDeliveryIsRefusedOrCanBeDecodedInFull() {
    FeedBuilder feed = new FeedBuilder();
    long subscription = feed.subscribe(1, 0, 0, 3, "red bike\nsofa");
    feed.subscribe(2, 0, 0, 1, "sofa");
    feed.post(0, 0, "a red bike and an old sofa");
    feed.unsubscribe(1, subscription);
    Tick tick = feed.tick();
    SummaryTable table = new SummaryTable();
    table.install(1, 0, table.draft());
    table.install(2, 0, table.draft());
    table.read(0, tick.outline());
    TickMessageWriter writer = new TickMessageWriter();
    WireWriter message = writer.write(table.route(tick, IntList.of(1, 2)), 1, 1, new int[] {1, 2});
    assertThat(decode(message.toBytes()).size()).isEqualTo(4);
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] bytes = damaged(message);
      if (isRefused(bytes)) {
        refused++;
      } else {
        assertThat(decode(bytes).size()).isLessThan(bytes.length);
      }
    }
    assertThat(refused).isBetween(10_000, 49_000);
  }

  private static TickMessage read(byte[] bytes) {
    return new TickMessage(new WireReader(bytes, 1, bytes.length - 1));
  }

  private static boolean isRefused(byte[] bytes) {
    try {
      var _ = read(bytes);
      return false;
    } catch (MalformedException _) {
      return true;
    }
  }

  private static RecordBatch decode(byte[] bytes) {
    TickMessage tickMessage = read(bytes);
    RecordBatch batch = new RecordBatch(new Phrases());
    int[] placed = tickMessage.addRecordsTo(batch);
    for (int share = 0; share < tickMessage.shareCount(); share++) {
      tickMessage.addPicksTo(new Picks(), share, placed);
    }
    return batch;
  }

  @Test
  void damagedRequestsHarmNoOtherMatcher() {
    RoutingCluster cluster = new RoutingCluster(1, 2);
    NodeSpec router = cluster.routers.getFirst();
    cluster.node(router).kill();
    Env env = cluster.node(router).boot();
    Tap tap = new Tap(env.network());
    cluster.start(router, env.with(tap));
    Matcher sound = cluster.matcher(1, 2);
    sound.awaitExact();
    int refused = 0;
    for (int i = 0; i < 600; i++) {
      Link link = new DeafLink();
      LinkHandler session = tap.acceptor.apply(link);
      try {
        // The router numbers its sources from 1, so this is likely to be among the next few.
        long source = cluster.figure(router, "summaries_total") + 1 + random.nextInt(3);
        talk(
            session,
            link,
            conversation(cluster.feed.builder.position(), cluster.newestTick(), source));
        cluster.play(2);
      } catch (MalformedException _) {
        refused++;
      }
      session.onClosed(link);
    }
    assertThat(refused).isBetween(100, 550);
    cluster.play(10);
    sound.awaitExact();
    assertThat(sound.events).isEmpty();
    assertThat(cluster.figure(router, "matchers")).isEqualTo(1);
  }

  private static List<WireWriter> conversation(long position, long tick, long source) {
    int group = 77;
    Boxes boxes = new Boxes();
    boxes.accept(12_345, Box.EVERYWHERE);
    WireWriter summary = request(Request.SUMMARY_BOXES).varint(source);
    boxes.write(summary, 0, 1);
    WireWriter narrow = request(Request.NARROW).varint(source).varint(position).varint(0).varint(1);
    boxes.write(narrow, 0, 1);
    WireWriter ask = request(Request.ASK).varint(position).varint(tick).varint(1).varint(group);
    return List.of(
        request(Request.OPEN).varint(group).varint(position).i32(0),
        summary,
        request(Request.SUMMARY_END).varint(source).varint(position).varint(0),
        ask.varint(2).varint(1).varint(tick + 1).bool(false).varint(2).varint(tick + 2).bool(true),
        narrow,
        request(Request.CANCEL).varint(2));
  }

  private static WireWriter request(Request kind) {
    return new WireWriter().u8(kind.ordinal());
  }

  private void talk(LinkHandler session, Link link, List<WireWriter> messages) {
    for (WireWriter message : messages) {
      byte[] bytes = random.nextInt(4) == 0 ? damaged(message) : message.toBytes();
      for (int copies = random.nextInt(10) == 0 ? 40 : 1; copies > 0; copies--) {
        session.onMessage(link, new WireReader(bytes));
      }
    }
  }

  /** Lets the test speak to a router directly: a simulated link fails on a malformed message. */
  private static final class Tap implements Network {
    private final Network inner;
    private Function<Link, LinkHandler> acceptor = _ -> (_, _) -> {};

    Tap(Network inner) {
      this.inner = inner;
    }

    @Override
    public Link connect(Address address, Format service, LinkHandler handler) {
      return inner.connect(address, service, handler);
    }

    @Override
    public void serve(Format service, Function<Link, LinkHandler> served) {
      inner.serve(service, served);
      if (service.equals(RouteProtocol.SERVICE)) {
        acceptor = served;
      }
    }
  }

  private static final class DeafLink implements Link {
    @Override
    public void send(byte[] data, int from, int length) {}

    @Override
    public int version() {
      return RouteProtocol.SERVICE.version();
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
