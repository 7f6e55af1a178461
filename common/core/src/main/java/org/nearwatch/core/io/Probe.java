package org.nearwatch.core.io;

import org.jspecify.annotations.Nullable;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;

/**
 * Tells a dead link from a frozen or congested one, by dialling a second link beside one that is
 * mute. The first is dead if another run of the peer answers.
 *
 * <p>After a power cut the old link stays open for seconds, though the peer may be back. But to
 * give up a link that is only slow would throw away all that is on its way.
 */
public final class Probe {
  /** Reads the run that a peer names in its greeting, and gives null for any other message. */
  public interface Greeting {
    @Nullable Long runOf(WireReader message);
  }

  /** A router speaks by then even if it hears no feed, and a store answers or refuses. */
  private static final long MUTE_MILLIS = 400;

  private final Network network;
  private final Address peer;
  private final Format service;
  private final Greeting greeting;
  private @Nullable Link second;
  private long muteMillis;
  private long run;

  /** The run that has answered on the second link. */
  private @Nullable Long answered;

  public Probe(Network network, Address peer, Format service, Greeting greeting) {
    this.service = service;
    this.greeting = greeting;
    this.network = network;
    this.peer = peer;
  }

  /** Notes which run of the peer the first link leads to. */
  public void greeted(long firstRun) {
    run = firstRun;
  }

  /** Ends the doubt, because the first link has spoken or closed. */
  public void reset() {
    muteMillis = 0;
    answered = null;
    hangUp();
  }

  /**
   * Counts more time in which the first link was mute, and returns whether it is dead.
   *
   * @param graceMillis how much longer it may be mute, since each handshake adds to a peer's work
   */
  public boolean findsDead(long moreMillis, double graceMillis) {
    if (answered != null) {
      hangUp();
      return answered != run;
    }
    muteMillis += moreMillis;
    if ((double) muteMillis >= MUTE_MILLIS + graceMillis) {
      reset();
      second = network.connect(peer, service, (_, in) -> hear(in));
    }
    return false;
  }

  private void hear(WireReader in) {
    Long named = greeting.runOf(in);
    answered = named == null ? answered : named;
  }

  private void hangUp() {
    if (second != null) {
      second.close();
      second = null;
    }
  }
}
