package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.testkit.KnownBug;
import org.nearwatch.testkit.SimDisk;

class RestoredPeersTest {
  private final List<Peer> founders =
      LogHost.spec(7000, 0, 10).nodes().stream().map(Peer::founder).toList();

  @TempDir Path root;

  @Test
  void theFoundersOfARestoredLogKnowEachOtherAndAreNotThoseOfTheOriginal() throws IOException {
    Standing first = restore("log-0");
    Standing second = restore("log-1");

    assertThat(first.members())
        .isEqualTo(second.members())
        .contains(first.peer(), second.peer())
        .doesNotContainAnyElementsOf(founders);
  }

  @Test
  @KnownBug("two restores of one backup have the same Raft peers, so Ratis's port takes either's")
  void twoRestoresOfOneBackupHavePeersOfTheirOwn() throws IOException {
    assertThat(restore("log-0").peer()).isNotEqualTo(restore("log-0").peer());
  }

  private Standing restore(String name) throws IOException {
    SimDisk disk = new SimDisk();
    Seed.write(disk, new Random(1));
    return new PeerStore(name, disk, root.resolve(name), founders).inspect();
  }
}
