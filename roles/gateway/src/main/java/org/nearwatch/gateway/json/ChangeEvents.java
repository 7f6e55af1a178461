package org.nearwatch.gateway.json;

import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.gateway.Seal;

/** Renders pages of changes as server-sent events. Confined to one thread. */
public final class ChangeEvents {
  private final Results results = new Results();
  private final double[] pin = new double[3];

  /**
   * The events' id is {@code resumeAfter}, since a client comes back with the last that it saw. The
   * first also has the run that goes with that.
   */
  public void render(JsonOut out, Page page, long resumeAfter, @Nullable String run, Seal seal) {
    int start = out.size();
    byte[] head =
        new JsonOut()
            .raw("event: change\nid: ")
            .number(resumeAfter)
            .raw("\ndata: {\"id\":\"")
            .toBytes();
    byte[] middle =
        new JsonOut().raw("\",\"position\":").number(page.position()).raw(",\"order\":[").toBytes();
    page.forEach(
        (key, order, added) -> {
          boolean first = out.size() == start;
          out.raw(head).raw(seal.idOf(key)).raw(middle);
          for (int i = 0; i < order.length; i++) {
            (i == 0 ? out : out.raw(',')).number(order[i]);
          }
          Sphere.unitVector(key.latE7(), key.lonE7(), pin, 0);
          results.matches(out.raw("],\"added\":"), added, pin, 0, /* inStream= */ true);
          Events.close(out, first ? run : null);
        });
  }
}
