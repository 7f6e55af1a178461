package org.nearwatch.gateway.json;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.access.Tokens;

/**
 * What a read token for several subscriptions is to allow.
 *
 * @param ids without repeats
 */
public record TokenRequest(List<String> ids, long seconds) {
  /** A token holds them, and must fit in a URL. */
  private static final int MOST_IDS = 50;

  private static final List<String> FIELDS = List.of("subscriptions", "ttl_s");

  /** Reads the body of {@code POST /v1/tokens}. */
  public static TokenRequest parse(byte[] body, int length) {
    var fields = new Fields();
    ObjectReader.read(body, 0, length, FIELDS, fields);
    if (fields.ids.isEmpty()) {
      throw badIds("none");
    }
    return new TokenRequest(List.copyOf(fields.ids), fields.seconds);
  }

  private static Problem badIds(String got) {
    return Problem.invalid("subscriptions", "an array of 1 to " + MOST_IDS + " ids", got);
  }

  private static final class Fields implements ObjectReader.FieldHandler {
    private final Set<String> ids = new LinkedHashSet<>();
    private long seconds = Tokens.USUAL_READ_SECONDS;

    @Override
    public void field(String name, ObjectReader value) throws IOException {
      if (value.isNull()) {
        return;
      } else if (name.equals("ttl_s")) {
        seconds = value.wholeNumber(1, Tokens.LONGEST_READ_SECONDS);
        return;
      }
      value.requireArray();
      while (value.nextString()) {
        if (ids.add(value.name()) && ids.size() > MOST_IDS) {
          throw badIds("more");
        }
      }
    }
  }
}
