package org.nearwatch.store.index;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;

/**
 * Damage in a segment that nothing within reach can mend. The segment is passed on with it, since
 * the blocks' checksums keep it from being served anywhere. A rewrite leaves a hole for each {@link
 * SpoiltDoc}.
 *
 * @param blocks those that are bad
 * @param positions of the live records that no node can read
 * @param reachesIndex whether a bad block has more than records and rows, and so may hide others
 * @param hasDoubts whether the index was made from such a one, and has lost something of a hole
 * @param mayPass whether the disk refused to read a bad block, which may be sound
 */
public record Scar(
    SegmentFile file,
    BitSet blocks,
    Stretches positions,
    boolean reachesIndex,
    boolean hasDoubts,
    boolean mayPass) {
  /** It blocks. */
  public static Scar of(SegmentFile file, Stretches positions, Disk disk) throws IOException {
    BitSet blocks = new BitSet();
    boolean mayPass = findBadBlocks(file, disk, blocks);
    IndexSegment segment = IndexSegment.open(disk, file);
    segment.close();
    boolean reachesIndex = blocks.length() > segment.firstBlockOfIndex();
    return new Scar(file, blocks, positions, reachesIndex, segment.doubts.areAny(), mayPass);
  }

  /** Says whether the disk refused to read any. It blocks. */
  static boolean findBadBlocks(SegmentFile file, Disk disk, BitSet blocks) throws IOException {
    boolean mayPass = false;
    try (DiskFile handle = disk.open(file.name())) {
      for (int block = 0; block < file.blocks(); block++) {
        try {
          var _ = file.read(handle, block, 1);
        } catch (DamageException e) {
          blocks.set(block);
          mayPass |= !SpoiltDoc.isSpoilt(e);
        }
      }
    }
    return mayPass;
  }

  /** Whether its segment can be written anew at a format level, with nothing given up. */
  boolean allowsRewrite(int level) {
    return level >= SpoiltDoc.LEVEL && !mayPass;
  }

  /** Whether another copy that lacks the same records can know no more than this one. */
  public boolean lacksOnlyRecords() {
    return !reachesIndex && !hasDoubts;
  }

  /** Whether a read that failed was bound to, for this scar. */
  public boolean explains(IOException cause) {
    return cause instanceof DamageException damage
        && damage.file.equals(file.name())
        && !blocks.get(damage.firstBlock, damage.firstBlock + damage.blocks).isEmpty();
  }

  public static Stretches positionsOf(List<Scar> scars) {
    return Stretches.union(scars.stream().map(Scar::positions).toList());
  }

  /**
   * Like {@link SegmentFile#readChunk}, with zeros for the blocks that are still bad. It blocks.
   */
  public byte[] readChunk(Disk disk, int first) throws IOException {
    byte[] chunk = new byte[file.storedBytes(first, SegmentFile.CHUNK_BLOCKS)];
    try (DiskFile handle = disk.open(file.name())) {
      for (int at = 0, block = first; at < chunk.length; at += SegmentFile.STRIDE, block++) {
        try {
          byte[] stored = file.read(handle, block, 1);
          System.arraycopy(stored, 0, chunk, at, stored.length);
        } catch (DamageException e) {
          if (!blocks.get(block)) {
            throw e;
          }
        }
      }
    }
    return chunk;
  }
}
