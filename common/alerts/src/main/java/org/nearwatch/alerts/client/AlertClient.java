package org.nearwatch.alerts.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;

/** Runs the streams of alerts of one of a gateway's threads. Confined to its loop. */
public final class AlertClient {
  /**
   * How the streams are doing.
   *
   * @param hindmost the least position of any, or the largest long
   * @param stalledShard one that has kept a stream waiting for too long, or -1
   */
  public record Outlook(long hindmost, int stalledShard) {
    static final Outlook IDLE = new Outlook(Long.MAX_VALUE, -1);
  }

  /** A stream's {@link UnparsedFrames}, and the frames that are parsed and rendered. */
  private static final int STREAM_BYTES = 2 * AlertStream.WINDOW_BYTES;

  private static final int HEAP_PART = 8;

  /** A live reader is promised each alert within this time. */
  private static final long STALLED_MILLIS = 2000;

  private final Env env;
  private final AtomicInteger allStreams;
  private final LongSupplier oldest;
  private final int mostStreams;
  private final List<AlertStream> streams = new ArrayList<>();
  private LongPredicate rest = _ -> false;
  private volatile long holesThrough;
  private Plan plan = Plan.EMPTY;
  private long feedEnd;
  private volatile long trimmed;
  private volatile Outlook outlook = Outlook.IDLE;

  /**
   * @param allStreams counts those of all the gateway's threads, which share part of its heap
   * @param oldest the position through which no log node is known to have the feed
   */
  public AlertClient(Env env, AtomicInteger allStreams, LongSupplier oldest, long heapBytes) {
    this.oldest = oldest;
    this.env = env;
    this.allStreams = allStreams;
    mostStreams = Math.clamp(heapBytes / HEAP_PART / STREAM_BYTES, 1, Integer.MAX_VALUE);
  }

  public void follow(Plan latest) {
    plan = latest;
  }

  /** The log has just said that the feed ends here. It does so several times a second. */
  public void feedEnded(long position) {
    feedEnd = position;
    long hindmost = Long.MAX_VALUE;
    int stalled = -1;
    for (AlertStream stream : streams) {
      hindmost = Math.min(hindmost, stream.known());
      AlertLine line = stream.mostStalled();
      stalled = line.stalledMillis() > STALLED_MILLIS ? line.shard() : stalled;
    }
    outlook = new Outlook(hindmost, stalled);
  }

  /** Most log nodes are up, and none has the feed up to here. Safe on any thread. */
  public void feedTrimmed(long position) {
    trimmed = position;
  }

  long trimmed() {
    return trimmed;
  }

  /** Safe on any thread. */
  public Outlook outlook() {
    return outlook;
  }

  /** Takes what tells whether the log has lately said that the feed ends at a position. */
  public void proveRestBy(LongPredicate proof) {
    rest = proof;
  }

  /** Ends every stream, since the history that they were in may be lost. */
  public void startOver() {
    plan = Plan.EMPTY;
    feedEnd = 0;
    List.copyOf(streams).forEach(stream -> stream.refuse("an operator has forced the log on"));
  }

  /** Starts a stream after a position that the feed has come to, or refuses the sink. */
  public void open(long after, Part part, AlertSink sink) {
    if (!plan.hasStore()) {
      sink.refused("the cluster has no plan yet");
    } else if (allStreams.getAndUpdate(open -> Math.min(open + 1, mostStreams)) == mostStreams) {
      sink.busy("this gateway has its limit of " + mostStreams + " streams of alerts");
    } else {
      var stream = new AlertStream(this, env, after, part, sink);
      streams.add(stream);
      stream.review();
    }
  }

  Plan plan() {
    return plan;
  }

  /** Where the last hole ends that every log node may have, or 0. Safe on any thread. */
  public void feedHasHolesThrough(long position) {
    holesThrough = position;
  }

  long holesThrough() {
    return holesThrough;
  }

  long oldest() {
    return oldest.getAsLong();
  }

  long feedEnd() {
    return feedEnd;
  }

  boolean feedRestsAt(long position) {
    return rest.test(position);
  }

  void closed(AlertStream stream) {
    streams.remove(stream);
    allStreams.decrementAndGet();
  }
}
