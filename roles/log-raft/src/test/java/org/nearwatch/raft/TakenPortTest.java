package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.io.Address;

class TakenPortTest {
  @Test
  void aNodeWhoseRaftPortIsTakenStopsAndNamesIt(@TempDir Path root) throws IOException {
    try (RealLog log = new RealLog(root)) {
      Address raft = Peer.founder(log.spec.nodes().getFirst()).address();
      try (var _ = new ServerSocket(raft.port(), 1, InetAddress.getByName(raft.host()))) {
        log.start(0, 1, 2);

        assertThat(log.awaitFailureOf(0)).hasMessageContaining("log-0 cannot listen on " + raft);
      }
      log.start(0);
      log.awaitReady(0, 1, 2);
    }
  }
}
