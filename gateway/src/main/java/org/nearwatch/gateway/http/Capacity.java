package org.nearwatch.gateway.http;

/**
 * How much a server takes on before it answers 429.
 *
 * @param requestBytes of bodies that are being read, or whose writes await the log
 * @param unsentBytes of answers and events that their readers have not taken yet
 */
record Capacity(int connections, long requestBytes, long unsentBytes) {
  /**
   * Sized from the heap, which is also the JVM's default limit for direct buffers. A body takes up
   * to three times its size while it is a record on its way to the log.
   */
  static Capacity forHeap(long heapBytes) {
    return new Capacity(
        Math.clamp(heapBytes / (32 << 10), 1000, 250_000),
        Math.clamp(heapBytes / 16, 20 << 20, 256 << 20),
        Math.clamp(heapBytes / 8, 8 << 20, 512 << 20));
  }
}
