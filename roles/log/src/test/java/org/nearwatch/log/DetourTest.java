package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.LogLine;
import org.nearwatch.feed.Outcome;
import org.nearwatch.testkit.SimWorld;

/** The log is well, and only one writer is cut off from its leader. */
class DetourTest {
  private static final Address GATEWAY = new Address("gateway", 1);

  private final SimWorld world = new SimWorld(7);
  private final SimLog log = new SimLog(world, Settings.DEFAULTS);
  private final Address leader = log.awaitReady().address();
  private final List<Address> followers =
      log.addresses().stream().filter(each -> !each.equals(leader)).toList();
  private final Env env = world.node(GATEWAY).boot();
  private final FeedWriter writer = new FeedWriter(env, log.addresses());
  private long position;

  @BeforeEach
  void connect() {
    write(1000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"both ways", "to the leader", "from the leader"})
  void writesGoOnThroughAFollower(String cut) {
    if (!cut.equals("from the leader")) {
      world.network().cutOneWay(GATEWAY, leader);
    }
    if (!cut.equals("to the leader")) {
      world.network().cutOneWay(leader, GATEWAY);
    }

    if (cut.equals("to the leader")) {
      // The leader's side closes a link on which nothing arrives.
      world.runFor(Link.SILENCE_MILLIS);
    }
    write(1000);
    keepWriting();
  }

  @Test
  void aLinkThatCarriesNothingToALeaderThatIsStillHeardIsGivenUp() {
    world.network().cutOneWay(GATEWAY, leader);

    write(1200);
    keepWriting();
  }

  @Test
  void aLinkThatIsOnlySlowStillCarriesWrites() {
    world.network().delayOneWay(GATEWAY, leader, 600);

    for (int i = 0; i < 10; i++) {
      write(FeedWriter.GIVE_UP_MILLIS);
    }
  }

  @Test
  void aDetourThatFailsIsReplaced() {
    world.network().cut(GATEWAY, leader);
    world.network().cut(GATEWAY, followers.getFirst());
    write(1000);

    world.network().heal();
    world.network().cut(GATEWAY, leader);
    world.network().cut(GATEWAY, followers.getLast());

    write(FeedWriter.GIVE_UP_MILLIS);
    keepWriting();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void theDirectLinkTakesTheWritesBack(int cutMillis) {
    world.network().cut(GATEWAY, leader);
    write(1000);
    world.runFor(cutMillis);
    world.network().heal();
    world.runFor(2000);

    followers.forEach(follower -> world.network().cut(GATEWAY, follower));

    keepWriting();
  }

  @Test
  void aDetourLeadsOnlyToAnotherLogNode() {
    Link link = env.network().connect(leader, LogLine.DETOUR, (_, _) -> {});
    world.await("a link", 1000, link::isOpen);
    link.send(new WireWriter().string(env.network().nameOf(GATEWAY)));

    assertThatThrownBy(() -> world.runFor(100))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("a detour must lead to");
  }

  private void keepWriting() {
    for (int i = 0; i < 20; i++) {
      write(200);
      world.runFor(400);
    }
  }

  /** Positions are dense, so a write that was stored twice would show in the next one's. */
  private void write(long limitMillis) {
    List<Outcome> outcomes = new ArrayList<>();
    writer.append(Samples.posts("after " + position, 1), outcomes::addAll);
    world.await("an answer", limitMillis, () -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(new Outcome(Outcome.Status.STORED, ++position, null));
  }
}
