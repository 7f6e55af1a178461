package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.SimLog;
import org.nearwatch.testkit.SimDisk;

/** Each log is written as the terms of its entries. */
class LoanTest {
  private static final NodeSpec NODE = SimLog.threeNodes().getFirst();
  private static final String BEST = "111334";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"", "1", "111", "1113", "1111", "1111111", "111333"})
  void aBorrowerEndsWithTheLendersLog(String own) throws IOException {
    PeerStore lender = store("lender", BEST);
    PeerStore borrower = store("borrower", own);
    for (int loan = 0; loan < 3; loan++) {
      LogPoint end = borrower.inspect().end();
      List<LogEntryProto> lent = lender.lend(end);
      if (!lent.isEmpty()) {
        borrower.adopt(end, lent);
      }
    }

    assertThat(borrower.inspect().end()).isEqualTo(new LogPoint(4, 5));
    for (LogPoint end : List.of(LogPoint.NONE, new LogPoint(1, 2), new LogPoint(3, 4))) {
      assertThat(borrower.lend(end)).allMatch(lender.lend(end)::contains).isNotEmpty();
    }
  }

  @Test
  void nothingIsLentToALogWhoseLastTermTheLenderLacks() throws IOException {
    assertThat(store("lender", BEST).lend(new LogPoint(2, 2))).isEmpty();
  }

  private PeerStore store(String folder, String terms) throws IOException {
    Peer peer = Peer.founder(NODE);
    PeerStore store =
        new PeerStore(NODE.name(), new SimDisk(), root.resolve(folder), List.of(peer));
    store.become(peer, new ClusterId(1), Descent.FIRST);
    var data =
        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(new byte[100_000]));
    List<LogEntryProto> run = new ArrayList<>();
    for (int index = 0; index < terms.length(); index++) {
      run.add(
          LogEntryProto.newBuilder()
              .setTerm(terms.charAt(index) - '0')
              .setIndex(index)
              .setStateMachineLogEntry(data)
              .build());
      if (index + 1 == terms.length() || terms.charAt(index + 1) != terms.charAt(index)) {
        store.ratisFiles().append(run);
        run.clear();
      }
    }
    return store;
  }
}
