package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.LogPoint;
import org.nearwatch.testkit.SimDisk;

/** Restored folders at the start gate. */
class RestoredPeersTest {
  private static final int EMPTY = 0;

  private final List<NodeSpec> nodes = LogHost.spec(7000, 0, 10).nodes();
  private final List<Peer> founders = nodes.stream().map(Peer::founder).toList();

  @TempDir Path root;

  @Test
  void theFoundersOfARestoredLogKnowEachOtherAndAreNotThoseOfTheOriginal() throws IOException {
    List<PeerStore> stores = restore(1, 1, 1);

    assertThat(settle(stores)).hasOnlyElementsOfType(StartGate.Resume.class);
    for (PeerStore store : stores) {
      assertThat(store.inspect().members())
          .isEqualTo(peers(stores))
          .doesNotContainAnyElementsOf(founders);
    }
  }

  @Test
  void twoRestoresOfOneBackupHavePeersOfTheirOwn() throws IOException {
    List<PeerStore> first = restore(1, 1, 1);
    List<PeerStore> second = restore(1, 1, 1);
    settle(first);
    settle(second);

    assertThat(peers(first)).doesNotContainAnyElementsOf(peers(second));
  }

  @Test
  void aNodeThatWasLeftOutJoinsOnceTheOthersAgree() throws IOException {
    List<PeerStore> stores = restore(EMPTY, 1, 1);

    assertThat(settle(stores).getFirst())
        .isInstanceOfSatisfying(
            StartGate.Rejoin.class,
            rejoin ->
                assertThat(rejoin.cluster())
                    .isEqualTo(stores.get(1).cluster())
                    .isEqualTo(stores.get(2).cluster()));
  }

  @Test
  void foldersOfTwoBackupsStartNoLog() throws IOException {
    assertThat(settle(restore(1, 1, 2))).noneMatch(StartGate.Resume.class::isInstance);
  }

  @Test
  void aFolderOfAnEarlierRestoreThatHasRunStartsNoLog() throws IOException {
    List<PeerStore> stores = restore(1, 1, 1);
    Standing ran = stores.getFirst().inspect();
    stores.getFirst().ratisFiles().enterTerm(ran.term() + 1, ran.peer());

    assertThat(settle(stores)).noneMatch(StartGate.Resume.class::isInstance);
  }

  @Test
  void foundersThatMoveBeforeTheirFirstElectionKeepTheirFolders() throws IOException {
    List<Peer> before = LogHost.spec(8000, 0, 10).nodes().stream().map(Peer::founder).toList();
    List<PeerStore> moved = new ArrayList<>();
    ClusterId agreed = ClusterId.UNKNOWN;
    for (NodeSpec node : nodes) {
      SimDisk disk = new SimDisk();
      Seed.write(disk, new Random(1));
      Path folder = Files.createTempDirectory(root, "log");
      PeerStore first = new PeerStore(node.name(), disk, folder, before);
      var _ = first.inspect();
      agreed = agreed.isKnown() ? agreed : first.cluster();
      first.becomeRestored(agreed);
      moved.add(new PeerStore(node.name(), disk, folder, founders));
    }

    assertThat(settle(moved)).hasOnlyElementsOfType(StartGate.Resume.class);
    for (PeerStore store : moved) {
      assertThat(store.inspect().members()).isEqualTo(peers(moved));
    }
  }

  /** Gives each node the folder of the backup with that number. */
  private List<PeerStore> restore(int... backups) throws IOException {
    List<PeerStore> stores = new ArrayList<>();
    for (int i = 0; i < backups.length; i++) {
      SimDisk disk = new SimDisk();
      if (backups[i] != EMPTY) {
        Seed.write(disk, new Random(backups[i]));
      }
      Path folder = Files.createTempDirectory(root, "log");
      stores.add(new PeerStore(nodes.get(i).name(), disk, folder, founders));
    }
    return stores;
  }

  /** The verdicts once no node has an id to take. */
  private List<StartGate.Verdict> settle(List<PeerStore> stores) throws IOException {
    List<StartGate.Verdict> verdicts = new ArrayList<>();
    for (int i = 0; i < stores.size(); i++) {
      Map<String, Answer> answers = new TreeMap<>();
      for (int other = 0; other < stores.size(); other++) {
        PeerStore store = stores.get(other);
        answers.put(
            nodes.get(other).name(),
            Answer.resting(store.inspect(), LogPoint.NONE, store.cluster(), false));
      }
      List<NodeSpec> others = new ArrayList<>(nodes);
      NodeSpec self = others.remove(i);
      Answer own = answers.remove(self.name());
      verdicts.add(
          new StartGate(self, others)
              .decide(own.standing(), own.cluster(), HeldWrites.NONE, answers, Set.of()));
      if (verdicts.getLast() instanceof StartGate.JoinRestore(ClusterId cluster)) {
        stores.get(i).becomeRestored(cluster);
        return settle(stores);
      }
    }
    return verdicts;
  }

  private static List<Peer> peers(List<PeerStore> stores) throws IOException {
    List<Peer> peers = new ArrayList<>();
    for (PeerStore store : stores) {
      peers.add(store.inspect().peer());
    }
    return peers;
  }
}
