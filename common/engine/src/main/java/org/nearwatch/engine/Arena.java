package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.nearwatch.core.wire.Bytes;

/**
 * {@link Blocks} of bytes on pages that never move.
 *
 * <pre>address: | 0 | page: 15 bits | offset in 4-byte units: 16 bits |</pre>
 *
 * <p>Pages start small and grow with the arena, so an idle engine is tiny, and a large one neither
 * copies itself to grow nor hands the collector huge arrays.
 */
final class Arena extends Blocks {
  /** The most bytes that can be warmed, which are readable from the start of any block. */
  static final int WARM_BYTES = 324;

  /** As many as an address has bits for, which makes 8 GiB. */
  private static final int MAX_PAGES = 1 << 15;

  /** Small, so that an idle engine is tiny. */
  private static final int MIN_PAGE_BYTES = 512;

  /** Short of a power of two, or the pages' headers would all compete for one set of the cache. */
  private static final int MAX_PAGE_BYTES = (1 << 18) - WARM_BYTES - 80;

  /** A larger block gets a page of its own, which is given back with it. */
  private static final int MAX_SHARED_UNITS = 1 << 12;

  private static final byte[] UNUSED = {};

  private byte[][] pages = {UNUSED};
  private int pageCount = 1;
  private final IntArrayList vacantPages = new IntArrayList(0);

  private int next = NONE;
  private int bytesLeft;
  private long pageBytes;
  private int droppedPages;

  byte[] page(int address) {
    return pages[address >>> 16];
  }

  /** How many low bits the addresses use. */
  int addressBits() {
    return Integer.SIZE - Integer.numberOfLeadingZeros((pageCount << 16) - 1);
  }

  /** Where the block starts in its page. */
  static int at(int address) {
    return (address & 0xffff) << 2;
  }

  /** The address of the unit that has a byte of a block's page. */
  static int address(int block, int offset) {
    return (block & ~0xffff) | offset >> 2;
  }

  @Override
  int get(int address) {
    return Bytes.getInt(page(address), at(address));
  }

  @Override
  void set(int address, int value) {
    Bytes.setInt(page(address), at(address), value);
  }

  @Override
  void warm(int[] blocks, int count, int bytes) {
    int last = (bytes - 1) & -Float.BYTES;
    float sum = 1;
    for (int i = 0; i < count; i++) {
      byte[] page = page(blocks[i]);
      int at = at(blocks[i]);
      sum = sum + asFloat(page, at) + asFloat(page, at + last);
      if (last > 64) {
        sum += asFloat(page, at + 64);
      }
      if (last > 128) {
        sum += asFloat(page, at + 128);
      }
      if (last > 192) {
        sum = sum + asFloat(page, at + 192) + asFloat(page, at + 256);
      }
    }
    warmed = sum;
  }

  private static float asFloat(byte[] page, int at) {
    return Float.intBitsToFloat(Bytes.getInt(page, at));
  }

  @Override
  int fresh(int units) {
    int size = 4 * units;
    if (units > MAX_SHARED_UNITS) {
      return addPage(size);
    }
    if (size > bytesLeft) {
      bytesLeft = Math.max(size, Math.clamp(pageBytes / 8, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
      next = addPage(bytesLeft);
    }
    int block = next;
    next += units;
    bytesLeft -= size;
    return block;
  }

  @Override
  boolean release(int block, int units) {
    if (units <= MAX_SHARED_UNITS) {
      return false;
    }
    pageBytes -= page(block).length;
    pages[block >>> 16] = UNUSED;
    vacantPages.push(block >>> 16);
    return true;
  }

  /** For a last pass in the order of addresses: lets go of the pages that it has left behind. */
  void dropPagesBefore(int address) {
    for (; droppedPages < address >>> 16; droppedPages++) {
      pages[droppedPages] = UNUSED;
    }
  }

  @Override
  long roomBytes() {
    return pageBytes + 4L * pages.length;
  }

  private int addPage(int bytes) {
    int page = vacantPages.isEmpty() ? pageCount++ : vacantPages.popInt();
    if (page >= MAX_PAGES) {
      throw new IllegalStateException("an engine is full at " + pageBytes + " bytes");
    }
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, 2 * page);
    }
    pages[page] = new byte[bytes + WARM_BYTES];
    pageBytes += bytes + WARM_BYTES;
    return page << 16;
  }
}
