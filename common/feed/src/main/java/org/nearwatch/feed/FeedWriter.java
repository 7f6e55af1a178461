package org.nearwatch.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Batch.Closed;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.WriteProtocol.Reply;

/**
 * Appends to the feed. It finds the leader, and resends until it has an answer or {@link
 * #GIVE_UP_MILLIS} pass. Each callback runs once, later, on the loop to which this is confined.
 *
 * <p>It leaves no more unanswered than the leader has granted. Whoever has more to write should
 * keep it while there is no {@link #credit}, since it can then still be refused or reordered.
 */
public final class FeedWriter {
  /*
   * There is a link to every log node, and a new leader announces itself, so a frozen leader costs
   * one election and no time-out. Every write carries a key, the user's or one made here, which
   * makes resending blindly safe. A request is applied whole, only one of its sendings stores
   * anything, and a batch's next request leaves only after the last was answered with no write in
   * doubt: that is why its positions rise whatever is lost or resent.
   */

  /** Room for an election and a second one, with the resending after each. */
  public static final long GIVE_UP_MILLIS = 4000;

  /** What a barrier gets when no leader answered in time. */
  public static final long NO_ANSWER = -1;

  /** Several seconds of one gateway's share of the full load, so a failover refuses nothing. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /**
   * A request that has waited so long for its turn at the leader is not sent. Otherwise an
   * overloaded log would spend all its time on requests that are given up just before their answer.
   */
  private static final long MOST_WAIT_MILLIS = GIVE_UP_MILLIS / 2;

  /**
   * Barriers leave at most this often, which is twice a tick. Each default read needs one, and a
   * message for each would be most of what the leader receives.
   */
  private static final long BARRIER_MILLIS = 10;

  private static final long URGENT_BARRIER_MILLIS = 2;

  /** How late a request may be given up, and how long a busy leader is left alone. */
  private static final long SWEEP_MILLIS = 50;

  private static final Reply[] REPLIES = Reply.values();

  private final Loop loop;
  private final FormatLevel level;
  private final Priority priority;
  private final List<LogLine> lines = new ArrayList<>();
  private final Loop.Timer sweeper;
  private final Map<Long, Request> unsent = new LinkedHashMap<>();
  private final Map<Long, Request> sent = new LinkedHashMap<>();
  private final StallDetector arrivals = new StallDetector();
  private final Pauses pauses;
  private final FeedEnd feedEnd = new FeedEnd();
  private final Doubts doubts = new Doubts();
  private final Map<Link, History> told = new HashMap<>();
  private final long ownKeyCheck;
  private Consumer<History> historyListener = _ -> {};
  private Runnable creditListener = () -> {};
  private List<Consumer<Batch>> barriers = new ArrayList<>();
  private Loop.Timer barrierTimer = () -> {};
  private @Nullable Link leader;
  private long leaderTerm;
  private long followedAtMillis;
  private long leaderHeardAtMillis;
  private boolean leaderBusy;

  /** Only a writer that asks for barriers is meant to know the end, and can tell that it slept. */
  private boolean followsEnd;

  private long lastBarrierMillis;
  private long barrierDueMillis = Long.MAX_VALUE;
  private long nextId;
  private long nextWrite;
  private Closed closed = new Closed(List.of(), Status.UNSERVED, "");
  private long queuedBytes;
  private long grant = WriteProtocol.LEAST_CREDIT_BYTES;

  /** Of the requests that have no answer, whether sent or not. */
  private long openBytes;

  private long sentBytes;
  private long position;

  /** A writer of {@link Priority#NEW} work. */
  public FeedWriter(Env env, List<Address> logs) {
    this(env, logs, Priority.NEW);
  }

  public FeedWriter(Env env, List<Address> logs, Priority priority) {
    this.priority = priority;
    loop = env.loop();
    level = env.level();
    lastBarrierMillis = loop.nowMillis() - BARRIER_MILLIS;
    pauses = new Pauses(loop.nowMillis());
    nextWrite = loop.random().nextLong();
    ownKeyCheck = Fingerprint.check(loop.random().nextInt(1 << 16), 0);
    for (Address log : logs) {
      lines.add(new LogLine(env, log, new Listener()));
    }
    sweeper = loop.every(SWEEP_MILLIS, this::sweep);
  }

  /**
   * Appends writes, of which the new ones take rising positions, and gives an outcome for each.
   * Calls that overlap in time may land in either order.
   *
   * @return false, with nothing sent and no callback to come, if too much is waiting already
   */
  public boolean append(List<Write> writes, Consumer<List<Outcome>> done) {
    if (isFull()) {
      return false;
    }
    appendAdmitted(writes, null, done);
    return true;
  }

  /**
   * The same, for a caller that has just asked {@link #isFull}. Given a {@code refusal} it stores
   * no subscribe: a retry of a stored one is still a duplicate, and any other is {@link
   * Status#REFUSED} for that reason.
   */
  public void appendAdmitted(
      List<Write> writes, @Nullable String refusal, Consumer<List<Outcome>> done) {
    begin(List.copyOf(writes), refusal, batch -> done.accept(batch.outcomes));
  }

  /**
   * The same, but only a new subscribe that falls into one of these groups is {@link
   * Status#REFUSED}. While any group is {@link #closeGroups closed}, all are, since the log's
   * answer could not tell the two apart.
   */
  public void appendOutside(
      List<Write> writes, List<Integer> full, String reason, Consumer<List<Outcome>> done) {
    begin(
        new Batch(
            List.copyOf(writes),
            closed.groups().isEmpty() ? null : reason,
            new Closed(full, Status.REFUSED, reason),
            loop.nowMillis(),
            batch -> done.accept(batch.outcomes)));
  }

  /**
   * From now on, a new subscribe that falls into one of these groups is {@link Status#UNSERVED},
   * for the reason given. Only the log can tell which do, since it picks their anchors and lanes.
   */
  public void closeGroups(List<Integer> groups, String reason) {
    closed = new Closed(List.copyOf(groups), Status.UNSERVED, reason);
  }

  /** Appends a plan record: {@code STORED}, {@code REJECTED} or {@code UNKNOWN}. */
  public void propose(PlanChange change, Consumer<Outcome> done) {
    byte[] record = change.toRecord();
    if (record.length > WriteProtocol.MAX_REQUEST_BYTES - 64) {
      throw new IllegalArgumentException("a plan change of " + record.length + " bytes is too big");
    }
    begin(List.of(new Write(record)), null, batch -> done.accept(batch.outcomes.getFirst()));
  }

  /**
   * Gives a position at or past everything committed before this call, or {@link #NO_ANSWER}. It is
   * the end of a tick. Calls that come close together share a message.
   */
  public void barrier(LongConsumer done) {
    barrier(BARRIER_MILLIS, batch -> done.accept(batch.end));
  }

  private void barrier(long gapMillis, Consumer<Batch> done) {
    long dueMillis = Math.max(loop.nowMillis(), lastBarrierMillis + gapMillis);
    if (dueMillis < barrierDueMillis) {
      barrierDueMillis = dueMillis;
      barrierTimer.cancel();
      barrierTimer = loop.schedule(Math.max(0, dueMillis - loop.nowMillis()), this::sendBarrier);
    }
    barriers.add(done);
    followsEnd = true;
  }

  /**
   * The same promise as {@link #barrier}, by where the feed ended before the barrier's own entry.
   * Nothing in that was committed before this call, and matchers have yet to get it.
   *
   * @param urgent whether it is worth a message of its own not to miss the next entry
   */
  public void floor(boolean urgent, LongConsumer done) {
    barrier(
        urgent ? URGENT_BARRIER_MILLIS : BARRIER_MILLIS,
        batch -> done.accept(Math.min(batch.floor, batch.end)));
  }

  /**
   * How many more bytes the leader would take now. While that is above 0, an append of any size
   * leaves at once. Otherwise it waits here for its turn. Barriers and plan records need none.
   */
  public long credit() {
    return grant - openBytes;
  }

  /** The {@link #credit} with nothing unanswered. It follows what the log lately took from here. */
  public long grant() {
    return grant;
  }

  /** The listener runs after the callbacks of answers, whenever they leave some {@link #credit}. */
  public void onCredit(Runnable listener) {
    creditListener = listener;
  }

  /** What these writes take of the {@link #credit}. */
  public static long bytesOf(List<Write> writes) {
    return Batch.bytesOf(writes);
  }

  /** Whether {@link #append} would refuse, for want of memory. */
  public boolean isFull() {
    return queuedBytes >= MAX_QUEUED_BYTES;
  }

  /** The wait for a leader does not count, since a new one has yet to learn its writers' needs. */
  private boolean isCrowdedOut(Request request) {
    long sinceMillis = Math.max(followedAtMillis, request.deadlineMillis - GIVE_UP_MILLIS);
    return leader != null
        && unsent.containsKey(request.id)
        && loop.nowMillis() >= sinceMillis + MOST_WAIT_MILLIS;
  }

  /**
   * Whether a write that this process first saw so long ago may have waited through a long pause of
   * it. Its caller may then have stored it by another way, so it must be refused.
   */
  public boolean mayBeAbandoned(long ageMillis) {
    return pauses.mayHaveHeld(loop.nowMillis() - ageMillis, loop.nowMillis());
  }

  private boolean mayBeAbandoned(Request request) {
    return !request.isBarrier() && pauses.mayHaveHeld(request.batch.begunMillis, loop.nowMillis());
  }

  /** The listener hears the history up to each answer's end, before that answer's callback. */
  public void onHistory(Consumer<History> listener) {
    historyListener = listener;
  }

  public FeedEnd feedEnd() {
    return feedEnd;
  }

  public long queuedBytes() {
    return queuedBytes;
  }

  public boolean hasLeader() {
    return leader != null;
  }

  /** The highest end of the feed that any answer has named. */
  public long position() {
    return position;
  }

  /** Stops for good. Callbacks that are still due never come. */
  public void close() {
    sweeper.cancel();
    lines.forEach(LogLine::close);
  }

  private void sendBarrier() {
    List<Consumer<Batch>> waiting = barriers;
    barriers = new ArrayList<>();
    lastBarrierMillis = loop.nowMillis();
    barrierDueMillis = Long.MAX_VALUE;
    begin(List.of(), null, batch -> waiting.forEach(each -> each.accept(batch)));
  }

  private void begin(List<Write> writes, @Nullable String refusal, Consumer<Batch> done) {
    begin(new Batch(writes, refusal, closed, loop.nowMillis(), done));
  }

  private void begin(Batch batch) {
    queuedBytes += batch.bytes;
    enqueueNext(batch);
  }

  private void enqueueNext(Batch batch) {
    int from = batch.outcomes.size();
    int to = from;
    int bytes = 0;
    while (to < batch.writes.size() && bytes < WriteProtocol.REQUEST_BYTES) {
      bytes += Batch.bytesOf(batch.writes.get(to++));
    }
    long id = nextId++;
    WireWriter message = new WireWriter(bytes + 32).varint(id).varint(to - from);
    long firstAttempt = nextWrite;
    for (Write write : batch.writes.subList(from, to)) {
      Outcome.Stray stray = write.stray();
      long attempt = stray == null ? nextWrite : stray.attempt();
      nextWrite++;
      message.i64(write.isKeyed() ? write.key() : Terms.mix(attempt));
      message.i64(Fingerprint.withAttempt(write.isKeyed() ? write.check() : ownKeyCheck, attempt));
      message.i64(write.digest()).bytes(write.record());
    }
    if (batch.refusal != null) {
      message.u8(1);
    } else if (!batch.closed.groups().isEmpty()
        && batch.writes.stream().anyMatch(Batch::isSubscribe)) {
      message.u8(2).list(batch.closed.groups(), (group, out) -> out.varint(group));
    }
    long deadlineMillis = loop.nowMillis() + GIVE_UP_MILLIS;
    Request request = new Request(id, batch, to, message, deadlineMillis, firstAttempt, position);
    List<WriteFence.Span> fences = WriteFence.Span.allOf(batch.writes.subList(from, to));
    if (!fences.isEmpty()) {
      message.u8(3).list(fences, WriteFence.Span::write);
    }
    request.levelAt = message.size();
    message.u8(4).varint(Write.lowestLevel(batch.writes.subList(from, to)));
    if (priority == Priority.OWED || batch.needsNoCredit()) {
      message.u8(5);
    }
    openBytes += message.size();
    if (leader != null && batch.needsNoCredit() && !mayBeAbandoned(request)) {
      send(request, leader);
    } else {
      unsent.put(id, request);
      pump();
    }
  }

  private void pump() {
    var waiting = unsent.values().iterator();
    while (leader != null && !leaderBusy && sentBytes < grant && waiting.hasNext()) {
      Request request = waiting.next();
      if (!mayBeAbandoned(request)) {
        send(request, leader);
        waiting.remove();
      }
    }
  }

  private void send(Request request, Link link) {
    request.sends++;
    sent.put(request.id, request);
    sentBytes += request.message.size();
    arrivals.sent(request.id);
    // A detour keeps the version of the level at which it was opened.
    boolean namesLevel =
        WriteProtocol.namesLevels(link.version()) || level.current() >= WriteProtocol.NAMING_LEVEL;
    link.send(request.message.array(), 0, namesLevel ? request.message.size() : request.levelAt);
  }

  /** Turns to another leader, or none, and puts what is unanswered back in line, oldest first. */
  private void follow(@Nullable Link link, long term) {
    leader = link;
    leaderTerm = term;
    followedAtMillis = loop.nowMillis();
    leaderHeardAtMillis = loop.nowMillis();
    leaderBusy = false;
    if (link != null) {
      grant =
          WriteProtocol.grantsCredit(link.version())
              ? WriteProtocol.LEAST_CREDIT_BYTES
              : WriteProtocol.MOST_CREDIT_BYTES;
    }
    arrivals.restart();
    sent.putAll(unsent);
    unsent.clear();
    unsent.putAll(sent);
    sent.clear();
    sentBytes = 0;
    pump();
    for (Request request : List.copyOf(unsent.values())) {
      if (link != null && request.batch.needsNoCredit() && !mayBeAbandoned(request)) {
        unsent.remove(request.id);
        send(request, link);
      }
    }
  }

  /** Takes a request out of line. A late answer from a former leader is as good as any. */
  private @Nullable Request take(long id) {
    Request request = sent.remove(id);
    if (request == null) {
      request = unsent.remove(id);
    } else {
      sentBytes -= request.message.size();
    }
    openBytes -= request == null ? 0 : request.message.size();
    return request;
  }

  private void offerCredit() {
    if (credit() > 0) {
      creditListener.run();
    }
  }

  private void sweep() {
    long now = loop.nowMillis();
    pauses.beat(now);
    feedEnd.beat();
    lines.forEach(line -> line.watch(now, lines));
    List<Request> all = new ArrayList<>(sent.values());
    all.addAll(unsent.values());
    boolean hasGivenUp = false;
    for (Request request : all) {
      if ((now >= request.deadlineMillis || isCrowdedOut(request) || mayBeAbandoned(request))
          && take(request.id) != null) {
        fail(request.batch, Status.UNKNOWN);
        hasGivenUp = true;
      }
    }
    leaderBusy = false;
    pump();
    if (hasGivenUp) {
      offerCredit();
    }
  }

  private void hearAnswers(Link link, WireReader in) {
    long end = in.varlong();
    // A callback may close this writer.
    while (in.hasMore() && link.isOpen()) {
      long id = in.varlong();
      int length = in.varint();
      done(link, id, end, new WireReader(in.array(), in.skip(length), length));
    }
  }

  private void done(Link link, long id, long end, WireReader in) {
    Request request = sent.containsKey(id) ? sent.get(id) : unsent.get(id);
    if (request == null) {
      return;
    }
    Batch batch = request.batch;
    List<Outcome> outcomes = new ArrayList<>();
    for (Write write : batch.writes.subList(batch.outcomes.size(), request.to)) {
      Outcome outcome = batch.readOutcome(in, write, request.isResent(), request.seen);
      boolean mayStray = outcome.status() == Status.STALE && request.isResent();
      outcomes.add(mayStray ? Outcome.stale(request.strayOf(write, outcomes.size())) : outcome);
    }
    batch.floor = request.isBarrier() ? in.varlong() : end;
    take(id);
    arrivals.answered();
    if (doubts.isContradicted(request.seen, end, outcomes)) {
      fail(batch, Status.UNKNOWN);
      return;
    }
    History history = told.get(link);
    if (history != null && end >= position) {
      historyListener.accept(new History(history.runs(), history.gaps(), end));
    }
    position = Math.max(position, end);
    feedEnd.reached(end);
    batch.end = end;
    // A retry whose attempt bits are by chance those of the first try looks like a resend, and the
    // rest of its request is passed over. Nothing was stored, so it goes again with other bits.
    if (request.isResent()
        || outcomes.stream().noneMatch(each -> each.status() == Status.UNKNOWN)) {
      batch.outcomes.addAll(outcomes);
      Status stop =
          batch.outcomes.size() < batch.writes.size() ? batch.stopAmong(outcomes.size()) : null;
      if (stop != null) {
        fail(batch, stop);
        return;
      }
    }
    if (batch.outcomes.size() < batch.writes.size()) {
      enqueueNext(batch);
    } else {
      finish(batch);
    }
  }

  private void fail(Batch batch, Status status) {
    fail(batch, new Outcome(status, 0, null));
  }

  private void fail(Batch batch, Outcome outcome) {
    while (batch.outcomes.size() < batch.writes.size()) {
      batch.outcomes.add(outcome);
    }
    batch.end = NO_ANSWER;
    finish(batch);
  }

  private void finish(Batch batch) {
    queuedBytes -= batch.bytes;
    batch.done.accept(batch);
  }

  private final class Listener implements LogLine.Listener {
    @Override
    public boolean hearsLeader() {
      return leader != null && loop.nowMillis() - leaderHeardAtMillis < LogLine.QUIET_MILLIS;
    }

    @Override
    public boolean leads(Link link) {
      return link.equals(leader);
    }

    @Override
    public void hear(Link link, WireReader in) {
      if (link.equals(leader)) {
        leaderHeardAtMillis = loop.nowMillis();
      }
      long creditBefore = credit();
      Reply reply = in.oneOf(REPLIES);
      switch (reply) {
        case ALIVE -> {
          if (link.equals(leader) && arrivals.hasStalled(in.i64(), loop.nowMillis())) {
            lines.forEach(line -> line.replace(link));
          }
        }
        case LEADING -> {
          long term = in.varlong();
          long end = in.varlong();
          int window = in.varint();
          long forgotten = in.varlong();
          // A log node closes the link of a machine that sleeps, so this comes before any write.
          if (feedEnd.announced(end, window, forgotten) && followsEnd) {
            pauses.wake();
          }
          if (term >= leaderTerm) {
            follow(link, term);
          }
        }
        case NOT_LEADING -> lost(link);
        case HISTORY -> told.put(link, new History(Runs.read(in), in.list(Losses.Gap::read), 0));
        case CREDIT -> grant = link.equals(leader) ? in.varlong() : grant;
        case DONE -> hearAnswers(link, in);
        case BUSY -> {
          Request request = take(in.varlong());
          if (request != null) {
            unsent.put(request.id, request);
            openBytes += request.message.size();
            leaderBusy = true;
          }
        }
        case DISK_FULL -> {
          long id = in.varlong();
          String cause = in.string();
          Request request = take(id);
          if (request != null && request.isResent()) {
            fail(request.batch, Status.UNKNOWN);
          } else if (request != null) {
            fail(request.batch, new Outcome(Status.DISK_FULL, 0, null, cause));
          }
        }
      }
      pump();
      // A callback may have closed this writer.
      if (link.isOpen() && (reply == Reply.DONE || credit() > creditBefore)) {
        offerCredit();
      }
    }

    @Override
    public void lost(Link link) {
      told.remove(link);
      if (link.equals(leader)) {
        follow(null, 0);
      }
    }
  }

  /** The writes of a batch from its first without an outcome up to {@code to}. */
  private static final class Request {
    final long id;
    final Batch batch;
    final int to;
    final WireWriter message;
    final long deadlineMillis;

    final long firstAttempt;

    /** How far the feed was known to go before this, or a stray that it follows, was first sent. */
    long seen;

    /** Where the message ends for a log node that takes no level. */
    int levelAt;

    boolean followsStray;
    int sends;

    Request(
        long id,
        Batch batch,
        int to,
        WireWriter message,
        long deadlineMillis,
        long firstAttempt,
        long feedEnd) {
      this.firstAttempt = firstAttempt;
      seen = feedEnd;
      for (Write write : batch.writes.subList(batch.outcomes.size(), to)) {
        Outcome.Stray stray = write.stray();
        if (stray != null) {
          followsStray = true;
          seen = Math.min(seen, stray.seen());
        }
      }
      this.id = id;
      this.batch = batch;
      this.to = to;
      this.message = message;
      this.deadlineMillis = deadlineMillis;
    }

    /** Whether the log may get its writes in another sending than the one that it answers. */
    boolean isResent() {
      return sends > 1 || followsStray;
    }

    Outcome.Stray strayOf(Write write, int index) {
      Outcome.Stray earlier = write.stray();
      return earlier == null ? new Outcome.Stray(firstAttempt + index, seen) : earlier;
    }

    boolean isBarrier() {
      return batch.writes.isEmpty();
    }
  }
}
