package org.nearwatch.faults.history;

import java.net.URI;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Everything that one run sent and received. Any thread may add to it. */
public final class RunHistory {
  /** The floor of a read or stream that named no position. */
  public static final long DEFAULT_FLOOR = -1;

  /**
   * A 2xx for a write.
   *
   * @param sentNanos when its first attempt began
   * @param request shared by the lines that one request answered, which are added in order
   */
  public record Ack(
      ClientWrite write,
      long sentNanos,
      long atNanos,
      long request,
      String id,
      long position,
      boolean duplicate) {}

  /**
   * A read of {@code id} that was answered with a result.
   *
   * @param echo the location, keywords and k that the answer gave, with no key
   */
  public record Read(
      String id,
      long sentNanos,
      long floor,
      long since,
      ClientWrite.Subscribe echo,
      Event.Result result) {}

  /** A read that was answered with 410. */
  public record Gone(String id, long atNanos) {}

  /**
   * One connection's events. It is {@code broken} if it ended before its client was done.
   *
   * @param knownAt as of here the client said that it held every result, or 0
   */
  public record Stream(
      URI gateway,
      List<String> ids,
      long sentNanos,
      long closedNanos,
      long floor,
      long knownAt,
      List<Event> events,
      boolean broken) {}

  /**
   * A stream that its client dropped for silence. It is also among the streams, as a broken one.
   *
   * @param openedNanos when the client first asked for these subscriptions
   * @param position the last that the client had seen, or else its floor
   * @param untilNanos when a new connection brought a later position, or the client left
   * @param healthy whether the gateway kept answering that it was healthy meanwhile
   */
  public record Silence(
      URI gateway,
      long openedNanos,
      long position,
      long droppedNanos,
      long untilNanos,
      boolean healthy) {}

  /** An answer of {@code /v1/cluster} that said {@code healthy}. */
  public record Healthy(URI gateway, long sentNanos, long atNanos) {}

  /** One connection to {@code /v1/changes}. Its changes are deltas. */
  public record Changes(int part, long after, List<Event> events) {}

  /** This run's writes as the feed listed them in {@code (after, through]}. */
  public record FeedPage(long after, long through, List<Stored> writes) {}

  /** A feed line. {@code id} is the post's or the subscription's. */
  public record Stored(long position, String id, ClientWrite write) {}

  /** A feed line that removes the post at position {@code post}. */
  public record Removal(long position, String id, long post, String reason) {}

  /** A read of the live post with an id, which found one at a position, or none at 0. */
  public record Lookup(
      String id, long sentNanos, long atNanos, long position, ClientWrite.@Nullable Post post) {}

  /** The cluster said that it had rebuilt a group from its store, under a fresh id. */
  public record Rebuild(long position, int group, int fresh) {}

  /** The part of the map that holds all of a group's subscriptions. */
  public record Area(GridPoint southWest, GridPoint northEast) {
    public boolean contains(GridPoint at) {
      return at.latE7() >= southWest.latE7()
          && at.latE7() <= northEast.latE7()
          && at.lonE7() >= southWest.lonE7()
          && at.lonE7() <= northEast.lonE7();
    }
  }

  private final Instant began = Instant.now();
  private final long beganNanos = System.nanoTime();

  public final Collection<Ack> acks = new ConcurrentLinkedQueue<>();
  public final Collection<Read> reads = new ConcurrentLinkedQueue<>();
  public final Collection<Gone> gone = new ConcurrentLinkedQueue<>();
  public final Collection<Stream> streams = new ConcurrentLinkedQueue<>();
  public final Collection<Changes> changes = new ConcurrentLinkedQueue<>();
  public final Collection<Silence> silences = new ConcurrentLinkedQueue<>();
  public final Collection<Healthy> healthy = new ConcurrentLinkedQueue<>();
  public final Collection<FeedPage> feed = new ConcurrentLinkedQueue<>();
  public final Collection<Removal> removals = new ConcurrentLinkedQueue<>();
  public final Collection<Lookup> lookups = new ConcurrentLinkedQueue<>();

  public final Set<Rebuild> rebuilds = ConcurrentHashMap.newKeySet();

  /** The area of each group that the plan was seen to have. */
  public final Map<Integer, Area> areas = new ConcurrentHashMap<>();

  /** The puts and withdrawals of which an answer said that they had removed a post. */
  public final Set<ClientWrite> removers = ConcurrentHashMap.newKeySet();

  /** Writes that were sent and are not yet acknowledged. They may or may not be stored. */
  public final Set<ClientWrite> pending = ConcurrentHashMap.newKeySet();

  /** Writes of which some attempt got 503 or no answer. A 429 says that nothing was stored. */
  public final Set<ClientWrite> doubtful = ConcurrentHashMap.newKeySet();

  /** The status that each post or subscribe got when it was sent again with other content. */
  public final Collection<Integer> conflicts = new ConcurrentLinkedQueue<>();

  /** Attempts to write that got 429, 503 or no answer. A fault may cause these. */
  public final Collection<FailedWrite> failedWrites = new ConcurrentLinkedQueue<>();

  /** One of those. Its status is 0 if it got no answer. */
  public record FailedWrite(long sentNanos, int status, String why) {}

  /** Reads and streams that got 429, 503 or no answer. A fault may cause these too. */
  public final Collection<String> failedReads = new ConcurrentLinkedQueue<>();

  /** Answers that the API allows at no time. */
  public final Collection<String> surprises = new ConcurrentLinkedQueue<>();

  /** For setting a moment beside the time of a fault. */
  public Instant timeOfDay(long nanos) {
    return began.plusNanos(nanos - beganNanos).truncatedTo(ChronoUnit.MILLIS);
  }
}
