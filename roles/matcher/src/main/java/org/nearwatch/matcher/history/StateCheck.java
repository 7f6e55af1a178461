package org.nearwatch.matcher.history;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.WholeTick;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.matcher.disk.GroupCheckpoint;
import org.nearwatch.matcher.disk.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the checkpoints that have no checksum to a {@link StateAudit}, as far back as the log has
 * the feed. That finds the writes which a folder lacks, as a {@link BodyCheck} finds those that it
 * should not have. Checkpoints share a pass through the feed, as many as fit into the heap.
 */
final class StateCheck implements FeedReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(StateCheck.class);

  private final Env env;
  private final List<Address> logs;
  private final Storage storage;
  private final Plan plan;
  private final long after;
  private final long roomBytes;
  private final BooleanConsumer done;
  private final Deque<GroupCheckpoint> waiting = new ArrayDeque<>();
  private final List<StateAudit> audits = new ArrayList<>();
  private final RecordBatch batch = new RecordBatch(new Phrases());
  private Phrases phrases = new Phrases();
  private long heldBytes;
  private @Nullable FeedReader reader;

  /**
   * @param after what lies before this position is trimmed, or a checksum has vouched for it
   * @param done is given false if a checkpoint is not of the log's feed
   */
  StateCheck(
      Env env,
      List<Address> logs,
      Storage storage,
      Plan plan,
      long after,
      long roomBytes,
      BooleanConsumer done) {
    this.env = env;
    this.logs = logs;
    this.storage = storage;
    this.plan = plan;
    this.after = after;
    this.roomBytes = roomBytes;
    this.done = done;
    storage.checkpoints().stream().filter(this::needsIt).forEach(waiting::add);
    loadNext();
  }

  /** One that is inexact lacks posts by right. */
  private boolean needsIt(GroupCheckpoint checkpoint) {
    FeedMark.Point point = checkpoint.point();
    return (point == null || point.checksum() == 0)
        && checkpoint.position() > after
        && checkpoint.exactAt() <= checkpoint.position();
  }

  /** One that cannot be read is left to whoever loads it. */
  private void loadNext() {
    if (!waiting.isEmpty() && heldBytes <= roomBytes / 2) {
      GroupCheckpoint checkpoint = waiting.remove();
      storage.load(
          checkpoint,
          Engine::read,
          engine -> {
            heldBytes += engine.bytes();
            engine.forEachKeyword(phrases::add);
            audits.add(new StateAudit(checkpoint, engine, plan));
            loadNext();
          },
          _ -> loadNext());
    } else if (audits.isEmpty()) {
      done.accept(true);
    } else {
      LOG.info("compares {} checkpoints that have no checksum with the feed", audits.size());
      readAfter(after);
    }
  }

  private void readAfter(long position) {
    close();
    audits.forEach(StateAudit::skip);
    audits.removeIf(audit -> audit.checkpoint.position() <= position);
    if (audits.isEmpty()) {
      phrases = new Phrases();
      heldBytes = 0;
      loadNext();
    } else {
      reader = new FeedReader(env, logs, position, this);
    }
  }

  private void close() {
    if (reader != null) {
      reader.close();
    }
  }

  @Override
  public void onTick(Tick tick) {
    // A leap has passed over these, so they have seen writes that are known to be lost.
    audits.removeIf(audit -> audit.checkpoint.position() <= tick.startPosition());
    if (!tick.isPlan()) {
      for (var slices = WholeTick.of(tick, phrases).slices(batch, () -> phrases); slices.next(); ) {
        audits.forEach(audit -> audit.take(batch));
      }
    }
    for (StateAudit audit : audits) {
      if (audit.checkpoint.position() <= tick.endPosition() && !audit.agrees()) {
        LOG.error("{} lacks writes that the log's feed has", audit.checkpoint.file());
        close();
        done.accept(false);
        return;
      }
    }
    audits.removeIf(audit -> audit.checkpoint.position() <= tick.endPosition());
    if (audits.isEmpty()) {
      readAfter(tick.endPosition());
    } else if (reader != null) {
      // The log has megabytes waiting, so links and heartbeats get a turn after each tick.
      reader.pause();
      env.loop().schedule(0, reader::resume);
    }
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    readAfter(Math.max(oldestPosition, reader == null ? 0 : reader.position() + 1));
  }

  /** The rest of this pass cannot be read. */
  @Override
  public void onHole() {
    readAfter(Long.MAX_VALUE);
  }
}
