package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.Problem;
import org.nearwatch.testkit.SimDisk;

/** A removed post leaves every file in time, though nobody writes. */
class ErasureTest {
  private static final long ERASE_MILLIS = 300_000;

  /** In the words and in the data of the post that is withdrawn. */
  private static final String SECRET = "zqsecretqz";

  private static final String LIVE = "xjstayingjx";
  private static final Set<Role> KEEPERS = EnumSet.of(Role.LOG, Role.MATCHER, Role.STORE);

  private final Bazaar bazaar =
      new Bazaar(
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
  void oldFeedStaysForHoldersThatAreDownAndGoesOnceTheyAreBack() throws IOException {
    cluster.all(Role.MATCHER).forEach(node -> cluster.machine(node).kill());
    long before = bazaar.feed.end();
    bazaar.write(Bazaar.withdrawal(1));
    bazaar.world.runFor(ERASE_MILLIS);
    assertThat(cluster.all(Role.LOG))
        .allMatch(log -> cluster.log.node(log).oldestPosition() <= before);

    bazaar.heal();
    bazaar.world.runFor(ERASE_MILLIS / 2);
    assertErased();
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
    assertThat(rolesWith(LIVE)).contains(Role.MATCHER, Role.STORE);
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
    Set<Role> roles = EnumSet.noneOf(Role.class);
    for (NodeSpec node : cluster.all()) {
      SimDisk disk = cluster.machine(node).disk();
      for (String name : disk.list()) {
        if (new String(disk.readAll(name), ISO_8859_1).contains(marker)) {
          roles.add(node.role());
        }
      }
    }
    return roles;
  }
}
