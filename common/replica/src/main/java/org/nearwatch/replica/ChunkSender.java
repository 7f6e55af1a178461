package org.nearwatch.replica;

import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.WireWriter;

/** Sends an upload's chunks, one for each credit. The first are of a state that is in memory. */
public final class ChunkSender {
  private final Link link;
  private final byte[] state;
  private final int stateLength;
  private int stateSent;
  private int credits = Message.WINDOW_CHUNKS;

  public ChunkSender(Link link, byte[] state, int stateLength) {
    this.link = link;
    this.state = state;
    this.stateLength = stateLength;
  }

  public void onCredit() {
    credits = Math.min(credits + 1, Message.WINDOW_CHUNKS);
  }

  /** Sends what it may of the state, and says whether a credit is left for another chunk. */
  public boolean sendState() {
    while (credits > 0 && stateSent < stateLength) {
      int length = Math.min(Message.CHUNK_BYTES, stateLength - stateSent);
      send(Message.STATE.start().raw(state, stateSent, length));
      stateSent += length;
    }
    return credits > 0;
  }

  public void send(WireWriter chunk) {
    link.send(chunk);
    credits--;
  }
}
