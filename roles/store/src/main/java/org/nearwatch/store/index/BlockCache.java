package org.nearwatch.store.index;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.DiskFile;

/**
 * The blocks that a node has lately read and checked. The oldest goes first: to read a busy block
 * again, from the system's own cache, costs less than to note each use. Any thread may call.
 */
public final class BlockCache {
  private record Slot(AtomicReferenceArray<byte @Nullable []> blocks, int block) {}

  private final ArrayDeque<Slot> slots = new ArrayDeque<>();
  private final long capacity;

  public BlockCache(long bytes) {
    capacity = bytes / SegmentFile.STRIDE;
  }

  /** The blocks of one open file. */
  BlockInput.Source over(SegmentFile segment, DiskFile file) {
    var blocks = new AtomicReferenceArray<byte @Nullable []>(segment.blocks());
    return block -> {
      byte[] data = blocks.get(block);
      if (data == null) {
        data = segment.read(file, block, 1);
        blocks.set(block, data);
        admit(new Slot(blocks, block));
      }
      return data;
    };
  }

  private synchronized void admit(Slot slot) {
    slots.addLast(slot);
    if (slots.size() > capacity) {
      Slot oldest = slots.removeFirst();
      oldest.blocks().set(oldest.block(), null);
    }
  }
}
