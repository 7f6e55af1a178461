package org.nearwatch.routing;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.routing.RouteProtocol.Reply;

/**
 * Tells a dead link from a frozen or congested one, by dialling a second link beside one that is
 * mute. The first is dead if another run of the router answers.
 *
 * <p>After a power cut the old link stays open for seconds, though the router may be back. But to
 * give up a link that is only slow would throw away all that is on its way.
 */
final class Probe {
  /** A router that runs has spoken by then, whether or not it hears the feed. */
  private static final long MUTE_MILLIS = 400;

  private final Network network;
  private final Address router;
  private @Nullable Link second;
  private long muteMillis;
  private long run;

  /** The run that has answered on the second link. */
  private @Nullable Long answered;

  Probe(Network network, Address router) {
    this.network = network;
    this.router = router;
  }

  /** Notes which run of the router the first link leads to. */
  void greeted(long firstRun) {
    run = firstRun;
  }

  /** Ends the doubt, because the first link has spoken or closed. */
  void reset() {
    muteMillis = 0;
    answered = null;
    hangUp();
  }

  /**
   * Counts more time in which the first link was mute, and returns whether it is dead.
   *
   * @param graceMillis how much longer it may be mute, since each handshake adds to a router's work
   */
  boolean findsDead(long moreMillis, double graceMillis) {
    if (answered != null) {
      hangUp();
      return answered != run;
    }
    muteMillis += moreMillis;
    if ((double) muteMillis >= MUTE_MILLIS + graceMillis) {
      reset();
      second = network.connect(router, RouteProtocol.SERVICE, (_, in) -> hear(in));
    }
    return false;
  }

  private void hear(WireReader in) {
    if (in.oneOf(Reply.values()) == Reply.HELLO) {
      answered = in.i64();
    }
  }

  private void hangUp() {
    if (second != null) {
      second.close();
      second = null;
    }
  }
}
