package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.nearwatch.alerts.protocol.Alert;
import org.nearwatch.alerts.protocol.AlertFrame;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.gateway.Seal;

/** Renders alerts as server-sent events. Confined to one thread. */
public final class AlertEvents {
  /** For each reason, what stands between an alert's id and its distance. */
  private static final byte[][] CAUSES =
      Arrays.stream(Alert.Reason.values())
          .map(
              reason ->
                  "\",\"cause\":\"" + reason.name().toLowerCase(Locale.ROOT) + "\",\"distance_m\":")
          .map(json -> json.getBytes(UTF_8))
          .toArray(byte[][]::new);

  private final JsonOut scratch = new JsonOut();

  /** They have no id, so an EventSource keeps that of the last progress. */
  public void render(JsonOut out, List<AlertFrame.Event> events, Seal seal) {
    List<SubscriptionKey> keys = new ArrayList<>();
    events.forEach(event -> event.alerts().forEach(alert -> keys.add(alert.key())));
    Seal.Ids ids = seal.idsOf(keys);
    scratch.clear();
    for (AlertFrame.Event event : events) {
      scratch.raw("event: alerts\ndata: {\"post\":{");
      RecordJson.post(scratch, event.position(), event.post(), 0, event.post().length);
      if (event.previous() > 0) {
        scratch.raw("},\"previous\":{\"position\":").number(event.previous());
        PostFields.showAttributes(new WireReader(event.previousAttributes()), scratch);
      }
      String before = "},\"alerts\":[{\"id\":\"";
      for (Alert alert : event.alerts()) {
        ids.writeNext(scratch.raw(before)).raw(CAUSES[alert.reason().ordinal()]);
        scratch.tenths(Sphere.meters(alert.rank()));
        if (alert.owner().length > 0) {
          scratch.raw(",\"owner\":\"").raw(alert.owner()).raw('"');
        }
        if (alert.data().length > 0) {
          scratch.raw(",\"data\":").raw(alert.data());
        }
        before = "},{\"id\":\"";
      }
      scratch.raw("}]}\n\n");
    }
    out.raw(scratch.toBytesForLineReaders());
  }
}
