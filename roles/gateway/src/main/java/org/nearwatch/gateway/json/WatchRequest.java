package org.nearwatch.gateway.json;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;

/**
 * What a stream is to show.
 *
 * @param ids without repeats
 * @param minPosition or {@link GatewayNode#NEWEST}
 * @param compact whether deltas come in runs that share their posts
 * @param knownAt the position as of which the client holds every result, or 0 if it holds none
 * @param run the one that goes with the positions
 */
public record WatchRequest(
    List<String> ids,
    long minPosition,
    boolean delta,
    boolean compact,
    long knownAt,
    @Nullable String run) {
  private static final List<String> FIELDS =
      List.of("subscriptions", "min_position", "delta", "compact", "known_at", "run");

  /** For a client that holds no results. */
  public WatchRequest(List<String> ids, long minPosition, boolean delta) {
    this(ids, minPosition, delta, false, 0, null);
  }

  /** Reads the body of {@code POST /v1/watch}. */
  public static WatchRequest parse(byte[] body, int length) {
    var fields = new Fields();
    ObjectReader.read(body, 0, length, FIELDS, fields);
    if (fields.ids.isEmpty()) {
      throw Problem.invalid("subscriptions", "an array of 1 to " + Limits.WATCHED + " ids", "none");
    }
    return new WatchRequest(
        List.copyOf(fields.ids),
        fields.minPosition,
        fields.delta || fields.compact,
        fields.compact,
        fields.knownAt,
        fields.run);
  }

  private static final class Fields implements ObjectReader.FieldHandler {
    private final Set<String> ids = new LinkedHashSet<>();
    private long minPosition = GatewayNode.NEWEST;
    private boolean delta;
    private boolean compact;
    private long knownAt;
    private @Nullable String run;

    @Override
    public void field(String name, ObjectReader value) throws IOException {
      if (value.isNull()) {
        return;
      }
      switch (name) {
        case "min_position" -> minPosition = value.wholeNumber(0, Limits.POSITION);
        case "delta" -> delta = value.bool();
        case "compact" -> compact = value.bool();
        case "known_at" -> knownAt = value.wholeNumber(0, Limits.POSITION);
        case "run" -> run = value.name();
        default -> readIds(value);
      }
    }

    private void readIds(ObjectReader value) throws IOException {
      value.requireArray();
      for (int count = 1; value.nextString(); count++) {
        if (count > Limits.WATCHED) {
          throw Problem.invalid("subscriptions", "at most " + Limits.WATCHED + " ids", "more");
        }
        ids.add(value.name());
      }
    }
  }
}
