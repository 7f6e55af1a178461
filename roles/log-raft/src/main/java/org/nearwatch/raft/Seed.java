package org.nearwatch.raft;

import java.io.IOException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The file that tells a log node that its folder was restored from a backup, and is not to be
 * emptied. It holds an id, from which that of the new log is drawn, and no address. The first start
 * deletes it.
 *
 * <p>Ratis's own requests do not carry the cluster's name. But they name a peer, and a restored
 * log's peers are named after its id, so two restores of one backup do not mix. Each node draws an
 * id, and at the gate all take the least.
 */
public final class Seed {
  public static final String FILE = "raft.seed";

  private static final Format FORMAT = new Format("raft-seed", 1);

  private Seed() {}

  /** Blocks. */
  public static void write(Disk disk, RandomGenerator random) throws IOException {
    WireWriter out = FORMAT.write(new WireWriter()).i64(ClusterId.draw(random).number());
    disk.writeAtomically(FILE, out.array(), out.size());
  }

  static @Nullable ClusterId read(Disk disk) throws IOException {
    if (!disk.list().contains(FILE)) {
      return null;
    }
    WireReader in = new WireReader(disk.readAll(FILE));
    FORMAT.expect(in);
    return new ClusterId(in.i64());
  }
}
