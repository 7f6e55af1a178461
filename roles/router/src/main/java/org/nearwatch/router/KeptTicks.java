package org.nearwatch.router;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The ticks that were routed last, as one stream of bytes in a ring of {@link RouterHeap#chunkBytes
 * chunks}. It holds no object for a tick, and uses its oldest chunk again, so the collector has
 * nothing of it to copy or to trace.
 */
final class KeptTicks {
  /** Several minutes of a busy feed. */
  private static final int MOST_TICKS = 1 << 16;

  /** The index has an entry, of 20 bytes, for each so many of the ring. */
  private static final int BYTES_A_TICK = 512;

  private static final int LEAST_TICKS = 256;

  /** So that a small ring forgets only a part of itself at a time. */
  private static final int LEAST_CHUNKS = 8;

  private final int chunkBytes;
  private final List<byte[]> chunks = new ArrayList<>();
  private WireWriter packed = new WireWriter();
  private long mostChunks;

  // The stretch of the stream that the chunks hold. The first chunk begins with it.
  private long start;
  private long end;

  // The index, by the remainder of a tick's number.
  private final long[] numbers;
  private final long[] offsets;
  private final int[] lengths;

  KeptTicks(long mostBytes, int largestChunk) {
    chunkBytes = Math.clamp(mostBytes / LEAST_CHUNKS, 1, largestChunk);
    numbers = new long[Math.clamp(mostBytes / BYTES_A_TICK, LEAST_TICKS, MOST_TICKS)];
    offsets = new long[numbers.length];
    lengths = new int[numbers.length];
    Arrays.fill(offsets, -1);
    limitTo(mostBytes);
  }

  /** Forgets the oldest ticks, until the others fit. */
  void limitTo(long bytes) {
    mostChunks = bytes / chunkBytes;
    while (chunks.size() > mostChunks) {
      var _ = takeOldest();
    }
    end = Math.max(start, end);
  }

  private byte[] takeOldest() {
    start += chunkBytes;
    return chunks.removeFirst();
  }

  /** Keeps a tick in place of the oldest, unless it is larger than the ring. */
  void add(RoutedTick routed) {
    if (routed.tick.length() >= mostChunks * chunkBytes) {
      return;
    }
    routed.write(packed.clear());
    if (packed.size() <= mostChunks * chunkBytes) {
      int entry = entry(routed.tick.number());
      numbers[entry] = routed.tick.number();
      offsets[entry] = end;
      lengths[entry] = packed.size();
      append(packed.array(), packed.size());
    }
    packed = packed.size() > chunkBytes ? new WireWriter() : packed;
  }

  private void append(byte[] data, int length) {
    for (int done = 0, count; done < length; done += count, end += count) {
      int at = (int) (end % chunkBytes);
      if (at == 0) {
        chunks.add(chunks.size() < mostChunks ? new byte[chunkBytes] : takeOldest());
      }
      count = Math.min(length - done, chunkBytes - at);
      System.arraycopy(data, done, chunks.getLast(), at, count);
    }
  }

  boolean has(long tick) {
    return numbers[entry(tick)] == tick && offsets[entry(tick)] >= start;
  }

  /** A fresh copy of a tick that it {@link #has}. */
  RoutedTick get(long tick) {
    byte[] data = new byte[lengths[entry(tick)]];
    for (int done = 0, count; done < data.length; done += count) {
      long offset = offsets[entry(tick)] + done - start;
      int at = (int) (offset % chunkBytes);
      count = Math.min(data.length - done, chunkBytes - at);
      System.arraycopy(chunks.get((int) (offset / chunkBytes)), at, data, done, count);
    }
    return RoutedTick.read(new WireReader(data));
  }

  private int entry(long tick) {
    return Math.floorMod(tick, numbers.length);
  }

  long bytes() {
    return (long) chunks.size() * chunkBytes;
  }
}
