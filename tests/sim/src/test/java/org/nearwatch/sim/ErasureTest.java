package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;
import org.nearwatch.testkit.SimDisk;

/** A removed post leaves every file in time, though nobody writes. */
class ErasureTest {
  private static final long ERASE_MILLIS = 300_000;
  private static final long THREE_STORES = 3;

  /** In the words and in the data of the post that is withdrawn. */
  private static final String SECRET = "zqsecretqz";

  private static final String LIVE = "xjstayingjx";
  private static final Set<Role> KEEPERS = EnumSet.of(Role.LOG, Role.MATCHER, Role.STORE);

  private final Bazaar bazaar =
      new Bazaar(
          THREE_STORES,
          settings ->
              settings
                  .with(Setting.ERASE_SECONDS, ERASE_MILLIS / 1000)
                  .with(Setting.CHECKPOINT_MILLIS, 3_600_000));
  private final Cluster cluster = bazaar.cluster;
  private final Subscription nearest = bazaar.subscribe(false);
  private long live;

  /** Among so much else that no file is rewritten for its space. */
  @BeforeEach
  void postBoth() throws IOException {
    List<Write> writes = new ArrayList<>(List.of(marked(1, SECRET), marked(2, LIVE)));
    writes.addAll(Bazaar.each(1, 100, north -> Bazaar.search(north, false)));
    writes.addAll(Bazaar.each(3, 100, Bazaar::lamp));
    live = bazaar.write(writes).get(1);
    bazaar.world.runFor(ERASE_MILLIS / 5);
    assertThat(rolesWith(SECRET)).isEqualTo(KEEPERS);
  }

  @Test
  void aWithdrawnPostLeavesEveryDiskAndALiveOneStays() throws IOException {
    bazaar.write(Bazaar.withdrawal(1));
    bazaar.world.runFor(ERASE_MILLIS / 2 - 1000);
    assertThat(rolesWith(SECRET)).as("readers of the feed have half the time").contains(Role.LOG);
    bazaar.world.runFor(ERASE_MILLIS / 2);

    assertErased();
  }

  @Test
  void clocksThatWereOnceAheadDoNotPutItOff() throws IOException {
    cluster.all().forEach(node -> cluster.machine(node).jumpWallClock(100 * ERASE_MILLIS));
    List<Write> writes = new ArrayList<>(Bazaar.each(102, 200, Bazaar::lamp));
    writes.add(marked(101, SECRET));
    bazaar.write(writes);
    bazaar.world.runFor(ERASE_MILLIS / 5);
    cluster.all().forEach(node -> cluster.machine(node).setWallClockRight());

    bazaar.write(List.of(Bazaar.withdrawal(1), Bazaar.withdrawal(101)));
    bazaar.world.runFor(ERASE_MILLIS - 1000);

    assertErased();
  }

  @Test
  void restartsDoNotPutItOff() throws IOException {
    bazaar.write(Bazaar.withdrawal(1));
    long deadline = bazaar.world.nowMillis() + ERASE_MILLIS;
    while (bazaar.world.nowMillis() < deadline - ERASE_MILLIS / 5) {
      cluster.all().forEach(node -> cluster.machine(node).kill());
      bazaar.heal();
      bazaar.world.runFor(ERASE_MILLIS / 6);
    }

    assertErased();
  }

  @Test
  void matchersThatRestartOftenDoNotPutItOff() throws IOException {
    bazaar.write(Bazaar.withdrawal(1));
    long deadline = bazaar.world.nowMillis() + ERASE_MILLIS;

    while (bazaar.world.nowMillis() < deadline - ERASE_MILLIS / 20) {
      cluster.all(Role.MATCHER).forEach(node -> cluster.machine(node).kill());
      cluster.all(Role.MATCHER).forEach(cluster::start);
      bazaar.world.runFor(ERASE_MILLIS / 35);
    }

    assertErased();
  }

  @Test
  void oldFeedStaysForMatchersThatAreDownOnlyUntilItMustGo() throws IOException {
    cluster.all(Role.MATCHER).forEach(node -> cluster.machine(node).kill());
    long before = bazaar.feed.end();
    bazaar.write(Bazaar.withdrawal(1));

    bazaar.world.runFor(ERASE_MILLIS / 2 - 1000);
    assertThat(cluster.all(Role.LOG))
        .allMatch(log -> cluster.log.node(log).oldestPosition() <= before);
    bazaar.world.runFor(ERASE_MILLIS / 2);
    assertThat(rolesWith(SECRET)).containsExactly(Role.MATCHER);
    bazaar.heal();
    bazaar.world.runFor(ERASE_MILLIS / 2);

    assertErased();
  }

  @Test
  void oldFeedStaysWhileAShardHasOneCopyUpAndThatIsReported() throws IOException {
    cluster.all(Role.STORE).stream().skip(1).forEach(node -> cluster.machine(node).kill());
    long before = bazaar.feed.end();
    bazaar.write(Bazaar.withdrawal(1));

    bazaar.world.runFor(ERASE_MILLIS - 1000);
    assertThat(cluster.all(Role.LOG))
        .allMatch(log -> cluster.log.node(log).oldestPosition() <= before);
    assertThat(bazaar.problems())
        .anyMatch(each -> each.startsWith("log-1, log-2, log-3 cannot erase"));
    cluster.all().forEach(cluster::start);
    bazaar.world.runFor(ERASE_MILLIS / 2);

    assertErased();
  }

  @Test
  void oldFeedDoesNotStayForOneStoreNodeOfThree() throws IOException {
    assertThat(cluster.all(Role.STORE)).hasSize(3);
    cluster.machine(cluster.all(Role.STORE).getFirst()).kill();
    bazaar.write(Bazaar.withdrawal(1));

    bazaar.world.runFor(ERASE_MILLIS - 1000);
    assertThat(rolesWith(SECRET)).containsExactly(Role.STORE);
    bazaar.heal();
    bazaar.world.runFor(ERASE_MILLIS / 2);

    assertErased();
  }

  @Test
  void logNodesThatRestartOftenKeepNoOldFeedForAnAbsentStoreNode() throws IOException {
    cluster.machine(cluster.all(Role.STORE).getFirst()).kill();
    bazaar.write(Bazaar.withdrawal(1));

    restartOftenUntilTimeIsUp(Role.LOG);

    assertThat(rolesWith(SECRET)).containsExactly(Role.STORE);
  }

  @Test
  void logNodesThatRestartOftenStillSayThatTheyAreLate() {
    cluster.all(Role.STORE).stream().skip(1).forEach(node -> cluster.machine(node).kill());
    bazaar.write(Bazaar.withdrawal(1));

    restartOftenUntilTimeIsUp(Role.LOG);

    assertThat(bazaar.problems())
        .anyMatch(each -> each.startsWith("log-1, log-2, log-3 cannot erase"));
  }

  @Test
  void fullStoreNodesThatRestartOftenStillSayThatTheyAreLate() {
    bazaar.write(Bazaar.withdrawal(1));
    cluster.all(Role.STORE).forEach(node -> cluster.machine(node).disk().setCapacityBytes(0));

    restartOftenUntilTimeIsUp(Role.STORE);

    assertThat(bazaar.problems()).anyMatch(each -> each.matches(".*store-.* cannot erase.*"));
  }

  private void restartOftenUntilTimeIsUp(Role role) {
    for (int restarts = 0; restarts < 6; restarts++) {
      cluster.all(role).forEach(node -> cluster.machine(node).kill());
      cluster.all(role).forEach(cluster::start);
      bazaar.world.runFor((ERASE_MILLIS - 1000) / 6);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE", "MATCHER"})
  void aFullDiskThatKeepsItIsReported(Role role) throws IOException {
    bazaar.write(Bazaar.withdrawal(1));
    List<SimDisk> disks =
        cluster.all(role).stream().map(node -> cluster.machine(node).disk()).toList();
    disks.forEach(disk -> disk.setCapacityBytes(0));

    bazaar.world.runFor(ERASE_MILLIS - 1000);
    assertThat(rolesWith(SECRET)).contains(role);
    assertThat(bazaar.problems())
        .anyMatch(each -> each.matches(".*" + role.label() + "-.* cannot erase.*"));
    disks.forEach(disk -> disk.setCapacityBytes(SimDisk.AMPLE_BYTES));
    bazaar.world.runFor(ERASE_MILLIS / 2);

    assertErased();
  }

  @Test
  void filesThatWereSetAsideForAnOperatorAreReportedAndAreAllThatIsLeft() throws IOException {
    Map<Role, String> asides =
        Map.of(Role.LOG, "spare-0000000000000001-", Role.MATCHER, "kept-0-", Role.STORE, "kept-0-");
    for (NodeSpec node : cluster.all()) {
      cluster.machine(node).kill();
      SimDisk disk = cluster.machine(node).disk();
      for (String name : disk.list()) {
        if (name.matches("(ticks|bodies|shard)-.*|.*\\.checkpoint")) {
          disk.link(name, asides.get(node.role()) + name);
        }
      }
    }
    bazaar.heal();
    bazaar.write(Bazaar.withdrawal(1));

    bazaar.world.runFor(ERASE_MILLIS);
    assertThat(rolesWith(SECRET, "(?!kept-|spare-).*")).isEmpty();
    for (Role role : KEEPERS) {
      assertThat(rolesWith(SECRET)).contains(role);
      assertThat(bazaar.problems()).anyMatch(each -> each.matches(role.label() + "-.* run `rm .*"));
      for (NodeSpec node : cluster.all(role)) {
        SimDisk disk = cluster.machine(node).disk();
        disk.list().stream().filter(name -> name.matches("(kept|spare)-.*")).forEach(disk::delete);
      }
      assertThat(rolesWith(SECRET)).doesNotContain(role);
      bazaar.world.runFor(10_000);
    }

    assertErased();
  }

  @Test
  void anEndedSubscriptionLeavesEveryDiskToo() throws IOException {
    String sought = "zqsoughtqz";
    byte[] record =
        Records.subscribe(
            0, 0, 1, sought.getBytes(UTF_8), SubscribeFacts.plain(1, false, 1), new byte[4]);
    Subscription ended = bazaar.feed.subscription(bazaar.write(new Write(record, null)));
    bazaar.world.runFor(ERASE_MILLIS / 5);
    assertThat(rolesWith(sought)).isEqualTo(KEEPERS);

    bazaar.write(new Write(Records.unsubscribe(ended.key), null));
    bazaar.world.runFor(ERASE_MILLIS - 1000);

    assertThat(rolesWith(sought)).isEmpty();
  }

  @Test
  void aReaderOfARestingFeedIsLedPastWhatIsTrimmed() {
    long withdrawn = bazaar.write(Bazaar.withdrawal(1));
    long[] after = {withdrawn - 1};
    List<Problem> problems = new ArrayList<>();
    for (int poll = 0; poll < 5; poll++) {
      cluster.call(
          cluster.all(Role.GATEWAY).getFirst(),
          node ->
              node.feed(
                  after[0],
                  10,
                  ticks -> ticks.forEach(tick -> after[0] = tick.endPosition()),
                  problems::add));
      bazaar.world.runFor(ERASE_MILLIS / 5);
    }

    assertThat(cluster.all(Role.LOG))
        .allMatch(log -> cluster.log.node(log).oldestPosition() > withdrawn);
    assertThat(problems).isEmpty();
  }

  private void assertErased() throws IOException {
    assertThat(rolesWith(SECRET)).isEmpty();
    assertThat(bazaar.problems()).noneMatch(each -> each.contains("cannot erase"));
    assertThat(rolesWith(LIVE)).contains(Role.STORE);
    if (SleepingBazaars.awakeSeconds() == 0) {
      assertThat(rolesWith(LIVE)).contains(Role.MATCHER);
    }
    assertThat(bazaar.result(nearest)).containsExactly(live);
    assertThat(bazaar.result(bazaar.subscribe(true))).containsExactly(live);
  }

  private static Write marked(int steps, String marker) {
    String id = Integer.toString(steps);
    byte[] body = Traffic.bodyWithId(id, marker.getBytes(UTF_8));
    byte[] words = ("lamp " + marker).getBytes(UTF_8);
    return new Write(Records.post(0, steps * 1000, words, body), id.getBytes(UTF_8));
  }

  private Set<Role> rolesWith(String marker) throws IOException {
    return rolesWith(marker, ".*");
  }

  private Set<Role> rolesWith(String marker, String files) throws IOException {
    Set<Role> roles = EnumSet.noneOf(Role.class);
    for (NodeSpec node : cluster.all()) {
      SimDisk disk = cluster.machine(node).disk();
      for (String name : disk.list()) {
        if (name.matches(files) && new String(disk.readAll(name), ISO_8859_1).contains(marker)) {
          roles.add(node.role());
        }
      }
    }
    return roles;
  }
}
