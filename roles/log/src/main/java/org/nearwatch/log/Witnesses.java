package org.nearwatch.log;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Redial;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Compares a log node's digests with those of the other log nodes, entry by entry. A digest covers
 * all entries so far, so agreement at one vouches for all before it. A digest is agreed once a
 * majority of the log has it, so no two that differ ever are.
 *
 * <pre>
 *   to whoever dials, after each entry and ten times a second:
 *     the last entry applied (none while there is no state), digest:8, the index agreed on plus 1
 *   from version 2, also before a large entry: that entry, which is committed, and nothing more
 * </pre>
 */
final class Witnesses {
  private static final int FORETELLING_VERSION = 2;

  /** Keeps the link heard while no entry comes, as in an election. */
  private static final long REPEAT_MILLIS = 100;

  /** A machine that lost power closes no link, and may be back long before one times out. */
  private static final long SILENCE_MILLIS = 10 * REPEAT_MILLIS;

  /** Ten seconds of a busy log. A node that is further behind has no readers anyway. */
  private static final int KEPT_DIGESTS = 1024;

  /** Longer than an election at a start. A node that stands still for this long is stuck. */
  private static final long STILL_MILLIS = 3000;

  private final Loop loop;
  private final IntSupplier needed;
  private final Consumer<LogPoint> heard;
  private final List<Witness> others = new ArrayList<>();
  private final Set<Link> listeners = new LinkedHashSet<>();
  private final NavigableMap<LogPoint, Long> own = new TreeMap<>();
  private long agreedIndex = -1;

  /**
   * @param needed gives how many other nodes make a majority with this one
   * @param heard runs after each word from another node, with an entry that is committed
   */
  Witnesses(
      Env env, Format service, List<Address> peers, IntSupplier needed, Consumer<LogPoint> heard) {
    this.needed = needed;
    loop = env.loop();
    this.heard = heard;
    peers.forEach(peer -> others.add(new Witness(env, service, peer)));
    env.network().serve(service, _ -> new Listener());
    loop.every(REPEAT_MILLIS, this::repeat);
  }

  /** The last entry after which a majority had the same digest as this node, or -1. */
  long agreedIndex() {
    return agreedIndex;
  }

  /** The last entry after which this one of the other nodes had the same digest, or -1. */
  long agreedIndex(Address peer) {
    return others.stream()
        .filter(each -> each.peer.equals(peer))
        .mapToLong(each -> each.sameAt)
        .max()
        .orElse(-1);
  }

  /**
   * A node whose digest differs from this one's, after an entry at which no majority agrees with
   * it.
   */
  @Nullable Address disputant() {
    return others.stream().filter(Witness::disputes).map(each -> each.peer).findAny().orElse(null);
  }

  /** How many other nodes have a state and are applying entries, so that they can be awaited. */
  long atWork() {
    return others.stream().filter(Witness::isAtWork).count();
  }

  /** Whether a majority has sided with a disputant. */
  boolean isOutvoted() {
    return others.stream().anyMatch(each -> each.disputes() && each.agreed >= each.differsAt);
  }

  /** Notes this node's digest after an entry. The only member of a log agrees with itself. */
  void testify(LogPoint point, long digest, boolean alone) {
    keep(own, point, digest);
    agreedIndex = alone ? point.index() : agreedIndex;
    others.forEach(each -> each.compare(point));
    tellAll();
  }

  /** Tells the others of a committed entry that this node is about to apply. */
  void foretell(LogPoint point) {
    WireWriter word = new WireWriter();
    point.write(word);
    for (Link link : listeners) {
      if (link.version() >= FORETELLING_VERSION) {
        link.send(word);
      }
    }
  }

  /** This node's state is gone, and with it all that it has said. */
  void withdraw() {
    own.clear();
    agreedIndex = -1;
    others.forEach(each -> each.differsAt = -1);
    others.forEach(each -> each.sameAt = -1);
    tellAll();
  }

  private void countVotes() {
    int wanted = needed.getAsInt();
    for (Witness one : others) {
      if (one.sameAt > agreedIndex
          && others.stream().filter(each -> each.sameAt >= one.sameAt).count() >= wanted) {
        agreedIndex = one.sameAt;
      }
    }
  }

  private static void keep(NavigableMap<LogPoint, Long> digests, LogPoint point, long digest) {
    digests.put(point, digest);
    if (digests.size() > KEPT_DIGESTS) {
      digests.pollFirstEntry();
    }
  }

  private void repeat() {
    tellAll();
    others.forEach(Witness::redialIfSilent);
  }

  private void tellAll() {
    WireWriter word = latest();
    listeners.forEach(link -> link.send(word));
  }

  private WireWriter latest() {
    LogPoint point = own.isEmpty() ? LogPoint.NONE : own.lastKey();
    WireWriter out = new WireWriter();
    point.write(out);
    return out.i64(own.getOrDefault(point, 0L)).varint(agreedIndex + 1);
  }

  private final class Listener implements LinkHandler {
    @Override
    public void onOpen(Link link) {
      listeners.add(link);
      link.send(latest());
    }

    @Override
    public void onMessage(Link link, WireReader in) {}

    @Override
    public void onClosed(Link link) {
      listeners.remove(link);
    }
  }

  /** What another node has said of its present state. */
  private final class Witness implements LinkHandler {
    final Address peer;
    long agreed = -1;
    long differsAt = -1;
    long sameAt = -1;

    /** By term too: a log that an operator has forced on may use an index a second time. */
    private final NavigableMap<LogPoint, Long> digests = new TreeMap<>();

    private final Redial link;
    private long heardAtMillis = loop.nowMillis();
    private long spokeAtMillis;
    private long movedAtMillis;

    Witness(Env env, Format service, Address peer) {
      this.peer = peer;
      link = new Redial(env, () -> peer, service, this);
    }

    boolean isAtWork() {
      return !digests.isEmpty()
          && loop.nowMillis() - spokeAtMillis < SILENCE_MILLIS
          && loop.nowMillis() - movedAtMillis < STILL_MILLIS;
    }

    boolean disputes() {
      return differsAt > agreedIndex;
    }

    void compare(LogPoint point) {
      Long ours = own.get(point);
      Long theirs = digests.get(point);
      if (ours == null || theirs == null) {
        return;
      }
      if (ours.equals(theirs)) {
        sameAt = Math.max(sameAt, point.index());
        countVotes();
      } else if (!disputes()) {
        differsAt = point.index();
      }
    }

    void redialIfSilent() {
      if (loop.nowMillis() - heardAtMillis >= SILENCE_MILLIS) {
        heardAtMillis = loop.nowMillis();
        link.redial();
      }
    }

    @Override
    public void onOpen(Link opened) {
      heardAtMillis = loop.nowMillis();
      forget();
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      heardAtMillis = loop.nowMillis();
      LogPoint point = LogPoint.read(in);
      if (!in.hasMore() && from.version() >= FORETELLING_VERSION) {
        heard.accept(point);
        return;
      }
      long digest = in.i64();
      agreed = in.varlong() - 1;
      if (point.index() < 0) {
        forget();
        return;
      }
      spokeAtMillis = heardAtMillis;
      movedAtMillis = digests.containsKey(point) ? movedAtMillis : heardAtMillis;
      keep(digests, point, digest);
      compare(point);
      heard.accept(point);
    }

    private void forget() {
      digests.clear();
      agreed = -1;
      differsAt = -1;
    }
  }
}
