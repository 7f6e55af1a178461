package org.nearwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.testkit.SimDisk;

/** The files from before a forced recovery are the only way back, and hold removed posts too. */
class KeptFilesTest {
  private static final long ERASE_MILLIS = 300_000;
  private static final String COMMAND = "rm -f files/kept-* files/spare-*";

  private final Rig rig =
      new Rig(1, Rig.SETTINGS.with(Setting.ERASE_SECONDS, ERASE_MILLIS / 1000), _ -> {}, "a");
  private Rig.LogImage better;

  @BeforeEach
  void recover() {
    rig.awaitWhole();
    rig.churn(300);
    rig.trimPast(rig.end);
    better = rig.imageOfLog();
    rig.forceRecoveryFrom(better);
    rig.awaitWhole();
  }

  @Test
  void aRecoveryCanBeTakenBackHoweverLate() {
    Map<Long, Truth.Draft> before = new TreeMap<>(rig.truth.live);
    rig.churn(60);
    rig.world.runFor(ERASE_MILLIS);
    var problems = rig.problems();

    LeapTest.takeBackTo(rig, better);

    LeapTest.expect(rig, before);
    LeapTest.checkEachAndGoOn(rig);
    assertThat(problems).anyMatch(line -> line.startsWith("s0") && line.contains(COMMAND));
  }

  @Test
  void withoutThemTheStatusSaysWhyAndAsksToDeleteNothing() {
    Rig.LogImage recovered = rig.imageOfLog();
    SimDisk disk = rig.machine("s0").disk();
    disk.list().stream().filter(name -> name.startsWith("kept-")).forEach(disk::delete);
    disk.syncNames();

    LeapTest.takeBackTo(rig, better);
    rig.world.runFor(ERASE_MILLIS);

    assertThat(rig.problems())
        .anyMatch(line -> line.contains("lacks the files/kept-* from before"))
        .noneMatch(line -> line.contains(COMMAND) || line.contains("delete them"));
    LeapTest.takeBackTo(rig, recovered);
    LeapTest.checkEachAndGoOn(rig);
  }
}
