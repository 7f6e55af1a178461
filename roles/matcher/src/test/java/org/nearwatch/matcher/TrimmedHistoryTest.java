package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.log.ModelConsensus;
import org.nearwatch.testkit.SimDisk;

/** A folder of a lost history returns when the log has trimmed all that could be compared. */
class TrimmedHistoryTest {
  private static final List<String> OTHERS = List.of("r1", "r2", "m1", "m2");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itsMatcherFetchesTheGroupAndShowsNoLostPost(long seed) {
    var cluster = new BackEnd(seed, BackEnd.FORGETFUL);
    rest(cluster);
    cluster.node("m3").kill();
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.start("m3");
    cluster.awaitCopies();
    Plan survivor = cluster.plan();
    long kept = cluster.entries();
    ModelConsensus.Image entries = cluster.consensus().image();
    List<SimDisk> logs = cluster.logDisks();
    List<SimDisk> disks = OTHERS.stream().map(name -> cluster.node(name).disk().copy()).toList();
    post(cluster);
    long lost = cluster.history.position();
    cluster.node("m3").kill();
    OTHERS.forEach(name -> cluster.node(name).kill());

    cluster.consensus().goBackTo(entries);
    cluster.loseAfter(kept, survivor, logs);
    OTHERS.forEach(name -> cluster.restartOn(name, disks.get(OTHERS.indexOf(name))));
    cluster.world.runFor(3000);
    post(cluster);
    assertThat(cluster.history.position()).isEqualTo(lost);
    cluster.change(new Step.DropCopy(1, "m3", false));
    cluster.setLoaded(true);
    cluster.awaitTrimmed(lost);
    rest(cluster);
    cluster.change(new Step.AddCopy(1, "m3", "test"));
    cluster.start("m3");
    cluster.awaitCopies();

    cluster.assertExactIfServed("m3");
    assertThat(cluster.figure("m3", "copies_fetched_total")).isPositive();
  }

  private static void post(BackEnd cluster) {
    IntStream.range(0, 200).forEach(_ -> cluster.history.post());
    rest(cluster);
  }

  private static void rest(BackEnd cluster) {
    cluster.setLoaded(false);
    cluster.await("the writes", cluster.history::isQuiet);
    cluster.world.runFor(1500);
  }
}
