package org.nearwatch.delivery.server;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.delivery.Parcels;

/** A matcher's end of the trunk to one gateway, with a channel for each of that one's threads. */
final class GatewayTrunk implements LinkHandler {
  /** A gateway has at most nine threads, and each may start anew while its old channel is open. */
  private static final int MOST_CHANNELS = 32;

  private final DeliveryServer server;
  private final Link link;
  private final Parcels parcels;
  private final List<GatewayLink> channels = new ArrayList<>();

  /** The gateway's number for each. */
  private final IntList numbers = new IntArrayList();

  GatewayTrunk(DeliveryServer server, Link link) {
    this.server = server;
    this.link = link;
    parcels = new Parcels(link);
  }

  @Override
  public void onOpen(Link opened) {
    server.opened(this);
  }

  @Override
  public void onMessage(Link from, WireReader in) {
    Parcels.unpack(in, this::receive);
  }

  @Override
  public void onClosed(Link closed) {
    channels.forEach(GatewayLink::close);
    server.closed(this);
  }

  void close() {
    link.close();
    onClosed(link);
  }

  /**
   * Sends what is due. If a packet must leave, the other channels add what would soon be due, so
   * that they all fall into step.
   *
   * @return when the next frame will be due, if one is waiting
   */
  long flush(Collection<ServedCopy> copies, int version, long steps, long nowMillis) {
    long soonest = flush(copies, version, steps, nowMillis, /* early= */ false);
    if (!parcels.isEmpty()) {
      soonest = flush(copies, version, steps, nowMillis, /* early= */ true);
      parcels.send();
    }
    return soonest;
  }

  private long flush(
      Collection<ServedCopy> copies, int version, long steps, long nowMillis, boolean early) {
    long soonest = Long.MAX_VALUE;
    for (GatewayLink channel : channels) {
      soonest = Math.min(soonest, channel.flush(copies, version, steps, nowMillis, early));
    }
    return soonest;
  }

  private void receive(int channel, WireReader message) {
    if (!numbers.contains(channel)) {
      if (channels.size() == MOST_CHANNELS) {
        throw new MalformedException("a trunk has at most " + MOST_CHANNELS + " channels");
      }
      numbers.add(channel);
      channels.add(server.open(frame -> parcels.add(channel, frame.array(), 0, frame.size())));
    }
    channels.get(numbers.indexOf(channel)).read(message);
  }
}
