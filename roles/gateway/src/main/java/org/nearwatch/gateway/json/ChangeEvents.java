package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.Cause;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.gateway.Seal;

/** Renders pages of changes as server-sent events. Confined to one thread. */
public final class ChangeEvents {
  /** For each cause, the end of a match. */
  private static final byte[][] CLOSINGS =
      Arrays.stream(Cause.values())
          .map(cause -> ",\"cause\":\"" + cause.name().toLowerCase(Locale.ROOT) + "\"}")
          .map(json -> json.getBytes(UTF_8))
          .toArray(byte[][]::new);

  private final JsonOut scratch = new JsonOut();
  private final Results results = new Results();
  private final double[] pin = new double[3];

  /**
   * The events' id is {@code resumeAfter}, since a client comes back with the last that it saw. The
   * first also has the run that goes with that.
   *
   * @param bookmark follows each event
   */
  public void render(
      JsonOut out, Page page, long resumeAfter, @Nullable String run, byte[] bookmark, Seal seal) {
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
        change -> {
          boolean first = out.size() == start;
          out.raw(head).raw(seal.idOf(change.key())).raw(middle);
          for (int i = 0; i < change.order().length; i++) {
            (i == 0 ? out : out.raw(',')).number(change.order()[i]);
          }
          Sphere.unitVector(change.key().latE7(), change.key().lonE7(), pin, 0);
          out.raw("],\"added\":[");
          for (int i = 0; i < change.added().size(); i++) {
            out.raw(i == 0 ? "" : ",");
            if (change.ranks().isEmpty()) {
              results.openMatch(out, change.added().get(i), pin, 0, /* inStream= */ true);
            } else {
              results.openMatch(out, change.added().get(i), change.ranks().getDouble(i));
            }
            out.raw(CLOSINGS[change.causes().get(i).ordinal()]);
          }
          out.raw(']');
          if (change.owner().length > 0) {
            out.raw(",\"owner\":\"")
                .raw(scratch.clear().raw(change.owner()).toBytesForLineReaders())
                .raw('"');
          }
          Events.close(out, first ? run : null);
          out.raw(bookmark);
        });
  }
}
