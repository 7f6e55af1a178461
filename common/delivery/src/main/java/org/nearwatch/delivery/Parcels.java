package org.nearwatch.delivery;

import org.nearwatch.core.io.Link;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Packs the messages of several channels into one message of their trunk, and unpacks them. */
public final class Parcels {
  /** Takes one channel's message. */
  public interface Receiver {
    void accept(int channel, WireReader message);
  }

  private final Link trunk;
  private final WireWriter out = new WireWriter();

  public Parcels(Link trunk) {
    this.trunk = trunk;
  }

  public static void unpack(WireReader in, Receiver receiver) {
    while (in.hasMore()) {
      int channel = in.varint();
      int length = in.varint();
      receiver.accept(channel, new WireReader(in.array(), in.skip(length), length));
    }
  }

  public boolean isEmpty() {
    return out.size() == 0;
  }

  /** Adds a message. Those that have gathered leave at once if they are as long as a full frame. */
  public void add(int channel, byte[] data, int from, int length) {
    out.varint(channel).bytes(data, from, length);
    if (out.size() >= DeliveryProtocol.FRAME_BYTES) {
      send();
    }
  }

  public void send() {
    if (!isEmpty()) {
      trunk.send(out);
      out.clear();
    }
  }
}
