package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;

/**
 * Blocks of bytes on pages that never move, named by a positive 32-bit address.
 *
 * <pre>address: | 0 | page: 15 bits | offset in 4-byte units: 16 bits |</pre>
 *
 * <p>Pages start small and grow with the arena, so an idle engine is tiny, and a large one neither
 * copies itself to grow nor hands the collector huge arrays. A freed block waits for the next
 * request of its size; the engine rebuilds itself once too many wait.
 */
final class Arena {
  /** No block. */
  static final int NONE = 0;

  /** Readable bytes past the end of any block, for whole-vector loads and cache warming. */
  static final int OVERRUN = 448;

  private static final int MAX_PAGES = 1 << 15;
  private static final int MIN_PAGE_BYTES = 512;
  private static final int MAX_PAGE_BYTES = (1 << 18) - OVERRUN - 16;

  /** A larger block gets a page of its own, which is given back with it. */
  private static final int MAX_SHARED_BYTES = 1 << 14;

  private static final byte[] UNUSED = {};

  private byte[][] pages = {UNUSED};
  private int pageCount = 1;
  private final IntArrayList vacantPages = new IntArrayList(0);

  /** For each size in units, the first free block. A free block starts with the next one. */
  private int[] freeBlocks = {};

  private int next = NONE;
  private int bytesLeft;
  private long reservedBytes;
  private long usedBytes;

  @SuppressWarnings("unused") // Written so that the compiler keeps the loads.
  private int warmed;

  byte[] page(int address) {
    return pages[address >>> 16];
  }

  /** Where the block starts in its page. */
  static int at(int address) {
    return (address & 0xffff) << 2;
  }

  /** The address of byte {@code at} of a block's page, for a block that shares its page. */
  static int within(int block, int at) {
    return (block & ~0xffff) | at >> 2;
  }

  /**
   * Pulls the first cache lines of the blocks in, two to seven of each. Java has no prefetch, but
   * no branch here waits for a load, so many are under way at once: 10 ns a line instead of 200.
   */
  void warm(int[] blocks, int count, int lines) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      byte[] page = page(blocks[i]);
      int at = at(blocks[i]);
      sum += page[at] + page[at + 64];
      sum += lines > 2 ? page[at + 128] : 0;
      sum += lines > 3 ? page[at + 192] : 0;
      sum += lines > 4 ? page[at + 256] : 0;
      sum += lines > 5 ? page[at + 320] : 0;
      sum += lines > 6 ? page[at + 384] : 0;
    }
    warmed = sum;
  }

  /** Replaces each address with the int that lies there, with the misses overlapped likewise. */
  void gather(int[] addresses, int count) {
    for (int i = 0; i < count; i++) {
      addresses[i] = Bytes.getInt(page(addresses[i]), at(addresses[i]));
    }
  }

  /** Returns a block whose content is undefined. */
  int allocate(int bytes) {
    int units = units(bytes);
    int size = units << 2;
    usedBytes += size;
    if (size > MAX_SHARED_BYTES) {
      return addPage(size);
    }
    if (units < freeBlocks.length && freeBlocks[units] != NONE) {
      int block = freeBlocks[units];
      freeBlocks[units] = Bytes.getInt(page(block), at(block));
      return block;
    }
    if (size > bytesLeft) {
      bytesLeft = Math.max(size, Math.clamp(reservedBytes / 8, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
      next = addPage(bytesLeft);
    }
    int block = next;
    next += units;
    bytesLeft -= size;
    return block;
  }

  void free(int block, int bytes) {
    int units = units(bytes);
    usedBytes -= units << 2;
    if (units << 2 > MAX_SHARED_BYTES) {
      reservedBytes -= page(block).length;
      pages[block >>> 16] = UNUSED;
      vacantPages.push(block >>> 16);
      return;
    }
    if (units >= freeBlocks.length) {
      freeBlocks = Arrays.copyOf(freeBlocks, units + 1);
    }
    Bytes.setInt(page(block), at(block), freeBlocks[units]);
    freeBlocks[units] = block;
  }

  /** Heap that the arena holds. */
  long reservedBytes() {
    return reservedBytes + 4L * (pages.length + freeBlocks.length);
  }

  /** The part of it that lies in live blocks. */
  long usedBytes() {
    return usedBytes;
  }

  private static int units(int bytes) {
    return (bytes + 3) >> 2;
  }

  private int addPage(int bytes) {
    int page = vacantPages.isEmpty() ? pageCount++ : vacantPages.popInt();
    if (page >= MAX_PAGES) {
      throw new IllegalStateException("an engine is full at " + reservedBytes + " bytes");
    }
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    pages[page] = new byte[bytes + OVERRUN];
    reservedBytes += bytes + OVERRUN;
    return page << 16;
  }
}
