package org.nearwatch.store;

import java.io.IOException;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.Terms;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;

/**
 * Writes a shard's files with no store node. The same records and sizes give the same bytes. All
 * methods block.
 */
public final class ShardDraft implements AutoCloseable {
  private final int shard;
  private final Disk disk;
  private final StoreSizes sizes;
  private final long wallMillis;
  private final Contents contents;
  private long segments;

  /** {@code wallMillis} is the time of day that its segments bear. */
  public ShardDraft(int shard, Disk disk, StoreSizes sizes, long wallMillis) {
    this.shard = shard;
    this.disk = disk;
    this.sizes = sizes;
    this.wallMillis = wallMillis;
    contents = Contents.empty(shard);
  }

  /** Whether a file, of a backup or a store node, is one of a shard's. */
  public static boolean owns(int shard, String file) {
    return (file + "-").startsWith(Shelf.checkpointName(shard) + "-");
  }

  public Contents contents() {
    return contents;
  }

  /** Adds a post or a subscribe, which is later than all so far. Older posts with its id stay. */
  public void add(long position, byte[] record) throws IOException {
    contents.addBeside(position, record);
    if (contents.unwrittenBytes() >= sizes.tailBytes()) {
      for (Rewrite due = contents.snapshot().rewrite();
          due != null;
          due = contents.dueMerge(sizes.largestSegmentBytes(), _ -> false)) {
        write(due);
      }
    }
  }

  /** Makes it the state at a position, at which the feed has this checksum. */
  public void save(long position, int checksum) throws IOException {
    Contents.Snapshot snapshot = contents.snapshot();
    write(snapshot.rewrite());
    new ShardCheckpoint(shard, position, checksum, snapshot.image())
        .save(disk, Shelf.checkpointName(shard));
  }

  private void write(Rewrite rewrite) throws IOException {
    long salt = Terms.mix(((long) shard << Integer.SIZE) + ++segments);
    rewrite.write(disk, Shelf.segmentName(shard, salt), salt, wallMillis);
    contents.replace(rewrite);
    for (SegmentFile merged : rewrite.sources()) {
      disk.delete(merged.name());
    }
  }

  @Override
  public void close() {
    contents.close();
  }
}
