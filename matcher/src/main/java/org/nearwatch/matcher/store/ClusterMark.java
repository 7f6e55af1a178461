package org.nearwatch.matcher.store;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which cluster a disk belongs to. Every cluster numbers its groups and positions alike, so
 * another's checkpoint would load without complaint and give wrong results.
 *
 * <p>A cluster is known by a digest of its key for sealing ids. The log commits that before any
 * write and keeps it for good, also when it goes on without lost nodes. A disk with no mark, or a
 * damaged one, is taken to be from the cluster that it next meets.
 */
public final class ClusterMark {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMark.class);
  private static final String FILE = "cluster";
  private static final Format FORMAT = new Format("nearwatch-cluster", 1);
  private static final long RETRY_MILLIS = 5000;

  private final Env env;
  private byte @Nullable [] digest;
  private byte @Nullable [] acceptedKey;

  /** Reads the disk, and blocks. */
  ClusterMark(Env env) throws IOException {
    this.env = env;
    if (env.disk().list().contains(FILE)) {
      try (DiskFile file = env.disk().open(FILE)) {
        WireReader in = Frames.read(file, 0);
        FORMAT.expect(in);
        digest = in.bytes();
      } catch (MalformedException e) {
        LOG.warn("{} is damaged, and will be written again: {}", FILE, e.getMessage());
      }
    }
  }

  /** Marks the disk as that of the cluster with this key, or throws if it is another's. */
  public void require(byte[] sealKey) {
    if (Arrays.equals(sealKey, acceptedKey)) {
      return;
    }
    byte[] present = Bytes.sha256().digest(sealKey);
    if (digest == null) {
      digest = present;
      write(present);
    } else if (!Arrays.equals(digest, present)) {
      throw new IllegalStateException(
          "this matcher's folder holds the data of another cluster than the log nodes do;"
              + " give it its own folder, or an empty one");
    }
    acceptedKey = sealKey;
  }

  private void write(byte[] present) {
    WireWriter content = FORMAT.write(new WireWriter()).bytes(present);
    WireWriter frame = new WireWriter();
    Frames.write(frame, content.array(), 0, content.size());
    env.loop()
        .offload(
            () -> {
              env.disk().writeAtomically(FILE, frame.array(), frame.size());
              return FILE;
            },
            _ -> {},
            _ -> env.loop().schedule(RETRY_MILLIS, () -> write(present)));
  }
}
