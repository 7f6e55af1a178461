package org.nearwatch.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Erasure;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.replica.KeptFolders;
import org.nearwatch.testkit.SimNode;
import org.nearwatch.testkit.SimWorld;

/** Which kept folders are erased with time. */
class KeptFoldersTest {
  private static final long ERASE_SECONDS = 300;
  private static final String FIRST = "kept-0-posts";
  private static final String TAKEN_BACK = "kept-1000-posts";

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.node(new Address("store", 1));
  private KeptFolders folders;

  @BeforeEach
  void keepTwoHistories() throws IOException {
    List<KeptFolders> opened = new ArrayList<>();
    KeptFolders.open(node.boot(), List.of(), "posts"::equals, opened::add);
    world.await("the folder", 1000, () -> !opened.isEmpty());
    folders = opened.getFirst();
    for (String name : List.of(FIRST, TAKEN_BACK)) {
      node.disk().writeAtomically(name, new byte[1], 1);
    }
    folders.eraseBy(Erasure.of(Settings.DEFAULTS.with(Setting.ERASE_SECONDS, ERASE_SECONDS)));
  }

  @Test
  void thatOfARecoveryWhichWasTakenBackIsReportedAndNotDeleted() {
    List<Losses.Gap> overTheRecovery = List.of(new Losses.Gap(10, 2000));
    folders.follow(new Losses(List.of(), overTheRecovery, new TreeMap<>(), new TreeMap<>()), 2000);

    world.runFor(1000 * ERASE_SECONDS);

    assertThat(node.disk().list()).contains(TAKEN_BACK).doesNotContain(FIRST);
    var status = new NodeStatus.Builder(new NodeSpec("store", Role.STORE, "a", node.address(), 0));
    folders.report(status, /* isShortOfDisk= */ false);
    assertThat(status.build().troubles()).singleElement().asString().contains("taken back");
  }
}
