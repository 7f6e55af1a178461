package org.nearwatch.matcher.history;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Trouble;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.feed.History;
import org.nearwatch.feed.PlanFollower;
import org.nearwatch.feed.Runs;
import org.nearwatch.matcher.disk.Claims;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Provenance;
import org.nearwatch.matcher.disk.Storage;
import org.nearwatch.matcher.disk.StretchEnds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the log, before any checkpoint is loaded, whether its feed is the one that this disk has
 * seen. It is not if two log disks forgot writes at once, or the folder is from a copy of the
 * cluster. The matcher then serves nothing and deletes nothing, since its disk may be the right
 * one.
 *
 * <p>The newest checksum that the log can judge speaks for all before it. What the disk has seen
 * since is judged by a {@link BodyCheck}, and if it notes no runs by a {@link StateCheck}. Neither
 * sees past a trim, so a folder that should have had a checksum needs an operator's word.
 */
public final class HistoryCheck {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCheck.class);

  /** A log that has the position answers within a reader's round of all its nodes. */
  private static final long ANSWER_MILLIS = 5000;

  private static final String REMEDY =
      ", so it serves nothing: the log has lost acknowledged writes, or the folder is from a copy"
          + " of the cluster. Put the right folders back, or start it on an empty one";

  private final Env env;
  private final List<Address> logs;
  private final Storage storage;
  private final long roomBytes;
  private final Provenance provenance;
  private final StretchEnds stretchEnds;
  private final PlanFollower plans;
  private final LongConsumer passed;
  private final long reached;
  private final long seen;
  private final long askedAtMillis;
  private final Deque<FeedMark.Point> marks;
  private final boolean isVouchedByOperator;

  /** As told before any checksum was asked for, so that a confirmed one is known to lie in them. */
  private Runs logRuns = Runs.NONE;

  private boolean differs;
  private boolean unproven;
  private boolean lacksWrites;

  /**
   * Begins to ask.
   *
   * @param leaptTo where the last leap that the folder has seen landed
   * @param roomBytes how much of the heap engines may take
   * @param passed is given the position through which the folder's bodies are the log's
   */
  public HistoryCheck(
      Env env,
      List<Address> logs,
      Storage storage,
      long leaptTo,
      long roomBytes,
      PlanFollower plans,
      LongConsumer passed) {
    this.env = env;
    this.logs = logs;
    this.plans = plans;
    provenance = storage.provenance();
    stretchEnds = storage.stretchEnds();
    this.passed = passed;
    this.storage = storage;
    this.roomBytes = roomBytes;
    marks = new ArrayDeque<>(storage.feedMark().atStart());
    reached = reached(storage);
    seen = Math.max(reached, leaptTo);
    askedAtMillis = env.loop().nowMillis();
    isVouchedByOperator = storage.feedMark().isVouchedByOperator();
    onNextHistory(this::begin);
  }

  private void onNextHistory(Consumer<History> then) {
    plans.onHistory(
        log -> {
          plans.onHistory(_ -> {});
          then.accept(log);
        });
  }

  private void begin(History log) {
    logRuns = log.runs();
    if (!marks.isEmpty() && marks.getLast().position() == seen) {
      askNext(0);
    } else {
      // A checkpoint may have no checksum, but the log must at least have come as far.
      boolean needsProof =
          marks.isEmpty() && reached == seen && notesNoRuns() && !isVouchedByOperator;
      ask(
          new FeedMark.Point(seen, 0),
          logHasNoneEither -> {
            unproven = needsProof && !logHasNoneEither;
            if (!unproven) {
              askNext(0);
            }
          });
    }
  }

  private boolean notesNoRuns() {
    return provenance.runs().equals(Runs.NONE);
  }

  /** The last position that a checkpoint or a mark has, or 0 if there is none. */
  public static long reached(Storage storage) {
    return LongStream.concat(
            storage.checkpoints().stream().mapToLong(GroupCheckpoint::position),
            storage.feedMark().atStart().stream().mapToLong(FeedMark.Point::position))
        .max()
        .orElse(0);
  }

  /**
   * A point may be trimmed or leapt over. A route will say the same of each checkpoint that this
   * concerns, but an older one may be from before the leap, and must be checked by its own point.
   */
  private void askNext(long oldestPosition) {
    FeedMark.Point mark = marks.pollLast();
    if (mark == null || mark.position() < oldestPosition) {
      checkBodiesAfter(oldestPosition, () -> passByRuns(oldestPosition));
      return;
    }
    ask(
        mark,
        same -> {
          if (same) {
            stretchEnds.begin(mark, logRuns.at(mark.position()));
            // A checksum of 0 shows only that 0.1.0 made both feeds this far.
            checkBodiesAfter(
                mark.checksum() == 0 ? oldestPosition : mark.position(),
                () -> passed.accept(reached));
          } else {
            LOG.error("the log's feed differs from this folder's at position {}", mark.position());
            differs = true;
          }
        });
  }

  private void ask(FeedMark.Point point, BooleanConsumer compared) {
    FeedCheck.Listener listener =
        new FeedCheck.Listener() {
          @Override
          public void onCompared(boolean same) {
            compared.accept(same);
          }

          @Override
          public void onGone(long oldestPosition) {
            askNext(oldestPosition);
          }
        };
    var _ = new FeedCheck(env, logs, point.position(), point.checksum(), listener);
  }

  /** Of what the log has trimmed, only its runs can tell whether it is what the folder has seen. */
  private void passByRuns(long oldestPosition) {
    onNextHistory(
        log -> {
          provenance.heard(log);
          long shared = provenance.sharedWith(log);
          passed.accept(shared < oldestPosition ? shared : Math.max(reached, oldestPosition));
        });
  }

  private void checkBodiesAfter(long position, Runnable agreed) {
    if (position >= reached) {
      agreed.run();
      return;
    }
    new BodyCheck(
        env,
        logs,
        storage.bodies(),
        new Claims.Span(position, reached),
        plans.plan().losses(),
        notesNoRuns() ? BodyCheck.Depth.ALL : BodyCheck.Depth.LAST,
        same -> {
          differs = !same;
          if (same) {
            checkStatesAfter(position, agreed);
          }
        });
  }

  private void checkStatesAfter(long position, Runnable agreed) {
    if (isVouchedByOperator || !notesNoRuns()) {
      agreed.run();
      return;
    }
    BooleanConsumer judged =
        same -> {
          lacksWrites = !same;
          if (same) {
            agreed.run();
          }
        };
    var _ = new StateCheck(env, logs, storage, plans.plan(), position, roomBytes, judged);
  }

  /**
   * Call it only until the check has passed. The position keeps a shorter log from using it again.
   */
  public void report(NodeStatus.Builder status) {
    status.position(seen);
    if (differs) {
      status.trouble(Trouble.Harm.LOST, "its folder has seen another feed than the log's" + REMEDY);
    } else if (lacksWrites) {
      status.trouble(
          Trouble.Harm.LOST,
          "its folder is of an earlier release, and lacks writes that the log's feed has, so it"
              + " serves nothing. Start it on an empty one. Or, to keep its results as they are,"
              + " start it again with an empty file files/"
              + FeedMark.VOUCHED);
    } else if (unproven) {
      status.trouble(
          Trouble.Harm.LOST,
          "its folder has no feed-mark, so it cannot prove that it has seen this log's feed, and"
              + " serves nothing. Start it on an empty one. Or, if no log disks ever went back to"
              + " an older state, start it again with an empty file files/"
              + FeedMark.VOUCHED);
    } else if (env.loop().nowMillis() - askedAtMillis > ANSWER_MILLIS) {
      status.trouble(
          Trouble.Harm.NO_READS,
          "no log node has shown the last position that its folder has seen. If the log stays up"
              + " and this stays so, the log has lost acknowledged writes");
    }
  }
}
