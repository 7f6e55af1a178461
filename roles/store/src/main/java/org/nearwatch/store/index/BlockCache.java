package org.nearwatch.store.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.store.index.BlockInput.Block;

/**
 * The blocks that a node has lately read and checked. The oldest goes first: to read a busy block
 * again, from the system's own cache, costs less than to note each use. Any thread may call.
 *
 * <p>Blocks lie in slabs so large that the collector never copies them. No slab is used twice, so a
 * reader needs no lock.
 */
public final class BlockCache {
  private static final int SLABS = 256;

  /** With this much less than a power of two, an array fills the collector's regions. */
  private static final int HEADER_BYTES = 64;

  private static final long LARGEST_SLAB_BYTES = 32 << 20;

  /** For each of its places, the file's table and the number of the block that lies there. */
  private record Slab(
      byte[] data, List<AtomicReferenceArray<@Nullable Block>> tables, int[] numbers) {}

  private final ArrayDeque<Slab> slabs = new ArrayDeque<>();
  private final int places;
  private final long mostSlabs;

  public BlockCache(long bytes) {
    long slabBytes = Math.min(LARGEST_SLAB_BYTES, 2 * Long.highestOneBit(bytes / SLABS));
    places = (int) Math.max(1, (slabBytes - HEADER_BYTES) / SegmentFile.STRIDE);
    mostSlabs = bytes / SegmentFile.STRIDE / places;
  }

  /**
   * The blocks of one open file.
   *
   * @param passing adds none to the cache
   */
  record Sources(BlockInput.Source keeping, BlockInput.Source passing) {}

  Sources over(SegmentFile segment, DiskFile file) {
    var table = new AtomicReferenceArray<@Nullable Block>(segment.blocks());
    return new Sources(
        number -> {
          Block block = table.get(number);
          return block == null ? admit(table, number, segment.read(file, number, 1)) : block;
        },
        number -> {
          Block block = table.get(number);
          return block == null ? new Block(segment.read(file, number, 1), 0) : block;
        });
  }

  private synchronized Block admit(
      AtomicReferenceArray<@Nullable Block> table, int number, byte[] stored) {
    if (slabs.isEmpty() || slabs.getLast().tables().size() == places) {
      slabs.addLast(
          new Slab(
              new byte[places * SegmentFile.STRIDE], new ArrayList<>(places), new int[places]));
    }
    Slab slab = slabs.getLast();
    Block block = new Block(slab.data(), slab.tables().size() * SegmentFile.STRIDE);
    System.arraycopy(stored, 0, block.data(), block.offset(), stored.length);
    slab.numbers()[slab.tables().size()] = number;
    slab.tables().add(table);
    table.set(number, block);
    if (slabs.size() > mostSlabs) {
      Slab oldest = slabs.removeFirst();
      for (int place = 0; place < oldest.tables().size(); place++) {
        oldest.tables().get(place).set(oldest.numbers()[place], null);
      }
    }
    return block;
  }
}
