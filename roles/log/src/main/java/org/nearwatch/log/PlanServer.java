package org.nearwatch.log;

import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.PlanProtocol;
import org.nearwatch.feed.Runs;

/** Serves {@link PlanFollower}s, as {@link PlanProtocol} lays out. */
final class PlanServer {
  /*
   * There may be a thousand followers, and a plan of half a megabyte, on the loop and the network
   * that carry the feed. So followers are served a few at a turn, one that comes from another log
   * node gets only the changes that it missed, and whole plans leave at a set pace.
   */

  /** A fifth of a small machine's link. */
  static final int WHOLE_BYTES_A_MILLI = 20_000;

  /** Longer than between an idle log's entries, at which whole plans are sent. */
  private static final long WHOLE_BURST_MILLIS = 100;

  /** Three times within a follower's patience. */
  private static final long SAME_MILLIS = 300;

  /** A turn then holds up the feed for about a millisecond. */
  private static final int FOLLOWERS_A_TURN = 32;

  /** Two minutes at two changes a second, where a follower is away for seconds. */
  private static final int KEPT_CHANGES = 256;

  /** Several whole plans. A follower that missed more is better served with one. */
  private static final int KEPT_BYTES = 4 << 20;

  private final Loop loop;
  private final SequencedSet<Follower> followers = new LinkedHashSet<>();
  private final SequencedSet<Follower> due = new LinkedHashSet<>();
  private final SequencedSet<Follower> awaitingWhole = new LinkedHashSet<>();

  /** The latest changes, with no gap, by the version that each extends. */
  private final NavigableMap<Long, WireWriter> changes = new TreeMap<>();

  private final WireWriter same = new WireWriter();
  private final WireWriter runsMessage = new WireWriter();
  private final WireWriter whole = new WireWriter();
  private Runs runs = Runs.NONE;
  private long version;
  private long changeBytes;
  private long wholeVersion = -1;
  private long wholesSentByMillis;
  private long sameAtMillis;
  private long bytesSent;
  private boolean serving;

  PlanServer(Env env) {
    loop = env.loop();
    sameAtMillis = loop.nowMillis();
    env.network().serve(PlanProtocol.SERVICE, Follower::new);
  }

  /** Passes on the plan record that made {@code plan} out of one with the given checksum. */
  void changed(Plan plan, Tick tick, int extendedChecksum) {
    standAt(plan.version() - 1);
    WireWriter change = PlanProtocol.Reply.CHANGE.begin(new WireWriter(tick.length() + 48), plan);
    tick.write(change);
    change.i32(extendedChecksum);
    changes.put(version++, change);
    changeBytes += change.size();
    while (changes.size() > KEPT_CHANGES || changeBytes > KEPT_BYTES) {
      changeBytes -= changes.pollFirstEntry().getValue().size();
    }
    due.addAll(followers);
    serveSoon();
  }

  /**
   * Called after each entry while this node is caught up, and only then: a node that starts from an
   * old plan might throw away copies that it holds under the present one.
   */
  void confirm(Plan plan, int checksum, byte[] sealKey, Tick feedEnd, Runs itsRuns) {
    standAt(plan.version());
    long now = loop.nowMillis();
    wholesSentByMillis = Math.max(wholesSentByMillis, now - WHOLE_BURST_MILLIS);
    for (int left = FOLLOWERS_A_TURN; left > 0 && wholesSentByMillis <= now; left--) {
      Follower next = awaitingWhole.isEmpty() ? null : awaitingWhole.removeFirst();
      if (next != null && next.has < version && next.link.isWritable()) {
        next.send(whole(plan, checksum, sealKey));
        next.has = version;
        wholesSentByMillis += whole.size() / WHOLE_BYTES_A_MILLI;
      }
    }
    if (now - sameAtMillis >= SAME_MILLIS) {
      sameAtMillis = now;
      runs = itsRuns;
      runs.write(PlanProtocol.Reply.RUNS.begin(runsMessage.clear(), plan));
      PlanProtocol.Reply.SAME
          .begin(same.clear(), plan)
          .bytes(sealKey)
          .varint(version)
          .i32(checksum)
          .varint(feedEnd.endPosition())
          .i32(feedEnd.checksumAfter());
      followers.forEach(follower -> follower.owedWord = true);
      due.addAll(followers);
      serveSoon();
    }
  }

  int followers() {
    return followers.size();
  }

  long bytesSent() {
    return bytesSent;
  }

  /** A node that has copied another's state has not seen the changes that led to it. */
  private void standAt(long present) {
    if (version != present) {
      version = present;
      changes.clear();
      changeBytes = 0;
    }
  }

  private void serveSoon() {
    if (!serving && !due.isEmpty()) {
      serving = true;
      loop.schedule(1, this::serveSome);
    }
  }

  private void serveSome() {
    serving = false;
    for (int left = FOLLOWERS_A_TURN; left > 0 && !due.isEmpty(); left--) {
      due.removeFirst().serve();
    }
    serveSoon();
  }

  private WireWriter whole(Plan plan, int checksum, byte[] sealKey) {
    if (wholeVersion != plan.version()) {
      plan.write(PlanProtocol.Reply.WHOLE.begin(whole.clear(), plan).bytes(sealKey));
      whole.i32(checksum);
      wholeVersion = plan.version();
    }
    return whole;
  }

  private final class Follower implements LinkHandler {
    final Link link;
    long has;
    Runs told = Runs.NONE;
    boolean owedWord;

    Follower(Link link) {
      this.link = link;
    }

    @Override
    public void onMessage(Link from, WireReader message) {
      has = message.varlong() - 1;
      followers.add(this);
      serve();
    }

    @Override
    public void onClosed(Link closed) {
      followers.remove(this);
      due.remove(this);
      awaitingWhole.remove(this);
    }

    /** One whose link is congested is left until its next turn. */
    void serve() {
      for (var next = changes.get(has);
          next != null && link.isWritable();
          next = changes.get(has)) {
        send(next);
        has++;
      }
      if (has < version && !changes.containsKey(has)) {
        awaitingWhole.add(this);
      }
      if (owedWord && link.isWritable()) {
        if (!told.equals(runs)) {
          told = runs;
          send(runsMessage);
        }
        send(same);
      }
    }

    void send(WireWriter message) {
      link.send(message);
      bytesSent += message.size();
      owedWord = false;
    }
  }
}
