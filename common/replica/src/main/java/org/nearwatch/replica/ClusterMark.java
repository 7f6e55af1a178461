package org.nearwatch.replica;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.wire.Bytes;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;

/**
 * Which cluster a disk belongs to. Every cluster numbers its groups and positions alike, so
 * another's checkpoint would load without complaint and give wrong results.
 *
 * <p>A cluster is known by its {@link ClusterKey}, of whose secret only a digest is stored. The log
 * commits that before any write and keeps it for good, also when it goes on without lost nodes. A
 * disk with no mark, as a crash just after the first start leaves it, or with a damaged one, is
 * taken to be from the cluster that it next meets.
 */
public final class ClusterMark {
  private static final String FILE = "cluster";

  /** Version 1 has only the digest. */
  private static final Format FORMAT = new Format("nearwatch-cluster", 2);

  /** Fits whichever cluster with the same secret it next meets, as a restored folder must. */
  private static final long ANY_RESTORE = -1;

  private record Mark(String digest, long restoredAt) {
    static Mark of(ClusterKey cluster, long restoredAt) {
      return new Mark(
          HexFormat.of().formatHex(Bytes.sha256().digest(cluster.secret())), restoredAt);
    }

    WireWriter fields() {
      return new WireWriter().bytes(HexFormat.of().parseHex(digest)).i64(restoredAt);
    }

    static Mark read(WireReader in) {
      return new Mark(HexFormat.of().formatHex(in.bytes()), in.hasMore() ? in.i64() : ANY_RESTORE);
    }
  }

  private final MarkFile file;
  private @Nullable Mark mark;

  /** Reads the disk, and blocks. */
  public ClusterMark(Env env) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    mark = file.read(Mark::read);
  }

  /** The file, by its name, that ties a folder to the backup of a cluster. */
  public static Map.Entry<String, byte[]> ofBackup(ClusterKey cluster) {
    return Map.entry(
        FILE, MarkFile.frame(FORMAT, Mark.of(cluster, ANY_RESTORE).fields()).toBytes());
  }

  /** Marks the disk as this cluster's, or throws if it is another's. */
  public void require(ClusterKey cluster) {
    check(cluster);
    Mark present = Mark.of(cluster, cluster.restoredAt());
    if (!present.equals(mark)) {
      mark = present;
      file.write(present.fields());
    }
  }

  /** Throws if the disk is another cluster's, and writes nothing. */
  void check(ClusterKey cluster) {
    if (mark != null
        && !mark.equals(Mark.of(cluster, ANY_RESTORE))
        && !mark.equals(Mark.of(cluster, cluster.restoredAt()))) {
      throw new IllegalStateException(
          "this node's folder holds the data of another cluster than the log nodes do, and a"
              + " restored cluster is another one; give it its own folder, or an empty one");
    }
  }
}
