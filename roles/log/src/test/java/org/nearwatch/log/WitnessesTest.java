package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.wire.Format;
import org.nearwatch.testkit.SimWorld;

class WitnessesTest {
  private static final Format OLD = new Format("feed-digests", 1);
  private static final Format NEW = OLD.raisedAt(3);
  private static final Address LEADER = new Address("log-1", 1);
  private static final Address FOLLOWER = new Address("log-2", 1);
  private static final LogPoint POINT = new LogPoint(1, 7);

  private final SimWorld world = new SimWorld(1);
  private final List<LogPoint> heard = new ArrayList<>();
  private final Witnesses leader = start(LEADER, NEW, FOLLOWER, _ -> {});

  @Test
  void aForetoldEntryIsKnownToBeCommittedButNobodyHasVouchedForIt() {
    Witnesses follower = start(FOLLOWER, NEW, LEADER, heard::add);
    world.runFor(500);

    leader.foretell(POINT);
    world.await("the word", 100, () -> heard.contains(POINT));
    follower.testify(POINT, /* digest= */ 0, /* alone= */ false);
    world.runFor(500);

    assertThat(List.of(leader.agreedIndex(), follower.agreedIndex())).containsOnly(-1L);
    leader.testify(POINT, /* digest= */ 0, /* alone= */ false);
    world.await("agreement", 100, () -> follower.agreedIndex() == POINT.index());
  }

  @Test
  void theLastReleaseHearsOnlyDigests() {
    start(FOLLOWER, OLD, LEADER, heard::add);
    world.runFor(500);

    leader.foretell(POINT);
    world.runFor(50);
    assertThat(heard).isEmpty();

    leader.testify(POINT, /* digest= */ 0, /* alone= */ false);
    world.await("the digest", 50, () -> heard.contains(POINT));
  }

  private Witnesses start(Address self, Format service, Address peer, Consumer<LogPoint> hears) {
    return new Witnesses(world.node(self).boot(), service, List.of(peer), () -> 1, hears);
  }
}
