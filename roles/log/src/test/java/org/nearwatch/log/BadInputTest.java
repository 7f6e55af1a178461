package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.PlanProtocol;
import org.nearwatch.feed.ReadProtocol;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.testkit.SimWorld;

/** Garbled messages may close their link. They may not stop a log node, then or when applied. */
class BadInputTest {
  private final SimWorld world = new SimWorld(4);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final Address leader = log.awaitReady().address();
  private final Env client = world.node(new Address("client", 1)).boot();

  private record Message(Format service, byte[] bytes) {}

  @Test
  void garbledMessagesAreRefusedOrHarmless() {
    log.propose(Samples.firstPlan());
    int refused = 0;
    for (int round = 0; round < 4000; round++) {
      List<Message> messages = soundMessages(round);
      Message message = messages.get(round % messages.size());
      Link link = client.network().connect(leader, message.service(), (_, _) -> {});
      world.await("a link", 1000, link::isOpen);
      byte[] garbled = garble(message.bytes());
      link.send(garbled, 0, garbled.length);
      try {
        world.runFor(15);
      } catch (MalformedException e) {
        assertThat(e.getStackTrace()).noneMatch(at -> at.getClassName().endsWith("FeedState"));
        refused++;
      }
      link.close();
    }

    assertThat(refused).isGreaterThan(500);
    assertThat(log.append(Samples.posts("p", 1)).getFirst().position()).isGreaterThan(500);
  }

  private static List<Message> soundMessages(int round) {
    WireWriter piece = new WireWriter().u8(FetchServer.Request.READ.ordinal());
    piece.string(LogCheckpoint.TICKS + "0".repeat(16)).varint(0).varint(10);
    return List.of(
        request(round, Samples.postRecord("body")),
        request(round, Samples.subscribe("key", 7).record()),
        request(round, Records.unsubscribe(new SubscriptionKey(2, 7, 0, 1, 0))),
        request(round, new PlanChange(1, Samples.firstPlan().steps()).toRecord()),
        request(round, new PlanChange(1, List.of(new Step.MergeGroups(1, 2, 3, ""))).toRecord()),
        new Message(ReadProtocol.SERVICE, new WireWriter().varint(1L << 62).toBytes()),
        new Message(PlanProtocol.SERVICE, new WireWriter().varint(1L << 62).toBytes()),
        new Message(FetchServer.SERVICE, piece.toBytes()));
  }

  private static Message request(long key, byte[] record) {
    WireWriter out = new WireWriter().varint(1).varint(1).i64(key).i64(0).i64(0).bytes(record);
    return new Message(WriteProtocol.SERVICE, out.toBytes());
  }

  private byte[] garble(byte[] sound) {
    var random = world.random();
    int length = random.nextInt(4) == 0 ? 1 + random.nextInt(sound.length + 4) : sound.length;
    byte[] garbled = Arrays.copyOf(sound, length);
    for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
      garbled[random.nextInt(length)] = (byte) (random.nextBoolean() ? random.nextInt() : -1);
    }
    return garbled;
  }
}
