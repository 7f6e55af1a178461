package org.nearwatch.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;

/** Restores and forced recoveries in any order, each from any earlier backup or disk. */
class RecoveriesTest {
  private static final int LEAPS = 5;

  private final List<Histories.Image> backups = new ArrayList<>();

  /** Those of the present cluster. Its nodes would refuse the disks of another. */
  private final List<Histories.Image> logImages = new ArrayList<>();

  private Histories run;
  private Dice dice;
  private Cluster cluster;

  static LongStream seeds() {
    long first = Long.getLong("recoveries.first", 1);
    return LongStream.range(first, first + Long.getLong("recoveries.seeds", 12));
  }

  @ParameterizedTest(name = "-Drecoveries.first={0} -Drecoveries.seeds=1")
  @MethodSource("seeds")
  void everyAnswerIsTrueOfTheHistoryThatItsPositionIsIn(long seed) throws IOException {
    run = new Histories(seed);
    dice = run.dice;
    cluster = run.cluster;
    for (int leaps = 0; leaps < LEAPS; leaps++) {
      live();
      if (dice.oneIn(2)) {
        restore();
      } else {
        forceOn();
      }
      run.audit();
    }
  }

  private void live() throws IOException {
    run.write(dice.between(5, 20));
    run.watch();
    run.write(dice.below(10));
    if (backups.isEmpty() || dice.oneIn(2)) {
      backups.add(run.backUp());
    }
    run.write(dice.below(10));
    if (logImages.isEmpty() || dice.oneIn(2)) {
      logImages.add(run.imageOfLog());
    }
    run.watch();
    run.write(dice.of(1, 3, 20));
    run.runFor(dice.anyScale(1000));
  }

  private void restore() {
    run.goBack(dice.any(backups), cluster.all());
    logImages.clear();
    run.runFor(1000);
    startAllSoon();
  }

  /** Each other node runs on, sleeps through it, or is restarted. */
  private void forceOn() {
    run.goBack(dice.any(logImages), cluster.all(Role.LOG));
    for (NodeSpec node : cluster.all()) {
      if (dice.oneIn(4)) {
        cluster.machine(node).kill();
      } else if (cluster.machine(node).isRunning() && dice.oneIn(4)) {
        cluster.machine(node).setPaused(true);
      }
    }
    run.runFor(1000);
    run.forceOn();
    startAllSoon();
  }

  private void startAllSoon() {
    int spreadMillis = dice.of(1, 100, 4000);
    for (NodeSpec node : cluster.all()) {
      run.world.after(
          dice.below(spreadMillis),
          () -> {
            cluster.start(node);
            cluster.machine(node).setPaused(false);
          });
    }
    run.runFor(spreadMillis);
  }
}
