package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.fuzz.Target;
import org.nearwatch.log.LogPoint;
import org.nearwatch.log.SimLog;
import org.nearwatch.testkit.SimDisk;

/** The file {@code raft.peer}, with its checksum made good, and what the start gate makes of it. */
public final class PeerFileTarget implements Target {
  private static final List<NodeSpec> LOGS = SimLog.threeNodes();
  private static final List<Peer> FOUNDERS = LOGS.stream().map(Peer::founder).toList();
  private static final ClusterId CLUSTER = new ClusterId(5);
  private static final Path NO_RATIS_FILES = Path.of("target", "no-such-node");

  @Override
  public List<byte[]> seeds() throws IOException {
    return List.of(fileOf(FOUNDERS.getFirst()), fileOf(Peer.successor(LOGS.get(0), FOUNDERS, 77)));
  }

  @Override
  public void run(byte[] input) throws IOException {
    Disk disk = new SimDisk();
    WireWriter file = new WireWriter().raw(input, 0, input.length);
    file.i32(Bytes.checksum(input, 0, input.length));
    disk.writeAtomically(PeerFile.NAME, file.array(), file.size());
    PeerStore store = new PeerStore("log-1", disk, NO_RATIS_FILES, FOUNDERS);
    Standing own;
    try {
      own = inspect(store, disk);
    } catch (Format.UnknownVersionException | PeerStore.ForeignDiskException refusedByName) {
      return;
    }
    // It is sent to the other nodes, which must not close the link on it for ever.
    WireWriter sent = new WireWriter();
    own.write(sent);
    assertThat(Standing.read(new WireReader(sent.toBytes()))).isEqualTo(own);

    StartGate gate = new StartGate(LOGS.getFirst(), LOGS.subList(1, 3));
    var verdict =
        gate.decide(
            own,
            store.cluster(),
            HeldWrites.NONE,
            Map.of("log-2", answer(1), "log-3", answer(2)),
            Set.of());
    if (verdict instanceof StartGate.Resume) {
      assertThat(own.peer()).isEqualTo(FOUNDERS.getFirst());
    }
  }

  /** Until it may give up, a file that makes no sense is an error, and no empty disk. */
  private static Standing inspect(PeerStore store, Disk disk) throws IOException {
    byte[] before = disk.readAll(PeerFile.NAME);
    Standing kept;
    try {
      kept = store.inspect(/* mayGiveUp= */ false);
      assertThat(kept.peer()).isNotNull();
    } catch (IOException refused) {
      kept = Standing.EMPTY;
    }
    assertThat(disk.readAll(PeerFile.NAME)).isEqualTo(before);
    assertThat(store.inspect(/* mayGiveUp= */ true)).isEqualTo(kept);
    return kept;
  }

  private static Answer answer(int node) {
    Standing standing =
        new Standing(FOUNDERS.get(node), 3, new LogPoint(3, 9), FOUNDERS, Descent.FIRST);
    return Answer.resting(standing, LogPoint.NONE, CLUSTER, false);
  }

  private static byte[] fileOf(Peer peer) throws IOException {
    Disk disk = new SimDisk();
    PeerStore store = new PeerStore("log-1", disk, NO_RATIS_FILES, FOUNDERS);
    store.become(peer, CLUSTER, Descent.FIRST);
    store.release(peer, new LogPoint(2, 5));
    byte[] file = disk.readAll(PeerFile.NAME);
    return Arrays.copyOf(file, file.length - Integer.BYTES);
  }
}
