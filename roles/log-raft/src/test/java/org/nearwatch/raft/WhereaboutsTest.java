package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.NodeSpec;

class WhereaboutsTest {
  private final Peer stored = Peer.founder(nodeAt(7000));

  /** Ratis keeps a founder by the address in the file that the caller started with. */
  @Test
  void aPeerIsCalledWhereItListensWhateverAddressTheCallerHasForIt() {
    Whereabouts own = new Whereabouts();
    Whereabouts callers = new Whereabouts();
    for (int port : new int[] {7060, 7121, 7000}) {
      var _ = own.note(stored, nodeAt(port).address());

      assertThat(callers.note(stored, nodeAt(port).address())).as("a move").isTrue();
      assertThat(callers.note(stored, nodeAt(port).address())).as("no move").isFalse();
      assertThat(callers.find(stored)).isEqualTo(own.find(stored));
      assertThat(callers.find(Peer.founder(nodeAt(7060)))).isEqualTo(own.find(stored));
    }
  }

  @Test
  void anotherLifeOfItsNodeIsNotTakenForIt() {
    Whereabouts callers = new Whereabouts();
    var _ = callers.note(Peer.successor(nodeAt(7060), List.of(stored), 3), nodeAt(7060).address());

    assertThat(callers.find(stored)).isEqualTo(stored);
  }

  private static NodeSpec nodeAt(int port) {
    return LogHost.spec(port, 0, 10).nodes().getFirst();
  }
}
