package org.nearwatch.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.ClusterKey;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;
import org.nearwatch.feed.StallDetector;
import org.nearwatch.feed.WriteProtocol;
import org.nearwatch.feed.WriteProtocol.Reply;
import org.nearwatch.log.WaitingRequests.Place;

/**
 * The writers' door to the log. On the leader it gathers their requests into an entry each tick,
 * and answers them when that entry has been applied and vouched for. Under overload, {@link
 * WriterCredit} keeps its queues short, and {@link WaitingRequests} says who goes first.
 */
final class EntryBatcher {
  /*
   * A barrier rides in an entry like any request. A leader that has been deposed without knowing it
   * can commit nothing, so it can never answer one with a stale end of the feed.
   *
   * Nothing is retried here. Whenever an entry's fate is in doubt, all are forgotten and the
   * writers are told to send again.
   */

  /** An idle leader still commits, so readers and the watchdog can tell rest from a stall. */
  private static final long HEARTBEAT_MILLIS = 75;

  /**
   * At most a tick's writes at 540,000 posts a second. Up to there they make one entry, since every
   * router and matcher pays for each. It also stays under half a region of G1, which is at least a
   * 2048th of the heap: larger arrays tripled the collector's pauses. See journal/log-cost.md.
   */
  private static final int ENTRY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 4096, 1 << 20, 3 << 19);

  /** Over a second of full ticks. It bounds what a deposed leader leaves to be truncated. */
  private static final int MAX_PROPOSED_ENTRIES = 64;

  /**
   * Without room for all that waits, so many entries share what there is. One that took it all
   * would be answered at once and followed by its like, and sending, syncing and applying would
   * take turns.
   */
  private static final int CROWDED_ENTRIES = 10;

  /** About the heap of a request's objects, so that barriers count too. */
  private static final int REQUEST_OVERHEAD_BYTES = 128;

  /** A request's count and writes are the range {@code from} to {@code to} of {@code data}. */
  private record Request(
      Writer writer,
      long atMillis,
      long id,
      byte[] head,
      byte[] data,
      int from,
      int to,
      WireWriter verdicts) {
    boolean isBarrier() {
      return data[from] == 0;
    }

    int cost() {
      return head.length + to - from + REQUEST_OVERHEAD_BYTES;
    }
  }

  private record Proposal(
      long id,
      long sinceMillis,
      long atMillis,
      List<Request> requests,
      int bytes,
      boolean isBare,
      @Nullable NodeStatus suspicion) {}

  private final EntryClock clock;
  private final Loop loop;
  private final FormatLevel level;
  private final Consensus consensus;
  private final TickLength length;
  private final DoubleSupplier strain;
  private final Rules rules;
  private final BooleanSupplier needsSealKey;
  private final Function<CheckedWrites, @Nullable String> refusals;
  private final LongSupplier feedEnd;
  private final LongSupplier forgotten;
  private final Shortfall shortfall;

  private final Set<Writer> writers = new LinkedHashSet<>();

  /** The writers that have had the runs and gaps of {@link #history}. */
  private final Set<Writer> told = new HashSet<>();

  private final WriterCredit credit = new WriterCredit();
  private final WaitingRequests<Request> waiting = new WaitingRequests<>();
  private final ArrayDeque<Proposal> proposed = new ArrayDeque<>();
  private Loop.@Nullable Timer timer;
  private History history = History.UNKNOWN;
  private long term;

  /** The id of this leader's {@link Runs run}: that of its first entry, so it is random. */
  private long run;

  private long nextId;
  private long proposedBytes;
  private long proposedAtMillis;
  private long waitMillis;
  private long refusedBusy;
  private long refusedFull;

  EntryBatcher(
      Env env,
      EntryClock clock,
      Consensus consensus,
      Settings settings,
      BooleanSupplier needsSealKey,
      Function<CheckedWrites, @Nullable String> refusals,
      LongSupplier feedEnd,
      LongSupplier forgotten,
      DoubleSupplier strain,
      Shortfall shortfall) {
    this.feedEnd = feedEnd;
    this.forgotten = forgotten;
    this.shortfall = shortfall;
    this.clock = clock;
    this.loop = env.loop();
    level = env.level();
    this.consensus = consensus;
    this.strain = strain;
    length = new TickLength(settings.get(Setting.TICK_MILLIS), loop.nowMillis());
    rules = Rules.proposed(settings);
    this.needsSealKey = needsSealKey;
    this.refusals = refusals;
    nextId = loop.random().nextLong();
    proposedAtMillis = loop.nowMillis() - HEARTBEAT_MILLIS;
    env.network().serve(WriteProtocol.SERVICE, Writer::new);
    loop.every(WriteProtocol.ALIVE_MILLIS, () -> writers.forEach(Writer::sayAlive));
  }

  /** Forgets every request, and tells the writers where things stand. */
  void restart() {
    waiting.clear();
    proposed.clear();
    told.clear();
    proposedBytes = 0;
    if (term != consensus.leadingTerm()) {
      waitMillis = 0;
      credit.begin(loop.nowMillis());
      shortfall.clear();
      run = nextId;
    }
    term = consensus.leadingTerm();
    writers.forEach(Writer::announce);
    arm();
  }

  /** Where the verdicts of a request go, if this node proposed its entry. */
  @Nullable WireWriter verdicts(long entryId, int request) {
    for (Proposal proposal : proposed) {
      if (proposal.id() == entryId) {
        return proposal.requests().get(request).verdicts();
      }
    }
    return null;
  }

  boolean hasProposed(long entryId) {
    return proposed.stream().anyMatch(each -> each.id() == entryId);
  }

  void applied(long entryId, History before, History after) {
    long endPosition = after.end();
    // Copies of a history that this entry ends may stand past the old end.
    long floor = hasSamePast(before, after) ? before.end() : endPosition;
    Proposal oldest = proposed.peekFirst();
    if (oldest == null || oldest.id() != entryId) {
      if (hasProposed(entryId)) {
        restart();
      }
      return;
    }
    boolean took = takesWrites();
    shortfall.judge(oldest.suspicion(), endPosition);
    if (took != takesWrites()) {
      restart();
      return;
    }
    boolean wasBlocked = !hasRoom();
    proposed.removeFirst();
    proposedBytes -= oldest.bytes();
    long now = loop.nowMillis();
    length.committed(now - oldest.atMillis());
    credit.answered(oldest.bytes(), oldest.isBare(), now - oldest.atMillis(), now);
    waitMillis = loop.nowMillis() - oldest.sinceMillis();
    Map<Writer, WireWriter> answers = new LinkedHashMap<>();
    for (Request request : oldest.requests()) {
      WireWriter verdicts = request.verdicts();
      if (request.isBarrier()) {
        verdicts.varint(floor);
      }
      request.writer().account.answered(request.cost(), now);
      answers
          .computeIfAbsent(
              request.writer(), _ -> new WireWriter().u8(Reply.DONE.ordinal()).varint(endPosition))
          .varint(request.id())
          .bytes(verdicts.array(), 0, verdicts.size());
    }
    tellHistory(answers.keySet(), after);
    answers.forEach(Writer::answer);
    if (wasBlocked) {
      arm();
    }
  }

  private static boolean hasSamePast(History one, History other) {
    return one.runs().equals(other.runs()) && one.gaps().equals(other.gaps());
  }

  private void tellHistory(Set<Writer> answered, History latest) {
    if (!hasSamePast(latest, history)) {
      history = latest;
      told.clear();
    }
    for (Writer writer : answered) {
      if (writers.contains(writer) && told.add(writer)) {
        WireWriter message = new WireWriter().u8(Reply.HISTORY.ordinal());
        history.runs().write(message);
        writer.link.send(message.list(history.gaps(), Losses.Gap::write));
      }
    }
  }

  /** How long the oldest request of the last entry waited here for its answer. */
  long waitMillis() {
    return waitMillis;
  }

  long waitingBytes() {
    return waiting.bytes();
  }

  long refusedBusy() {
    return refusedBusy;
  }

  long refusedFull() {
    return refusedFull;
  }

  private boolean takesWrites() {
    return term > 0 && !shortfall.isProven();
  }

  private boolean hasRoom() {
    return proposedBytes < credit.proposableBytes() && proposed.size() < MAX_PROPOSED_ENTRIES;
  }

  /** A tick is counted from the last entry, so a write that finds the log idle does not wait. */
  private void arm() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (term > 0 && hasRoom()) {
      long due = waiting.isEmpty() ? proposedAtMillis + HEARTBEAT_MILLIS : length.nextMillis();
      timer = loop.schedule(Math.max(0, due - loop.nowMillis()), this::tick);
    }
  }

  private void tick() {
    proposedAtMillis = loop.nowMillis();
    NodeStatus suspicion = shortfall.suspicion();
    do {
      propose(suspicion);
    } while (suspicion == null && !waiting.isEmpty() && hasRoom());
    length.ticked(strain.getAsDouble(), proposedAtMillis);
    arm();
  }

  private long nextEntryBytes() {
    long most = credit.proposableBytes();
    if (proposedBytes + waiting.bytes() > most) {
      return Math.min(waiting.bytes(), most / CROWDED_ENTRIES);
    }
    // Routers take ticks in turn, so what needs several entries is split evenly.
    return waiting.bytes() / Math.max(1, Math.ceilDiv(waiting.bytes(), ENTRY_BYTES));
  }

  /** Under a suspicion the requests wait, and an empty entry settles it. */
  private void propose(@Nullable NodeStatus suspicion) {
    List<Request> requests = new ArrayList<>();
    int bytes = 0;
    long sinceMillis = loop.nowMillis();
    long share = suspicion != null ? 0 : nextEntryBytes();
    while (bytes < share && (bytes == 0 || bytes + waiting.nextCost() <= ENTRY_BYTES)) {
      Request request = waiting.remove();
      bytes += request.cost();
      sinceMillis = Math.min(sinceMillis, request.atMillis());
      requests.add(request);
    }
    WireWriter entry = Entry.begin(nextId, clock.millis(), rules, bytes, level.current());
    entry.u8(Entry.Item.RUN.ordinal()).i64(run);
    long passedMillis = clock.passedMillis();
    if (level.current() >= WriteProtocol.FENCE_LEVEL) {
      entry.u8(Entry.Item.PASSED.ordinal()).varint(passedMillis);
    }
    if (needsSealKey.getAsBoolean()) {
      byte[] key = new byte[ClusterKey.SECRET_BYTES];
      loop.random().nextBytes(key);
      entry.u8(Entry.Item.SEAL_KEY.ordinal()).bytes(key);
    }
    for (Request request : requests) {
      entry.raw(request.head(), 0, request.head().length);
      entry.raw(request.data(), request.from(), request.to() - request.from());
    }
    boolean isBare = credit.proposed(proposedBytes, proposedAtMillis);
    proposedBytes += bytes;
    proposed.addLast(
        new Proposal(nextId++, sinceMillis, proposedAtMillis, requests, bytes, isBare, suspicion));
    length.proposed(bytes, proposedAtMillis);
    consensus.propose(entry.toBytes());
  }

  private final class Writer implements LinkHandler {
    final Link link;
    final WriterCredit.Account account = credit.new Account();
    private final Place place = new Place();
    private long lastId = StallDetector.NONE;
    private long granted;

    Writer(Link link) {
      this.link = link;
    }

    void sayAlive() {
      link.send(new WireWriter().u8(Reply.ALIVE.ordinal()).i64(lastId));
    }

    void announce() {
      Reply reply = takesWrites() ? Reply.LEADING : Reply.NOT_LEADING;
      WireWriter message = new WireWriter().u8(reply.ordinal()).varint(term);
      message.varint(feedEnd.getAsLong()).varint(rules.retryWindow());
      link.send(message.varint(forgotten.getAsLong()));
      granted = WriteProtocol.LEAST_CREDIT_BYTES;
    }

    void answer(WireWriter done) {
      if (granted != account.grant() && WriteProtocol.grantsCredit(link.version())) {
        granted = account.grant();
        link.send(new WireWriter().u8(Reply.CREDIT.ordinal()).varint(granted));
      }
      link.send(done);
    }

    @Override
    public void onOpen(Link opened) {
      writers.add(this);
      announce();
    }

    @Override
    public void onMessage(Link from, WireReader in) {
      if (!takesWrites()) {
        return;
      }
      long id = in.varlong();
      lastId = id;
      int current = level.current();
      var writes = new CheckedWrites(in, current, WriteProtocol.namesLevels(link.version()));
      String refusal = refusals.apply(writes);
      if (writes.neededLevel() > current) {
        // No entry may hold it until this node has applied the finalize that its writer has seen.
        link.send(new WireWriter().u8(Reply.BUSY.ordinal()).varint(id));
      } else if (refusal != null) {
        refusedFull++;
        link.send(new WireWriter().u8(Reply.DISK_FULL.ordinal()).varint(id).string(refusal));
      } else if (waiting.bytes() >= LogHeap.WAITING_BYTES) {
        // Only very many writers come to this, or ones of a release that knows no credit.
        refusedBusy++;
        link.send(new WireWriter().u8(Reply.BUSY.ordinal()).varint(id));
      } else {
        boolean wasIdle = waiting.isEmpty();
        var request =
            new Request(
                this,
                loop.nowMillis(),
                id,
                writes.head,
                in.array(),
                writes.from,
                writes.to,
                new WireWriter());
        // A barrier does not stand behind its own writer's backlog.
        Place at = writes.isEmpty() ? new Place() : place;
        waiting.add(request, request.cost(), writes.priority(), at);
        if (wasIdle) {
          arm();
        }
      }
    }

    @Override
    public void onClosed(Link closed) {
      writers.remove(this);
      told.remove(this);
    }
  }
}
