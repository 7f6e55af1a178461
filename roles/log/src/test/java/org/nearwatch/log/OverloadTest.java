package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.feed.WriteProtocol.Reply;
import org.nearwatch.testkit.SimWorld;

class OverloadTest {
  private final SimWorld world = new SimWorld(1);
  private final ArrayDeque<Runnable> answers = new ArrayDeque<>();
  private int stored;
  private long position;

  /** The leader takes 20 requests a second, so a writer's full queue would last it 8 s. */
  @Test
  void aLeaderThatIsOfferedFiveTimesTooMuchWastesNoneOfItsTime() {
    Address address = new Address("leader", 1);
    Env leader = world.node(address).boot();
    leader.network().serve(WriteProtocol.SERVICE, _ -> new SlowLeader());
    leader.loop().every(50, () -> List.copyOf(answers).stream().limit(1).forEach(Runnable::run));
    Env client = world.node(new Address("client", 1)).boot();
    FeedWriter writer = new FeedWriter(client, List.of(address));
    var large = List.of(new Write(Records.post(1, 2, new byte[] {'a'}, new byte[200_000]), null));
    client
        .loop()
        .every(10, () -> writer.append(large, all -> stored += all.getFirst().isInFeed() ? 1 : 0));

    world.runFor(20_000);
    assertThat(stored).isGreaterThan(380);
  }

  /** A gateway asks whether the writer is full, and the clock may move before it appends. */
  @Test
  void aWriteThatWasAdmittedIsAnsweredThoughTheWriterHasSinceBecomeFull() {
    Address address = new Address("leader", 1);
    world.node(address).boot().network().serve(WriteProtocol.SERVICE, _ -> new SlowLeader());
    Env client = world.node(new Address("client", 1)).boot();
    FeedWriter writer = new FeedWriter(client, List.of(address));
    var large = List.of(new Write(Records.post(1, 2, new byte[] {'a'}, new byte[200_000]), null));
    List<Outcome> outcomes = new ArrayList<>();
    client.loop().every(10, () -> writer.append(large, _ -> {}));
    world.runFor(3000);
    assertThat(writer.isFull()).isTrue();

    client.loop().execute(() -> writer.appendAdmitted(large, null, outcomes::addAll));

    world.runFor(30_000);
    assertThat(outcomes).hasSize(1);
  }

  private final class SlowLeader implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      link.send(
          new WireWriter().u8(Reply.LEADING.ordinal()).varint(1).varint(0).varint(1000).varint(0));
    }

    @Override
    public void onMessage(Link link, WireReader in) {
      WireWriter done =
          new WireWriter().u8(Reply.DONE.ordinal()).varint(++position).varint(in.varlong());
      done.bytes(
          new WireWriter().u8(WriteProtocol.Verdict.STORED.ordinal()).varint(position).toBytes());
      answers.add(
          () -> {
            answers.remove();
            link.send(done);
          });
    }
  }
}
