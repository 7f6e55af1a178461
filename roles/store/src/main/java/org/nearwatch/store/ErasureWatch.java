package org.nearwatch.store;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.store.index.SegmentFile;

/** Notices a segment that keeps removed posts for too long, as for want of room to rewrite it. */
final class ErasureWatch {
  private final Workshop shop;
  private Map<SegmentFile, Long> unerasedSinceMillis = Map.of();

  ErasureWatch(Workshop shop) {
    this.shop = shop;
  }

  void report(NodeStatus.Builder status, Collection<ShardCopy> copies) {
    long now = shop.env.loop().nowMillis();
    Map<SegmentFile, Long> since = new HashMap<>();
    for (ShardCopy copy : copies) {
      var _ =
          copy.read(
              contents ->
                  contents
                      .unerased()
                      .forEach(
                          file -> since.put(file, unerasedSinceMillis.getOrDefault(file, now))));
    }
    unerasedSinceMillis = since;
    boolean late =
        since.values().stream().anyMatch(at -> now - at > 2 * shop.erasure.rewriteMillis());
    status.figure(Signal.ERASURE_LATE, late ? 1 : 0);
  }
}
