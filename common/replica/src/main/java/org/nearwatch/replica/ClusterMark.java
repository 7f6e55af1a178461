package org.nearwatch.replica;

import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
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

  /** Version 1 has only the digest, and 2 lacks the backup's end. */
  private static final Format FORMAT = new Format("nearwatch-cluster", 3);

  /** Fits whichever cluster with the same secret it next meets, as a restored folder must. */
  private static final long ANY_RESTORE = -1;

  /** {@code backupEnd} is 0, but in a restored folder that has yet to meet its cluster. */
  private record Mark(String digest, long restoredAt, long backupEnd) {
    static Mark of(ClusterKey cluster, long restoredAt, long backupEnd) {
      return new Mark(
          HexFormat.of().formatHex(Bytes.sha256().digest(cluster.secret())), restoredAt, backupEnd);
    }

    static Mark of(ClusterKey cluster) {
      return of(cluster, cluster.restoredAt(), 0);
    }

    WireWriter fields() {
      return new WireWriter().bytes(HexFormat.of().parseHex(digest)).i64(restoredAt).i64(backupEnd);
    }

    static Mark read(WireReader in) {
      return new Mark(
          HexFormat.of().formatHex(in.bytes()),
          in.hasMore() ? in.i64() : ANY_RESTORE,
          in.hasMore() ? in.i64() : 0);
    }
  }

  private final MarkFile file;
  private @Nullable Mark mark;

  /** Reads the disk, and blocks. */
  public ClusterMark(Env env) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    mark = file.read(Mark::read);
  }

  /** The file, by its name, that ties a folder to a cluster's backup through a position. */
  public static Map.Entry<String, byte[]> ofBackup(ClusterKey cluster, long end) {
    return Map.entry(
        FILE, MarkFile.frame(FORMAT, Mark.of(cluster, ANY_RESTORE, end).fields()).toBytes());
  }

  /** Marks the disk as this cluster's, or throws if it is another's. */
  public void require(ClusterKey cluster) {
    check(cluster);
    Mark present = Mark.of(cluster);
    if (!present.equals(mark)) {
      mark = present;
      file.write(present.fields());
    }
  }

  /**
   * The same, but it also throws if the disk was restored from a backup whose end the log has lost.
   * A store node would otherwise keep what it has of the lost writes, as it does after a forced
   * recovery.
   */
  public void require(ClusterKey cluster, Losses losses) {
    check(cluster);
    if (mark != null && losses.isLost(mark.backupEnd())) {
      throw new IllegalStateException(
          ("this node's folder was restored from a later backup than the log nodes', through"
               + " position %d and not %d; restore the same one on all machines, or give this node"
               + " an empty folder")
              .formatted(mark.backupEnd(), losses.lastKept(mark.backupEnd())));
    }
    require(cluster);
  }

  /** Throws if the disk is another cluster's, and writes nothing. */
  void check(ClusterKey cluster) {
    if (mark != null
        && !mark.equals(Mark.of(cluster, ANY_RESTORE, mark.backupEnd()))
        && !mark.equals(Mark.of(cluster))) {
      throw new IllegalStateException(
          "this node's folder holds the data of another cluster than the log nodes do, and a"
              + " restored cluster is another one; give it its own folder, or an empty one");
    }
  }
}
