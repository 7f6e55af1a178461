package org.nearwatch.changes.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.nearwatch.changes.protocol.ChangeProtocol;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.delivery.CopyDirectory;

/**
 * Runs the streams of changes of one of a gateway's threads. It has links to the matchers only
 * while it has a stream, so they keep histories only then. Confined to its loop.
 */
public final class ChangeClient {
  /** How often a stream that waits looks again. Half the time between a matcher's marks. */
  private static final int REVIEW_MILLIS = 50;

  /** A page waits some 10 ms for a matcher's step, so this many keep one core rendering. */
  private static final int WIDEST_WINDOW = 32;

  /** A page, which is about half of its events until it is rendered, and a thousand laps. */
  private static final int SHARE_BYTES = Page.EVENT_BYTES;

  /** Watches take half of the heap. Streams that came when they were few hold more than this. */
  private static final int HEAP_PART = 16;

  private final Loop loop;
  private final Matchers matchers;
  private final AtomicInteger allStreams;
  private final int shares;
  private final List<ChangeStream> streams = new ArrayList<>();
  private Plan plan = Plan.EMPTY;
  private long planCompleteThrough;
  private long feedEnd;
  private volatile long served = Long.MAX_VALUE;
  private LongPredicate rest = _ -> false;

  /**
   * Starts with no stream.
   *
   * @param allStreams counts the streams of all the gateway's threads
   * @param heapBytes of which all streams together may hold a part for their readers
   */
  public ChangeClient(Env env, AtomicInteger allStreams, long heapBytes) {
    loop = env.loop();
    matchers = new Matchers(env);
    this.allStreams = allStreams;
    shares = Math.clamp(heapBytes / HEAP_PART / SHARE_BYTES, 1, Integer.MAX_VALUE);
    loop.every(REVIEW_MILLIS, this::review);
  }

  public void follow(Plan latest) {
    plan = latest;
    List.copyOf(streams).forEach(stream -> stream.follow(latest));
    relink();
  }

  /** The plan that it last heard has every change up to this position. */
  public void planIsComplete(long through) {
    planCompleteThrough = through;
  }

  /** The log has just said that the feed ends here. */
  public void feedEnded(long position) {
    feedEnd = position;
  }

  /** The position through which no reader is owed a progress. Safe on any thread. */
  public long served() {
    return served;
  }

  /** Takes the directory that the thread's watches go by. */
  public void findCopiesIn(CopyDirectory directory) {
    matchers.findCopiesIn(directory);
  }

  /** Takes what tells whether the log has lately said that the feed ends at a position. */
  public void proveRestBy(LongPredicate proof) {
    rest = proof;
  }

  /** Ends every stream, since the history that they were in may be lost. */
  public void startOver() {
    plan = Plan.EMPTY;
    planCompleteThrough = 0;
    List.copyOf(streams).forEach(stream -> stream.refuse("an operator has forced the log on"));
  }

  /**
   * Starts a stream of the matches after a position, or refuses the sink.
   *
   * @param isPresent whether the feed is known to have come to {@code after}. The stream then
   *     starts with a progress there.
   */
  public void open(long after, boolean isPresent, Part part, int everyMillis, ChangeSink sink) {
    if (plan.lanes().isEmpty()) {
      sink.refused("the cluster has no plan yet");
    } else if (allStreams.getAndUpdate(open -> Math.min(open + 1, shares)) == shares) {
      sink.busy("this gateway has its limit of " + shares + " streams of changes");
    } else {
      var stream = new ChangeStream(this, loop, matchers, plan, after, part, everyMillis, sink);
      streams.add(stream);
      relink();
      sink.started(stream);
      if (isPresent) {
        stream.announce(after);
      }
    }
  }

  /** How many pages a stream may have asked for or left unread. */
  int window() {
    return Math.clamp(shares / Math.max(1, allStreams.get()), 1, WIDEST_WINDOW);
  }

  long planCompleteThrough() {
    return planCompleteThrough;
  }

  long feedEnd() {
    return feedEnd;
  }

  boolean feedRestsAt(long position) {
    return rest.test(position);
  }

  void closed(ChangeStream stream) {
    streams.remove(stream);
    allStreams.decrementAndGet();
    relink();
  }

  private void relink() {
    matchers.use(
        streams.isEmpty()
            ? List.of()
            : plan.withRole(Role.MATCHER).stream().map(each -> each.node().address()).toList());
  }

  private void review() {
    if (!streams.isEmpty()) {
      Stream<Long> aims = streams.stream().filter(ChangeStream::isInRound).map(ChangeStream::aim);
      matchers.review(plan.groups().keySet(), ChangeProtocol.newest(aims));
    }
    List.copyOf(streams).forEach(ChangeStream::review);
    served = streams.stream().mapToLong(ChangeStream::served).min().orElse(Long.MAX_VALUE);
  }
}
