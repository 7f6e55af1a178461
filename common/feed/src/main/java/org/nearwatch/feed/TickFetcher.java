package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ReadProtocol.Reply;

/**
 * Gets single ticks from the log nodes, for a reader that follows the feed's outline and needs only
 * some ticks whole. It tries the nodes in turn, and takes only a tick whose checksum is the one
 * that the outline gave. Confined to its loop.
 */
public final class TickFetcher {
  /** Short beside the silence that it looks for. */
  private static final long WATCH_MILLIS = 50;

  private static final Reply[] REPLIES = Reply.values();

  /** Hears one outcome for each fetch. */
  public interface Listener {
    void onTick(Tick tick);

    /** No log node gave the tick, and one said that it is gone. */
    void onTrimmed(long number);
  }

  private static final class Fetch {
    final long number;
    final long end;
    final int checksum;
    int source;
    int tries;
    long waitedMillis;
    boolean saidTrimmed;

    Fetch(long number, long end, int checksum, int source) {
      this.number = number;
      this.end = end;
      this.checksum = checksum;
      this.source = source;
    }
  }

  private final List<Address> logs;
  private final Listener listener;
  private final Loop.Timer watch;
  private final List<Source> sources = new ArrayList<>();
  private final SortedMap<Long, Fetch> byEnd = new TreeMap<>();

  public TickFetcher(Env env, List<Address> logs, Listener listener) {
    this.logs = logs;
    this.listener = listener;
    for (Address log : logs) {
      sources.add(new Source(env, log, sources.size()));
    }
    watch = env.loop().every(WATCH_MILLIS, this::watch);
  }

  /**
   * Fetches the tick with this number, end and checksum.
   *
   * @param first the log node to try first
   */
  public void fetch(long number, long end, int checksumAfter, @Nullable Address first) {
    Fetch fetch = new Fetch(number, end, checksumAfter, first == null ? 0 : logs.indexOf(first));
    byEnd.put(end, fetch);
    send(fetch);
  }

  public void close() {
    watch.cancel();
    sources.forEach(source -> source.link.close());
    byEnd.clear();
  }

  private void send(Fetch fetch) {
    fetch.waitedMillis = 0;
    sources.get(fetch.source).ask(fetch);
  }

  /** Each fruitless round waits longer, so that a node that is merely slow gets its chance. */
  private long patience(Fetch fetch) {
    return FeedReader.SILENCE_MILLIS * (1 + Math.min(fetch.tries / logs.size(), 10));
  }

  /** Time is counted in turns of this timer, so that the node's own stall blames nobody. */
  private void watch() {
    sources.forEach(source -> source.muteMillis += source.owed > 0 ? WATCH_MILLIS : 0);
    for (Fetch fetch : List.copyOf(byEnd.values())) {
      fetch.waitedMillis += WATCH_MILLIS;
      if (fetch.waitedMillis > patience(fetch) || !sources.get(fetch.source).link.isOpen()) {
        tryNext(fetch);
      }
    }
  }

  private void tryNext(Fetch fetch) {
    if (++fetch.tries >= logs.size() && fetch.saidTrimmed) {
      byEnd.remove(fetch.end);
      listener.onTrimmed(fetch.number);
    } else {
      fetch.source = (fetch.source + 1) % logs.size();
      send(fetch);
    }
  }

  private final class Source implements LinkHandler {
    final Redial link;

    /** How many answers it owes, and for how long it has owed some and given none. */
    int owed;

    long muteMillis;
    private final int index;

    Source(Env env, Address log, int index) {
      this.index = index;
      link = new Redial(env, () -> log, ReadProtocol.SINGLE_TICKS, this);
    }

    /** After a power cut the old link stays open for seconds, though the node may be back. */
    void ask(Fetch fetch) {
      if (link.isOpen() && muteMillis > patience(fetch)) {
        link.redial();
      } else {
        owed++;
        link.send(new WireWriter().varint(fetch.end));
      }
    }

    @Override
    public void onOpen(Link opened) {
      owed = 0;
      muteMillis = 0;
      byEnd.values().stream()
          .filter(fetch -> fetch.source == index)
          .forEach(TickFetcher.this::send);
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      owed--;
      muteMillis = 0;
      Reply reply = in.oneOf(REPLIES);
      Fetch fetch = byEnd.get(in.varlong());
      if (fetch == null) {
        return;
      }
      Tick tick = reply == Reply.TICKS ? Tick.read(in) : null;
      if (tick != null && isWanted(tick, fetch)) {
        ReadProtocol.check(tick, false);
        byEnd.remove(fetch.end);
        listener.onTick(tick);
      } else if (fetch.source == index) {
        fetch.saidTrimmed |= reply == Reply.TRIMMED;
        // After one round of refusals the timer sets the pace.
        if (fetch.tries < logs.size()) {
          tryNext(fetch);
        }
      }
    }

    private static boolean isWanted(Tick tick, Fetch fetch) {
      return !tick.isHeartbeat()
          && tick.number() == fetch.number
          && tick.endPosition() == fetch.end
          && tick.checksumAfter() == fetch.checksum;
    }
  }
}
