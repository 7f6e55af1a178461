package org.nearwatch.delivery.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.CopyDirectory;
import org.nearwatch.delivery.DeliveryLimits;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.Lags;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.Watching;

/**
 * Reads and watches subscriptions, wherever their groups are. Confined to one loop. No callback or
 * sink is ever called from inside the call that passed it in.
 */
public final class DeliveryClient implements CopyDirectory {
  /** A twentieth of the 2 s that a result may be behind. */
  private static final int REVIEW_MILLIS = 100;

  private final Loop loop;
  private final Inbox inbox;
  private final ClientTally tally;
  private final Directory directory;
  private final Streams streams;
  private final FeedClock clock;
  private final Loop.Timer passes;
  private final Loop.Timer reviews;
  private long served;
  private LongConsumer onServed = _ -> {};

  /**
   * A client with the default limits.
   *
   * @param seat this client's number; clients with consecutive numbers prefer different copies
   */
  public DeliveryClient(Env env, int seat) {
    this(env, seat, DeliveryLimits.DEFAULT);
  }

  /** A client that holds no more than {@code limits}. */
  public DeliveryClient(Env env, int seat, DeliveryLimits limits) {
    this(new Trunks(env).own(), seat, limits, new AtomicInteger());
  }

  /** One of several clients, each on its own loop, that count their watches together. */
  public DeliveryClient(
      Trunks.Berth berth, int seat, DeliveryLimits limits, AtomicInteger watches) {
    Env env = berth.env;
    inbox = berth.inbox;
    loop = env.loop();
    tally = new ClientTally(limits, watches);
    streams = new Streams(loop, inbox, tally);
    directory = new Directory(env, seat, tally, streams.scheduler::afterTurns);
    clock = new FeedClock(loop.nowMillis());
    passes = loop.every(Directory.PASS_MILLIS, this::pass);
    reviews = loop.every(REVIEW_MILLIS, this::review);
  }

  /**
   * Takes a newer plan. An older one is ignored. After a leap, all that a client has heard may be
   * lost, so it must be closed and replaced.
   */
  public void follow(Plan plan) {
    directory.follow(plan);
  }

  /** The highest position that any matcher has reported. */
  public long position() {
    return directory.highest();
  }

  /**
   * The position through which, at the last review, every group could be read here and every stream
   * whose reader keeps up had shown its results.
   */
  public long served() {
    return served;
  }

  /** Has each review tell that position. */
  public void onServed(LongConsumer listener) {
    onServed = listener;
  }

  /** Notes that the feed has reached a position, which may be news to every matcher. */
  public void committed(long position) {
    directory.committed(position);
  }

  /**
   * Notes that the feed went no further than a position when the log was asked. Streams repeat
   * their progress only while such answers show that the feed rests.
   */
  public void feedEnded(long position, long askedAtMillis) {
    directory.feedEnded(position, askedAtMillis);
  }

  /** Whether a recent one of those answers shows that the feed goes no further than a position. */
  public boolean feedRestsAt(long position) {
    return directory.feedRestsAt(position, loop.nowMillis());
  }

  /** Notes for what share of its time the loop has lately had work, from 0 to 1. */
  public void loopWasBusy(double share) {
    streams.scheduler.linger.loopWasBusy(share);
  }

  /** How long a stream's news waits for more just now. */
  public int lingerMillis() {
    return streams.scheduler.linger.millis();
  }

  /** How far the copies were behind the feed at the last review. */
  public Lags lags() {
    return directory.lags();
  }

  /** The position that a copy of every group has reached, but for those long out of service. */
  public long matched() {
    return directory.matched();
  }

  /** How many of the plan's groups have no copy on offer, and so cannot be read. */
  public int groupsWithoutCopy() {
    return directory.groupsWithoutCopy();
  }

  /** The groups of which each matcher offers a live copy, or did within the last second. */
  public Map<String, int[]> offers() {
    return directory.offers();
  }

  @Override
  public List<CopyDirectory.Entry> copiesOf(int group) {
    return directory.copiesOf(group);
  }

  /** False while some group of the plan has had no copy that speaks for a second. */
  public boolean reachesEveryGroup() {
    return directory.reachesEveryGroup();
  }

  /** Reads a result at or past both {@code minPosition} and the key's own position. */
  public void read(
      SubscriptionKey key, long minPosition, long timeoutNanos, Consumer<ReadOutcome> callback) {
    if (tally.reads >= tally.limits.reads()) {
      String reason = tally.reads + " reads are waiting on this gateway, which is its limit";
      loop.execute(() -> callback.accept(new ReadOutcome.Unavailable(reason)));
      return;
    }
    long timeoutMillis = Math.max(0, Math.ceilDiv(timeoutNanos, 1_000_000));
    long floor = Math.max(minPosition, directory.leaptTo());
    directory.attach(new Read(key, floor, timeoutMillis, loop, tally, callback));
  }

  /** Whether a stream of this many subscriptions fits under the limit. */
  public boolean hasRoomFor(int subscriptions) {
    return subscriptions <= tally.limits.watches() - tally.watches.get();
  }

  /**
   * Starts a stream. Ask {@link #hasRoomFor} first, to refuse before answering: a stream that does
   * not fit hears only {@link EventSink#refused}.
   */
  public WatchStream watch(Watching request, EventSink sink) {
    if (hasRoomFor(request.keys().size())) {
      WatchStream stream = new WatchStream(request, sink, directory, streams, tally);
      stream.wake();
      return stream;
    }
    String reason =
        "this gateway watches %d subscriptions, and %d more would pass its limit of %d"
            .formatted(tally.watches.get(), request.keys().size(), tally.limits.watches());
    Watching nothing = new Watching(List.of(), 0, 0, false, 0);
    WatchStream stream = new WatchStream(nothing, sink, directory, streams, tally);
    loop.execute(() -> stream.refuse(reason));
    return stream;
  }

  /** The figures that add up over a gateway's clients. */
  public Map<String, Long> counts() {
    return new TreeMap<>(
        Map.of(
            "streams", (long) streams.size(),
            "streams_waiting", (long) streams.unsettled(),
            "reads_waiting", (long) tally.reads,
            "unsent_result_bytes", tally.unsentBytes,
            "kept_result_bytes", tally.keptBytes,
            "changes_received_total", tally.changes,
            "events_sent_total", tally.events,
            "stream_writes_total", tally.writes,
            "copy_switches_total", tally.switches,
            "streams_parked_total", tally.sheddings));
  }

  /** Adds the figures that are the same for all of a gateway's clients. */
  public void report(NodeStatus.Builder status) {
    status.figure("watches", tally.watches.get());
    status.figure("slowest_copy_lag_millis", lags().slowestCopy());
    status.figure("slowest_group_lag_millis", lags().slowestGroup());
    status.figure("median_group_lag_millis", lags().medianGroup());
    status.figure("groups_without_copy", directory.groupsWithoutCopy());
  }

  /** Refuses every stream, and closes every link. Reads in progress run out of time. */
  public void close() {
    passes.cancel();
    reviews.cancel();
    streams.all().forEach(stream -> stream.refuse("this gateway is starting its streams anew"));
    directory.close();
  }

  private void pass() {
    inbox.drain();
    directory.pass();
    streams.scheduler.reviewWaking();
  }

  private void review() {
    inbox.drain();
    clock.note(directory.feedEnd(), loop.nowMillis());
    directory.review(clock);
    long received = directory.served();
    streams.scheduler.framesCame(streams.size() == 0 ? 0 : tally.framesOfResults, REVIEW_MILLIS);
    tally.framesOfResults = 0;
    streams.scheduler.linger.review(tally.writes, loop.nowMillis());
    streams.scheduler.afterLingering(
        () -> {
          served = Math.min(received, streams.reviewServed());
          onServed.accept(served);
        });
  }
}
