package org.nearwatch.fuzz;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.wire.WireWriter;

/**
 * One thing that a node hears: {@code wait:1 service:1 peer:1 message}.
 *
 * @param peer the number that {@link Dials} gave a link that was dialled, or {@link #CALLER} plus
 *     the number of a link that the node accepted
 * @param message empty if the link closes
 */
record Cue(int waitMillis, String service, int peer, byte[] message) {
  static final int CALLER = 128;
  static final int LONGEST_WAIT_MILLIS = 255;

  private static final List<String> SERVICES =
      List.of(
          "presence",
          "roster",
          "feed-write",
          "feed-read",
          "feed-copy",
          "plan",
          "routes",
          "load",
          "nearwatch-delivery",
          "nearwatch-copies",
          "feed-detour",
          "names",
          "feed-digests",
          "feed-outline",
          "feed-tick",
          "nearwatch-changes",
          "nearwatch-store",
          "nearwatch-shard-digests",
          "feed-searches");

  static Cue read(byte[] part) {
    byte[] bytes = Arrays.copyOf(part, Math.max(3, part.length));
    return new Cue(
        bytes[0] & 0xff,
        SERVICES.get((bytes[1] & 0xff) % SERVICES.size()),
        bytes[2] & 0xff,
        Arrays.copyOfRange(bytes, 3, bytes.length));
  }

  byte[] toBytes() {
    if (!SERVICES.contains(service)) {
      throw new IllegalStateException("add the service " + service + " to those that are fuzzed");
    }
    WireWriter out = new WireWriter().u8(waitMillis).u8(SERVICES.indexOf(service)).u8(peer);
    return out.raw(message, 0, message.length).toBytes();
  }
}
