package org.nearwatch.feed;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * A {@link FeedWriter}'s way to one log node. A leader that only this writer cannot reach causes no
 * election, so while no leader is heard, a quiet node is also dialled through one that speaks.
 */
public final class LogLine implements LinkHandler {
  /**
   * Reaches a log node through another. The first message is its {@link Network#nameOf name}. The
   * rest pass unread, so the versions are those of the {@link WriteProtocol}.
   */
  public static final Format DETOUR =
      new Format("feed-detour", WriteProtocol.SERVICE.version(), WriteProtocol.SERVICE.raises());

  /** Two signs of life have been missed. */
  static final long QUIET_MILLIS = 2 * WriteProtocol.ALIVE_MILLIS;

  /**
   * A node that lost power closes no link, and a link's own time-out is longer than a write waits.
   */
  private static final long SILENCE_MILLIS = 6 * WriteProtocol.ALIVE_MILLIS;

  /** The writer, to which a direct link and a detour are alike. */
  interface Listener {
    /** Whether a leader has spoken within {@link #QUIET_MILLIS}. */
    boolean hearsLeader();

    /** Whether writes go over this link. */
    boolean leads(Link link);

    void hear(Link link, WireReader in);

    /** May come more than once for a link. */
    void lost(Link link);
  }

  private final Loop loop;
  private final Listener listener;
  private final Network network;
  private final FormatLevel level;
  private final Address log;
  private final Redial redial;
  private @Nullable Link heardOn;
  private @Nullable Detour detour;
  private long heardAtMillis;
  private long dialledAtMillis;

  LogLine(Env env, Address log, Listener listener) {
    this.listener = listener;
    loop = env.loop();
    heardAtMillis = loop.nowMillis();
    dialledAtMillis = heardAtMillis;
    this.log = log;
    network = env.network();
    level = env.level();
    redial = new Redial(env, () -> log, WriteProtocol.SERVICE, this);
  }

  /** To be called many times a second, with all of the writer's lines. */
  void watch(long nowMillis, List<LogLine> lines) {
    // A machine that lost power closes no link, and may be back long before one times out.
    if (nowMillis - Math.max(heardAtMillis, dialledAtMillis) >= SILENCE_MILLIS) {
      dialAgain();
    }
    reviewDetour(nowMillis, lines);
  }

  /** Dials again if that is this line's direct link. */
  void replace(Link stalled) {
    if (stalled.equals(heardOn)) {
      dialAgain();
    }
  }

  void close() {
    redial.close();
    if (detour != null) {
      detour.link.close();
    }
  }

  /** A detour that failed is kept until it counts as silent, which paces the tries. */
  private void reviewDetour(long nowMillis, List<LogLine> lines) {
    if (detour != null) {
      if (nowMillis - detour.heardAtMillis >= SILENCE_MILLIS
          || (listener.hearsLeader() && !listener.leads(detour.link))) {
        closeDetour();
      }
    } else if (!listener.hearsLeader() && isQuiet(nowMillis)) {
      List<LogLine> speaking = lines.stream().filter(line -> !line.isQuiet(nowMillis)).toList();
      if (!speaking.isEmpty()) {
        detour = new Detour(speaking.get(loop.random().nextInt(speaking.size())).log);
      }
    }
  }

  private boolean isQuiet(long nowMillis) {
    return nowMillis - heardAtMillis >= QUIET_MILLIS;
  }

  private void dialAgain() {
    dialledAtMillis = loop.nowMillis();
    redial.redial();
    if (heardOn != null) {
      listener.lost(heardOn);
    }
  }

  private void closeDetour() {
    if (detour != null) {
      detour.link.close();
      listener.lost(detour.link);
      detour = null;
    }
  }

  @Override
  public void onMessage(Link link, WireReader in) {
    heardOn = link;
    heardAtMillis = loop.nowMillis();
    listener.hear(link, in);
    // A node that speaks for itself again has said on this link whether it leads.
    closeDetour();
  }

  @Override
  public void onClosed(Link link) {
    listener.lost(link);
  }

  /** The same node, reached through another. */
  private final class Detour implements LinkHandler {
    final Link link;
    long heardAtMillis = loop.nowMillis();
    private boolean heard;

    Detour(Address via) {
      // The far node has no say in the version, and is sure to have that of the level.
      link = network.connect(via, DETOUR.at(level.current()), this);
    }

    @Override
    public void onOpen(Link opened) {
      opened.send(new WireWriter().string(network.nameOf(log)));
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      heardAtMillis = loop.nowMillis();
      if (!heard) {
        // Only a new link says who leads, so the stalled one could not take the writes back.
        heard = true;
        dialAgain();
      }
      listener.hear(from, in);
    }

    @Override
    public void onClosed(Link gone) {
      listener.lost(gone);
    }
  }
}
