package org.nearwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * A stream's request, in pieces if it is too long for a proxy. A balancer may send each piece to
 * another gateway, so it goes on with what the gateway that is furthest along still lacks. If a
 * piece goes round to one gateway twice with no gain, the one that was ahead may be gone, and this
 * one takes its place.
 *
 * <p>A slow uplink cannot be told from a silent gateway. So a request may take twice as long as the
 * slowest one lately, as far as its size can explain that.
 */
final class Upload {
  /** Under the 1 MiB that nginx lets through. */
  private static final int PIECE_BYTES = 1_000_000;

  /** A gateway takes no more. Such a body has too many ids, and is sent whole to hear that. */
  private static final int MOST_PIECES = 8;

  /** Then that gateway may have gone. It is enough for the widest watch and a dozen gateways. */
  private static final int MOST_SENT = 50;

  /** 64 kbit/s. A piece then takes the two minutes that a gateway allows a request. */
  private static final int LEAST_BYTES_A_MILLI = 8;

  /** How long after a piece was last taken 429s are passed over. A gateway then lets others in. */
  private static final Duration BUSY = Duration.ofSeconds(5);

  private EventReader.Request whole = new EventReader.Request("", "", new byte[0]);
  private String name = "";
  private int count;
  private int sent;
  private int fewestLacking;
  private int next;
  private final Set<String> heardSinceGain = new HashSet<>();
  private Patience busy = new Patience(BUSY);

  /** Of the requests that began the last stream, and of all since. */
  private long slowestMillis;

  private long slowestOfThisTry;

  /** The same body keeps its name, so that the gateways' pieces of it still count. */
  void begin(EventReader.Request request) {
    if (!Arrays.equals(request.body(), whole.body())) {
      name = UUID.randomUUID().toString();
    }
    whole = request;
    count = (request.body().length + PIECE_BYTES - 1) / PIECE_BYTES;
    sent = 0;
    slowestOfThisTry = 0;
    fewestLacking = count;
    next = 0;
    heardSinceGain.clear();
  }

  EventReader.Request next() {
    if (++sent > MOST_SENT) {
      throw new NearwatchException(0, "no gateway has got all pieces of the watch");
    } else if (count <= 1 || count > MOST_PIECES) {
      return whole;
    }
    int to = Math.min(whole.body().length, (next + 1) * PIECE_BYTES);
    return new EventReader.Request(
        whole.method(),
        whole.path() + "?upload=" + name + "&piece=" + next + "&pieces=" + count,
        Arrays.copyOfRange(whole.body(), next * PIECE_BYTES, to));
  }

  /** How long to wait for the answer to a request, if a short one waits for {@code usual}. */
  Duration waitFor(EventReader.Request request, Duration usual) {
    long most = usual.toMillis() + request.body().length / LEAST_BYTES_A_MILLI;
    return Duration.ofMillis(Math.min(Math.max(usual.toMillis(), 2 * slowestMillis), most));
  }

  /** A request was answered, failed or was given up after this time. */
  void took(Duration time) {
    slowestOfThisTry = Math.max(slowestOfThisTry, time.toMillis());
    slowestMillis = Math.max(slowestMillis, slowestOfThisTry);
  }

  void streamBegan() {
    slowestMillis = slowestOfThisTry;
  }

  /**
   * Throws the refusal, or waits a little if it is only a busy gateway's, of one piece. The next
   * piece may reach the gateway that has some.
   */
  void refused(NearwatchException refusal, boolean wasWhole) throws InterruptedException {
    if (refusal.status() != 429 || wasWhole || fewestLacking == count) {
      throw refusal;
    }
    busy.waitOut(refusal);
  }

  /** Takes the answer to a piece that did not complete the body. */
  void heard(JsonNode answer) {
    busy = new Patience(BUSY);
    JsonNode lacks = answer.path("lacks");
    String gateway = answer.path("gateway").asText();
    int first = lacks.path(0).asInt(-1);
    if (first < 0 || first >= count) {
      throw new NearwatchException(502, "the answer to a piece of the watch was incomplete");
    } else if (lacks.size() < fewestLacking || heardSinceGain.contains(gateway)) {
      fewestLacking = lacks.size();
      next = first;
      heardSinceGain.clear();
    } else if (!gateway.isEmpty()) {
      heardSinceGain.add(gateway);
    }
  }
}
