package org.nearwatch.gateway.json;

import java.util.List;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;

/** Renders results. It keeps its work in each {@link SharedPost}, so it runs on the posts' loop. */
public final class Results {
  private final JsonOut scratch = new JsonOut();
  private final double[] vector = new double[3];

  /** The answer to a read. */
  public void read(JsonOut out, String id, SubscriptionKey key, ReadOutcome.Found found) {
    byte[] subscribe = found.subscribe();
    out.raw("{\"id\":\"").raw(id).raw("\",\"position\":").number(found.position());
    out.raw(",\"since\":").number(key.position());
    RecordJson.subscription(out, subscribe, 0, new RecordBody(subscribe, 0, subscribe.length));
    var pin = new double[3];
    Sphere.unitVector(Records.latE7(subscribe, 0), Records.lonE7(subscribe, 0), pin, 0);
    matches(out.raw(",\"matches\":"), found.matches(), pin, 0, /* inStream= */ false);
    out.raw("}\n");
  }

  /** An array of matches, as seen from the unit vector at {@code pins[at]}. */
  void matches(JsonOut out, List<SharedPost> posts, double[] pins, int at, boolean inStream) {
    out.raw('[');
    for (int i = 0; i < posts.size(); i++) {
      if (i > 0) {
        out.raw(',');
      }
      openMatch(out, posts.get(i), pins, at, inStream);
      out.raw('}');
    }
    out.raw(']');
  }

  /** One such match, without its closing brace. */
  void openMatch(JsonOut out, SharedPost match, double[] pins, int at, boolean inStream) {
    Rendering post = rendering(match);
    openMatch(out, inStream ? post.streamed : post.json, post.metersTo(pins, at));
  }

  /** The same in a stream, at a distance that is given by its rank. */
  void openMatch(JsonOut out, SharedPost match, double rank) {
    openMatch(out, rendering(match).streamed, Sphere.meters(rank));
  }

  private static void openMatch(JsonOut out, byte[] post, double meters) {
    out.raw(post).raw(",\"distance_m\":").tenths(meters);
  }

  Rendering rendering(SharedPost post) {
    return post.rendering() instanceof Rendering kept ? kept : render(post);
  }

  private Rendering render(SharedPost post) {
    byte[] record = post.record();
    scratch.clear().raw('{');
    RecordJson.post(scratch, post.position(), record, 0, record.length);
    Sphere.unitVector(Records.latE7(record, 0), Records.lonE7(record, 0), vector, 0);
    byte[] streamed = scratch.toBytesForLineReaders();
    byte[] json = streamed.length == scratch.size() ? streamed : scratch.toBytes();
    var rendering = new Rendering(json, streamed, vector);
    post.remember(rendering);
    return rendering;
  }
}
