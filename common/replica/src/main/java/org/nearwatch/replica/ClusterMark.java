package org.nearwatch.replica;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Shard;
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
 *
 * <pre>
 * frame(format, SHA-256 of the secret, where the last restore leapt to:8, and until the first start
 *       the backup's end, its number of shards and their lifetime)
 * </pre>
 */
public final class ClusterMark {
  private static final String FILE = "cluster";

  /** Version 1 has only the digest, and 2 lacks the source. */
  private static final Format FORMAT = new Format("nearwatch-cluster", 3);

  /** Fits whichever cluster with the same secret it next meets, as a restored folder must. */
  private static final long ANY_RESTORE = -1;

  /** What a folder was restored from: a backup's end, and how its store was made. */
  public record Source(long end, int shards, long lifetimeSeconds) {
    /** For a folder that has met its cluster. */
    private static final Source NONE = new Source(0, 0, 0);

    public static Source of(long end, List<Shard> shards) {
      return new Source(
          end, shards.size(), shards.isEmpty() ? 0 : shards.getFirst().foundingLifetime());
    }
  }

  private record Mark(String digest, long restoredAt, Source source) {
    static Mark of(ClusterKey cluster, long restoredAt, Source source) {
      return new Mark(
          HexFormat.of().formatHex(Bytes.sha256().digest(cluster.secret())), restoredAt, source);
    }

    static Mark of(ClusterKey cluster) {
      return of(cluster, cluster.restoredAt(), Source.NONE);
    }

    WireWriter fields() {
      WireWriter out = new WireWriter().bytes(HexFormat.of().parseHex(digest));
      out.i64(restoredAt).varint(source.end());
      return out.varint(source.shards()).varint(source.lifetimeSeconds());
    }

    static Mark read(WireReader in) {
      return new Mark(
          HexFormat.of().formatHex(in.bytes()),
          in.hasMore() ? in.i64() : ANY_RESTORE,
          in.hasMore() ? new Source(in.varlong(), in.varint(), in.varlong()) : Source.NONE);
    }
  }

  private final MarkFile file;
  private @Nullable Mark mark;

  /** Reads the disk, and blocks. */
  public ClusterMark(Env env) throws IOException {
    file = new MarkFile(env, FILE, FORMAT);
    mark = file.read(Mark::read);
  }

  /** The file, by its name, that ties a folder to a cluster's backup. */
  public static Map.Entry<String, byte[]> ofBackup(ClusterKey cluster, Source source) {
    return Map.entry(
        FILE, MarkFile.frame(FORMAT, Mark.of(cluster, ANY_RESTORE, source).fields()).toBytes());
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
   * The same for a store node, whose files must also be those that the log's restore meant. Of a
   * later backup it would keep the lost writes, as it does after a forced recovery.
   */
  public void require(ClusterKey cluster, Losses losses, List<Shard> shards) {
    check(cluster);
    Source source = mark == null ? Source.NONE : mark.source();
    Source meant = Source.of(source.end(), shards);
    if (losses.isLost(source.end())) {
      throw misrestored(
          "from a later backup than the log nodes', through position %d and not %d"
              .formatted(source.end(), losses.lastKept(source.end())));
    } else if (source.shards() > 0 && source.shards() != meant.shards()) {
      throw misrestored(
          "with store_shards at %d, and the log nodes' with %d"
              .formatted(source.shards(), meant.shards()));
    } else if (source.shards() > 0 && source.lifetimeSeconds() != meant.lifetimeSeconds()) {
      throw misrestored(
          "with --lifetime %d, and the log nodes' with %d"
              .formatted(source.lifetimeSeconds(), meant.lifetimeSeconds()));
    }
    require(cluster);
  }

  private static IllegalStateException misrestored(String how) {
    return new IllegalStateException(
        "this node's folder was restored "
            + how
            + "; restore all machines alike, or give this node an empty folder");
  }

  /** Throws if the disk is another cluster's, and writes nothing. */
  void check(ClusterKey cluster) {
    if (mark != null
        && !mark.equals(Mark.of(cluster, ANY_RESTORE, mark.source()))
        && !mark.equals(Mark.of(cluster))) {
      throw new IllegalStateException(
          "this node's folder holds the data of another cluster than the log nodes do, and a"
              + " restored cluster is another one; give it its own folder, or an empty one");
    }
  }
}
