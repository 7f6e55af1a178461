package org.nearwatch.sim;

import static org.nearwatch.sim.Promise.PROGRESS_IS_TRUE;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.gateway.ChangeStream;
import org.nearwatch.changes.protocol.Cause;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.GatewayNode;

/**
 * A backend that follows one part of all changes, and holds each event to the brute force. It
 * resumes on any gateway. While it is fickle it also stalls, stays away, and goes back in time.
 */
final class Notifier {
  private static final int LOOK_MILLIS = 100;

  private record Match(long subscription, long post) {}

  private final Cluster cluster;
  private final Feed feed;
  private final Trace trace;
  private final Dice dice;
  private final Part part;
  private final List<Subscription> own = new ArrayList<>();

  /** All that any connection has been sent since it began, or last went back in time. */
  private final Set<Match> told = new HashSet<>();

  private long toldAfter = GatewayNode.NEWEST;
  private Connection connection;
  private @Nullable Cause lastCause;
  private boolean fickle = true;
  private boolean hasLeft;
  private long stored = GatewayNode.NEWEST;

  /** It must be made before the first subscription. */
  Notifier(Simulation simulation, Dice dice, Part part) {
    this(simulation, dice, part, /* waits= */ false);
  }

  /** If it {@code waits}, it reads nothing until it is told to {@link #begin}. */
  Notifier(Simulation simulation, Dice dice, Part part, boolean waits) {
    this(simulation.cluster, simulation.feed, simulation.trace, dice, part, waits);
  }

  Notifier(Cluster cluster, Feed feed, Trace trace, Dice dice, Part part) {
    this(cluster, feed, trace, dice, part, /* waits= */ false);
  }

  private Notifier(Cluster cluster, Feed feed, Trace trace, Dice dice, Part part, boolean waits) {
    this.cluster = cluster;
    this.feed = feed;
    this.trace = trace;
    this.dice = dice;
    this.part = part;
    feed.onWrite(
        (record, position) -> {
          if (RecordKind.SUBSCRIBE.isAt(record, 0) && part.has(position)) {
            own.add(feed.subscription(position));
          }
        });
    if (!waits) {
      begin();
    }
  }

  void begin() {
    connection = new Connection(stored);
    cluster.world.after(LOOK_MILLIS, this::look);
  }

  /** For good. */
  void leave() {
    hasLeft = true;
    connection.close();
  }

  void setFickle(boolean value) {
    fickle = value;
  }

  /** Its last progress. */
  long progress() {
    return stored;
  }

  /** Reads again from the start, as one that has been away since. */
  void startOver() {
    connection.close();
    told.clear();
    stored = 0;
    toldAfter = 0;
  }

  /** That of the match that it was sent last. */
  @Nullable Cause lastCause() {
    return lastCause;
  }

  /** How many different matches it has been sent. */
  int matchesTold() {
    return told.size();
  }

  private void look() {
    if (hasLeft) {
      return;
    }
    if (!fickle || dice.oneIn(10)) {
      connection.setStalled(fickle && dice.oneIn(5));
    }
    int awayMillis = 0;
    if (connection.isLost()) {
      connection.close();
      connection = new Connection(stored);
    } else if (fickle && dice.oneIn(60)) {
      connection.close();
      if (dice.oneIn(3)) {
        stored = feed.start() + dice.below((int) (feed.end() - feed.start()) + 1);
        toldAfter = stored;
        told.clear();
      }
      awayMillis = dice.anyScale(3000);
    }
    cluster.world.after(LOOK_MILLIS + awayMillis, this::look);
  }

  private static boolean has(Subscription subscription, long position, long post) {
    return subscription.key.position() <= position
        && Arrays.stream(subscription.resultAt(position)).anyMatch(each -> each == post);
  }

  /** A post without its expiry, and without what it says of earlier versions. */
  private byte[] contentAt(long position) {
    byte[] post = feed.record(position);
    return Records.post(
        Records.latE7(post, 0),
        Records.lonE7(post, 0),
        Arrays.copyOfRange(post, Records.wordsFrom(post, 0), Records.wordsTo(post, 0)),
        new PostFacts(false, PostFacts.NEVER, "", PostFacts.of(post, 0).attributes()),
        Arrays.copyOfRange(post, Records.bodyFrom(post, 0), post.length));
  }

  private final class Connection implements ChangeSink {
    private final NodeSpec node = dice.any(cluster.all(Role.GATEWAY));
    private final GatewayNode gateway = cluster.gateway(node);
    private final Set<Match> sent = new HashSet<>();
    private ChangeStream stream;
    private long after;
    private long position;
    private long lastProgress;
    private boolean closed;
    private boolean stalled;
    private int unread;

    Connection(long after) {
      this.after = after;
      position = after == GatewayNode.NEWEST ? feed.shown() : after;
      int everyMillis = dice.of(0, 200, 1000);
      cluster.changes(node, after, part, everyMillis, this);
    }

    boolean isLost() {
      return closed || !cluster.isRunning(node, gateway);
    }

    void close() {
      closed = true;
      if (stream != null) {
        gateway.loop().execute(stream::close);
      }
    }

    void setStalled(boolean value) {
      stalled = value;
      for (; !stalled && unread > 0; unread--) {
        gateway.loop().execute(stream::taken);
      }
    }

    @Override
    public void started(ChangeStream started) {
      stream = started;
      if (closed) {
        close();
      }
    }

    @Override
    public void changes(Page page) {
      advance(page.position());
      page.forEach(change -> check(change));
    }

    private void check(Page.Change change) {
      SubscriptionKey key = change.key();
      long[] order = change.order();
      List<SharedPost> added = change.added();
      trace.count("changes: change");
      Subscription subscription = feed.subscription(key.position());
      RESULTS_ARE_EXACT.require(
          subscription != null && subscription.key.equals(key) && part.has(key.position()),
          () -> key + " is not of " + part);
      feed.checkResult(RESULTS_ARE_EXACT, subscription, position, order);
      feed.checkBodies(added);
      for (int i = 0; i < added.size(); i++) {
        SharedPost post = added.get(i);
        RESULTS_ARE_EXACT.require(
            (post.position() > after || subscription.hasSpares())
                && Arrays.stream(order).anyMatch(at -> at == post.position()),
            () -> subscription + " has no new match " + post.position());
        boolean first = sent.add(new Match(key.position(), post.position()));
        checkDistance(
            subscription, post, change.ranks().isEmpty() ? null : change.ranks().getDouble(i));
        trace.count(first ? "changes: match" : "changes: match again");
        checkCause(subscription, post, change.causes().get(i), first);
        lastCause = change.causes().get(i);
        told.add(new Match(key.position(), post.position()));
      }

      requireSent(RESULTS_ARE_EXACT, subscription);
    }

    /** With no rank, a gateway measures from the first pin. */
    private void checkDistance(Subscription subscription, SharedPost post, @Nullable Double rank) {
      RESULTS_ARE_EXACT.require(
          rank == null
              ? subscription.versionAt(position) == subscription.key.position()
              : Math.abs(
                      Sphere.meters(rank)
                          - Sphere.meters(
                              subscription.searchAt(position).rank(feed.post(post.position()))))
                  < 0.001,
          () -> "%s has %d at the rank %s".formatted(subscription, post.position(), rank));
    }

    /** No alert is lost: a post that has been a match ever since it was posted is news. */
    private void checkCause(
        Subscription subscription, SharedPost post, Cause cause, boolean first) {
      long at = post.position();
      trace.count("changes: " + cause);
      PostFacts.Origin origin = PostFacts.origin(post.record());
      long newsAt = origin == null ? at : origin.position();
      RESULTS_ARE_EXACT.require(
          Arrays.equals(
              contentAt(newsAt), contentAt(origin == null ? at : feed.post(at).sent.position)),
          () -> "%d passes for %d with another expiry".formatted(at, newsAt));
      if (origin == null
          && (at < subscription.versionAt(position) || at < subscription.naps.hideBefore(position))
          && at <= Math.max(after, lastProgress)
          && after != GatewayNode.NEWEST
          && at > subscription.key.position()) {
        trace.count(
            "changes: old match after a "
                + (at < subscription.versionAt(position) ? "revision" : "sleep"));
        RESULTS_ARE_EXACT.require(
            cause == Cause.MOVED_UP,
            () -> "%s got the old %d at %d as %s".formatted(subscription, at, position, cause));
      }
      boolean replaced = PostFacts.replaces(feed.record(newsAt), 0);
      boolean isYounger = newsAt > subscription.key.position();
      long heldFrom = Math.max(at, subscription.versionAt(position));
      RESULTS_ARE_EXACT.require(
          cause == Cause.MOVED_UP
              ? !(first
                  && isYounger
                  && newsAt
                      > (origin == null && heldFrom == at ? after : Math.max(after, lastProgress))
                  && (PostFacts.reworded(post.record()) == null
                      || wasOwed(subscription, newsAt, at))
                  && LongStream.rangeClosed(heldFrom, position)
                      .allMatch(p -> has(subscription, p, at)))
              : isYounger
                  && (origin == null || newsAt > after)
                  && (cause == Cause.EDITED) == replaced,
          () -> "%s got %d at %d as %s".formatted(subscription, at, position, cause));
    }

    /** Whether a post stayed in a result until it was reworded, and this reader was not told. */
    private boolean wasOwed(Subscription subscription, long post, long rewordedAt) {
      return !told.contains(new Match(subscription.key.position(), post))
          && LongStream.range(post, rewordedAt - 1).allMatch(p -> has(subscription, p, post));
    }

    @Override
    public void progress(long at) {
      advance(at);
      trace.count("changes: progress");
      lastProgress = at;
      after = after == GatewayNode.NEWEST ? at : after;
      toldAfter = toldAfter == GatewayNode.NEWEST && !closed ? at : toldAfter;
      for (Subscription each : own) {

        if (each.key.position() <= at && at < each.lostAt() && !each.hasEndedBy(at)) {
          requireSent(PROGRESS_IS_TRUE, each);
        }
      }
      stored = closed ? stored : at;
    }

    private void requireSent(Promise promise, Subscription subscription) {
      for (long post : subscription.resultAt(position)) {
        Match match = new Match(subscription.key.position(), post);
        promise.require(
            subscription.hasSpares()
                ? closed
                    || toldAfter == GatewayNode.NEWEST
                    || told.contains(match)
                    || has(subscription, toldAfter, post)
                : post <= after || sent.contains(match),
            () -> "%s has %d at %d, and it was not sent".formatted(subscription, post, position));
        promise.require(
            !subscription.hasSpares()
                || closed
                || after == GatewayNode.NEWEST
                || sent.contains(match)
                || has(subscription, after, post),
            () ->
                "%s gained %d after %d, and this connection did not send it"
                    .formatted(subscription, post, after));
      }
    }

    private void advance(long at) {
      feed.show(at, position);
      position = at;
      unread++;
      setStalled(stalled);
    }

    @Override
    public void refused(String reason) {
      closed = true;
    }
  }
}
