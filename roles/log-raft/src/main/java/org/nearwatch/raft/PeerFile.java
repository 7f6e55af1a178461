package org.nearwatch.raft;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.log.LogPoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whose folder this is. No other node could mend it, so it is kept twice. Every call blocks.
 *
 * @param released the Raft log must be whole after this entry
 * @param without the nodes that a {@link ForcedRecovery} names, until a start has used it up
 */
record PeerFile(
    Peer peer, LogPoint released, ClusterId cluster, Descent descent, List<String> without) {
  static final String NAME = "raft.peer";

  /** It is written first and deleted first, so it is never the older of the two. */
  static final String COPY = "peer.copy";

  private static final Logger LOG = LoggerFactory.getLogger(PeerFile.class);

  /** Version 2 ends after the cluster's id. */
  private static final Format FORMAT = new Format("raft-peer", 3);

  /** Null if the folder has none. Throws if it is damaged or unreadable, and the copy is too. */
  static @Nullable PeerFile read(Disk disk) throws IOException {
    if (!disk.list().contains(NAME)) {
      return null;
    }
    try {
      return read(disk, NAME);
    } catch (IOException e) {
      if (!disk.list().contains(COPY)) {
        throw e;
      }
      PeerFile copy = read(disk, COPY);
      LOG.warn("{} is damaged, and its copy is used: {}", NAME, e.getMessage());
      return copy;
    }
  }

  private static PeerFile read(Disk disk, String name) throws IOException {
    byte[] data = disk.readAll(name);
    int length = data.length - Integer.BYTES;
    if (length < 0 || Bytes.checksum(data, 0, length) != Bytes.getInt(data, length)) {
      throw new IOException("it fails its checksum");
    }
    try {
      WireReader in = new WireReader(data, 0, length);
      boolean whole = FORMAT.expectSince(2, in) > 2;
      return new PeerFile(
          Peer.read(in),
          LogPoint.read(in),
          new ClusterId(in.i64()),
          whole ? Descent.read(in) : Descent.FIRST,
          whole ? in.list(WireReader::string) : List.of());
    } catch (MalformedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  void write(Disk disk) throws IOException {
    WireWriter out = FORMAT.write(new WireWriter());
    peer.write(out);
    released.write(out);
    descent.write(out.i64(cluster.number()));
    out.list(without, (name, _) -> out.string(name));
    out.i32(Bytes.checksum(out.array(), 0, out.size()));
    disk.writeAtomically(COPY, out.array(), out.size());
    disk.writeAtomically(NAME, out.array(), out.size());
  }

  static void delete(Disk disk) throws IOException {
    disk.delete(COPY);
    disk.syncNames();
    disk.delete(NAME);
    disk.syncNames();
  }
}
