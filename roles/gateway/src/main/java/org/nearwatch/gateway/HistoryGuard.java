package org.nearwatch.gateway;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.History;
import org.nearwatch.feed.Runs;

/**
 * Judges whether the positions and ids that clients bring are of this feed's {@link History}. The
 * public methods are safe on any thread. See journal/runs-of-the-log.md.
 */
public final class HistoryGuard implements Seal.Origins {
  /*
   * What clients know as a run is a Wrap of three numbers from the leader's last answer: the newest
   * run, the feed's end, and the run that this end is in. The first bounds the client's position,
   * which may be later than that answer. If a leader has changed meanwhile, a sound position fails
   * that test, which costs only a resend. The other two are a fact that the client cannot have made
   * up, so only they, and ids, count as proof of a loss.
   *
   * What lies past the end of the known history may only be new. It is judged after a barrier.
   */

  /** How far the log has been asked since a request came. */
  public enum Asked {
    NOT_YET,
    ANSWERED,
    UNANSWERED
  }

  /**
   * Where a read or a stream is to begin.
   *
   * @param least a position, or {@link GatewayNode#NEWEST}
   * @param afresh the client's positions were set aside, so lower ones may follow
   */
  public record Start(long least, long knownAt, boolean afresh) {}

  /** What has happened since a run was given out. */
  public enum Since {
    /** So nothing that has been acknowledged meanwhile can be lost. */
    SAME_LEADER,
    /** The feed has all that it had then. It may lack what the old leader took afterwards. */
    NEW_LEADER,
    LOST
  }

  private record Issued(History history, String run) {}

  private static final Start AFRESH = new Start(GatewayNode.NEWEST, 0, true);

  private final Problem unsure =
      Problem.unavailable("this gateway must first ask the log which history that is of");
  private final Loop loop;
  private final FeedWriter writer;
  private final Runnable startOver;
  final LostHistory lost = new LostHistory();

  /** Ids' tags that the log has been asked about. They are sealed, so there is one to a run. */
  private final Set<Integer> settled = ConcurrentHashMap.newKeySet();

  private final Set<Integer> asking = ConcurrentHashMap.newKeySet();
  private volatile History history = History.UNKNOWN;
  private volatile @Nullable Wrap wrap;
  private volatile @Nullable Issued issued;

  /** {@code startOver} runs if what this gateway has itself been told turns out to be lost. */
  HistoryGuard(Loop loop, FeedWriter writer, Runnable startOver) {
    this.loop = loop;
    this.writer = writer;
    this.startOver = startOver;
    writer.onHistory(this::follow);
  }

  /** Takes the cluster's secret, and gives the seal for its ids. */
  Seal unlock(byte[] secret) {
    wrap = new Wrap(secret, "nearwatch run");
    return new Seal(secret, this);
  }

  /** What a client is to keep beside its position; null until the log has answered. */
  public @Nullable String run() {
    History now = history;
    Issued last = issued;
    Wrap key = wrap;
    if (key == null || now.end() < 0) {
      return null;
    }
    if (last == null || !last.history().equals(now)) {
      var plain = new WireWriter(Wrap.PLAIN_BYTES).i64(now.runs().last());
      last =
          new Issued(
              now, Resume.PREFIX + key.seal(plain.i64(now.end()).i64(now.runs().at(now.end()))));
      issued = last;
    }
    return last.run();
  }

  long leaptTo() {
    return history.leaptTo();
  }

  Runs runs() {
    return history.runs();
  }

  /** Whether the runs up to a position are known, so that ids and a run for it can be given out. */
  public boolean knowsThrough(long position) {
    return position <= history.end();
  }

  /**
   * Does work that judges ids or positions, here and now. If that needs a newer word from the log,
   * it does the work again on {@code later}, where it may also throw its problem.
   */
  public void attempt(Executor later, Consumer<Asked> work) {
    attempt(later, work, Asked.NOT_YET);
  }

  private void attempt(Executor later, Consumer<Asked> work, Asked asked) {
    try {
      work.accept(asked);
    } catch (Problem problem) {
      if (!problem.equals(unsure) || asked == Asked.UNANSWERED) {
        throw problem;
      }
      ask(answer -> later.execute(() -> attempt(later, work, answer)));
    }
  }

  /** Brings the known history up to the present, and says on the node's loop how that went. */
  public void ask(Consumer<Asked> done) {
    loop.execute(
        () -> {
          if (writer.hasLeader() || history.end() < 0) {
            writer.barrier(
                end ->
                    done.accept(end == FeedWriter.NO_ANSWER ? Asked.UNANSWERED : Asked.ANSWERED));
          } else {
            done.accept(Asked.UNANSWERED);
          }
        });
  }

  /** For a read or a watch. Call it within {@link #attempt}. */
  public Start start(Resume resume, Asked asked) {
    long seen = Math.max(resume.position(), resume.knownAt());
    Start wanted = new Start(resume.position(), resume.knownAt(), false);
    Start whole = new Start(resume.knownAt() == 0 ? resume.position() : seen, 0, false);
    if (resume.run() == null) {
      return mayBeLost(resume.knownAt(), asked) ? whole : wanted;
    }
    // A client that names no last position may hold results from anywhere in its run.
    boolean openEnded = resume.position() == GatewayNode.NEWEST && resume.knownAt() > 0;
    if (hasLeft(resume.run(), seen, openEnded, asked)) {
      return AFRESH;
    }
    return asked == Asked.UNANSWERED ? whole : wanted;
  }

  /** Whether a reader must not go on after a position. Call it within {@link #attempt}. */
  public boolean isLost(Resume resume, Asked asked) {
    if (resume.run() == null) {
      return mayBeLost(resume.position(), asked);
    }
    if (asked == Asked.UNANSWERED) {
      throw unsure;
    }
    return hasLeft(resume.run(), resume.position(), /* openEnded= */ false, asked);
  }

  /** For a writer. Call it once the log has answered something that was sent after the run came. */
  public Since since(String run) {
    if (!hasLeft(run, 0, /* openEnded= */ true, Asked.ANSWERED)) {
      return Since.SAME_LEADER;
    }
    return hasLeft(run, 0, /* openEnded= */ false, Asked.ANSWERED) ? Since.LOST : Since.NEW_LEADER;
  }

  /** Of a position that came with no run. Once one client has proved a loss, any may be of it. */
  private boolean mayBeLost(long position, Asked asked) {
    return (position > 0 && lost.isProven(history)) || isPastTheEnd(position, asked);
  }

  private boolean isPastTheEnd(long position, Asked asked) {
    boolean past = position > 0 && !knowsThrough(position);
    if (past && asked == Asked.NOT_YET) {
      throw unsure;
    }
    return past && asked == Asked.ANSWERED;
  }

  /** Whether this feed may have parted from the client's before the client's position. */
  private boolean hasLeft(String run, long position, boolean openEnded, Asked asked) {
    History now = history;
    Wrap key = wrap;
    if (key == null) {
      throw unsure;
    }
    WireReader in = key.open(run.substring(Resume.PREFIX.length()));
    if (in == null) {
      return true;
    }
    long runEnd = now.runs().endOf(in.i64());
    long proven = in.i64();
    long seen = Math.max(position, proven);
    if (asked != Asked.ANSWERED && (runEnd < 0 || seen > now.end())) {
      // With no leader, the newest run that is known is still the best guess at the present.
      if (asked == Asked.UNANSWERED && runEnd == Long.MAX_VALUE) {
        return false;
      }
      throw unsure;
    }
    if (!now.has(in.i64(), proven)) {
      lost.proven(proven, now);
      return true;
    }
    return (openEnded ? Long.MAX_VALUE : seen) > runEnd || seen > now.end() || now.isInGap(seen);
  }

  @Override
  public long runAt(long position) {
    return history.runs().at(position);
  }

  @Override
  public boolean isLost(long position, int tag) {
    boolean wasAsked = settled.contains(tag);
    History now = history;
    // The plan answers for an id in a gap, whose position is never given out again.
    if (now.end() >= 0 && (tag == Seal.tagOf(now.runs().at(position)) || now.isInGap(position))) {
      return false;
    }
    if (position > now.end() && !wasAsked) {
      settle(tag);
      throw unsure;
    }
    lost.proven(position, now);
    return true;
  }

  /** A run that had issued an id before a barrier is in the history by then, or never will be. */
  private void settle(int tag) {
    if (asking.add(tag)) {
      ask(
          asked -> {
            if (asked == Asked.ANSWERED) {
              settled.add(tag);
            }
            asking.remove(tag);
          });
    }
  }

  private void follow(History next) {
    History last = history;
    history = next;
    long end = last.end();
    if (end > 0 && next.runs().at(end) != last.runs().at(end) && !next.hasLeaptPast(end)) {
      lost.proven(end, next);
      startOver.run();
    }
  }

  void report(NodeStatus.Builder status) {
    lost.report(status, history);
  }
}
