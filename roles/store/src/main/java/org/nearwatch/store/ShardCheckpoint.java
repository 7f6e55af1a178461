package org.nearwatch.store;

import java.io.IOException;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.History;
import org.nearwatch.replica.MarkFile;
import org.nearwatch.replica.Space;
import org.nearwatch.store.index.DamagedSegments;
import org.nearwatch.store.index.Image;

/**
 * A durable state of one shard: the result of the feed up to a position.
 *
 * @param checksum the feed's, at that position, which tells the history that it is of
 * @param ancestry tells that too, once the log has leapt over the position. It is never changed
 */
record ShardCheckpoint(
    int shard, long position, int checksum, LeapTrail trail, Ancestry ancestry, Image image) {
  private static final Format FORMAT = new Format("nearwatch-shard", 1);

  /** Of a copy that has crossed no leap. */
  ShardCheckpoint(int shard, long position, int checksum, Image image) {
    this(shard, position, checksum, LeapTrail.NONE, new Ancestry(), image);
  }

  static ShardCheckpoint atStart(int shard) {
    return new ShardCheckpoint(shard, 0, 0, Image.EMPTY);
  }

  ShardCheckpoint with(Image other) {
    return new ShardCheckpoint(shard, position, checksum, trail, ancestry, other);
  }

  DamagedSegments wreck(Disk disk) {
    return new DamagedSegments(disk, image, position, /* corrects= */ false);
  }

  /** Whether a copy is in this state, if it has come to a position with this checksum and trail. */
  boolean isAt(Seen reached, int feedChecksum) {
    return seen().equals(reached) && checksum == feedChecksum;
  }

  /** Whether the feed may lead from it to another. Only following the feed proves that it does. */
  boolean mayLeadTo(ShardCheckpoint later, Losses losses) {
    return later.isAt(seen(), checksum)
        || (later.position > position
            && !seen().exceeds(later.seen(), losses)
            && !later.seen().exceeds(seen(), losses));
  }

  History history() {
    return seen().history(ancestry);
  }

  Seen seen() {
    return new Seen(position, trail);
  }

  /**
   * Whether a restore made it from another backup than the log's. It has only the posts that were
   * in a result then, so the feed does not lead from it to what the other copies have.
   */
  boolean isOfAnotherFounding(Losses losses) {
    return position > 0
        && ancestry.isBlank()
        && losses.gaps().stream().noneMatch(gap -> gap.after() == position);
  }

  WireWriter write(WireWriter out) {
    trail.write(out.varint(shard).varint(position).i32(checksum));
    ancestry.write(out);
    image.write(out);
    return out;
  }

  static ShardCheckpoint read(int shard, WireReader in) {
    if (in.varint() != shard) {
      throw new MalformedException("a checkpoint is of another shard than " + shard);
    }
    return new ShardCheckpoint(
        shard, in.varlong(), in.i32(), LeapTrail.read(in), Ancestry.read(in), Image.read(in));
  }

  /** For a file, or a message that has nothing else. */
  WireWriter writeAll(WireWriter out) {
    image.writeRest(write(out));
    return out;
  }

  static ShardCheckpoint readAll(int shard, WireReader in) {
    ShardCheckpoint read = read(shard, in);
    return read.with(read.image.withRest(in));
  }

  /**
   * Replaces the file, after making the names of its segments durable. It blocks. The file has its
   * frame twice, since the segments are of no use without it, and no other node has the same.
   */
  void save(Disk disk, String name) throws IOException {
    disk.syncNames();
    WireWriter frame = MarkFile.frame(FORMAT, writeAll(new WireWriter()));
    Space.write(disk, name, frame.toBytes(), frame.array(), frame.size(), Space.Margin.NONE);
  }

  /** It blocks. */
  static ShardCheckpoint load(int shard, Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      WireReader in = TwinFrames.read(file);
      FORMAT.expect(in);
      return readAll(shard, in);
    } catch (MalformedException e) {
      throw new IOException(name + " is damaged: " + e.getMessage(), e);
    }
  }
}
