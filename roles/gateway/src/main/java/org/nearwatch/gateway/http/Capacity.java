package org.nearwatch.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;

/**
 * How much a server takes on before it answers 429.
 *
 * @param requestBytes of bodies that are being read, or whose writes await the log
 * @param unsentBytes of answers and events that their readers have not taken yet
 */
record Capacity(int connections, long requestBytes, long unsentBytes) {
  /** The share of the open files that clients may have. Links and refusals need the rest. */
  private static final double CLIENTS_FILES = 0.8;

  static Capacity ofThisProcess() {
    long files =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    return of(RoleHeap.bytes(Role.GATEWAY), files);
  }

  /**
   * The heap is also the JVM's default limit for direct buffers. A body takes up to three times its
   * size while it is a record on its way to the log.
   */
  static Capacity of(long heapBytes, long openFiles) {
    return new Capacity(
        (int)
            Math.min(Math.clamp(heapBytes / (32 << 10), 1000, 250_000), openFiles * CLIENTS_FILES),
        Math.clamp(heapBytes / 16, 20 << 20, 256 << 20),
        Math.clamp(heapBytes / 8, 8 << 20, 512 << 20));
  }

  /** What all connections may hold of headers that are longer than usual, and of pipelining. */
  long headBytes() {
    return requestBytes;
  }

  /** Connections past the limit that are kept to be told so: a quarter of the spare files. */
  int pastLimit() {
    return Math.max(8, connections / 16);
  }
}
