package org.nearwatch.gateway;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Removal;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Outcome.Status;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.json.RecordJson;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

/**
 * Carries out puts and withdrawals. It asks the store what is live under each id, and sends the log
 * an {@link Edit}. If another write got in between, the log stores neither that edit nor what
 * follows it, and both steps are taken again from there. So a batch keeps its order.
 */
final class Editor {
  /*
   * A remove has all its post's words, so a line of 30 bytes may bring back 448 KiB, and only the
   * store's answer tells. So a run's lookups go in growing waves, and it ends at the first answer
   * for which there is no room.
   */

  /** The most lookups of one run. Their removes are held until the log has answered. */
  private static final int RUN_LOOKUPS = 1024;

  private static final int FIRST_WAVE = 4;
  private static final int WAVE_GROWTH = 4;
  private static final int RUN_BYTES = 1 << 20;

  /** For the removes of all runs. The second half is kept for the first edit of each. */
  private static final int ALL_BYTES = 16 << 20;

  /** Asks one copy of an id's shard for its live posts, oldest first. */
  interface Store {
    void lookUp(byte[] id, long leastPosition, StoreClient.Reply<List<Stored>> reply);
  }

  private final Loop loop;
  private final Store store;
  private final LongSupplier feedEnd;
  private final LongPredicate mayBeAbandoned;
  private long racesLost;
  private long heldBytes;

  /** {@code mayBeAbandoned} says of a batch of some age whether its caller may have given it up. */
  Editor(Loop loop, Store store, LongSupplier feedEnd, LongPredicate mayBeAbandoned) {
    this.loop = loop;
    this.store = store;
    this.feedEnd = feedEnd;
    this.mayBeAbandoned = mayBeAbandoned;
  }

  static String noCopyOf(int shard) {
    return "no copy of the store's shard " + shard + " answered in time";
  }

  long racesLost() {
    return racesLost;
  }

  /** Sends writes in their order, and gives an outcome for each. */
  void send(List<Write> writes, long beganMillis, LongPosts.Log log, Consumer<List<Outcome>> done) {
    if (writes.stream().allMatch(write -> write.draft() == null)) {
      log.append(writes, done);
    } else {
      new Job(writes, beganMillis, log, done).startRun();
    }
  }

  private static Edit edit(Write.Draft draft, List<Stored> live, long readAt, boolean leads) {
    byte[] post = draft.post();
    if (post != null
        && live.size() == 1
        && RecordJson.haveSameFields(post, live.getFirst().record())) {
      return new Edit(readAt, draft.name(), leads, live.getFirst().position(), List.of(), null);
    }
    var reason = post == null ? Removal.Reason.WITHDRAWN : Removal.Reason.REPLACED;
    List<byte[]> removes =
        live.stream().map(old -> Removal.of(old.position(), old.record(), reason)).toList();
    post = (post == null || live.isEmpty()) ? post : PostFacts.replacing(post);
    return new Edit(readAt, draft.name(), leads, 0, removes, post);
  }

  /** One batch. Each run takes it from the first write without an outcome to an id that repeats. */
  private final class Job {
    private final List<Write> writes;
    private final long beganMillis;
    private final LongPosts.Log log;
    private final Consumer<List<Outcome>> done;
    private final List<Outcome> outcomes = new ArrayList<>();
    private List<Write> run = List.of();
    private long leastPosition;

    /** How much of the run has been looked at, how many lookups that took, and those still open. */
    private int passed;

    private int asked;
    private int lookups;
    private long runBytes;

    /** How much of the run can be sent, and why no more; null if the rest can follow. */
    private int sendable;

    private @Nullable String obstacle;

    Job(List<Write> writes, long beganMillis, LongPosts.Log log, Consumer<List<Outcome>> done) {
      this.writes = writes;
      this.beganMillis = beganMillis;
      this.log = log;
      this.done = done;
    }

    void startRun() {
      Set<ByteBuffer> ids = new HashSet<>();
      run = new ArrayList<>();
      for (Write write : writes.subList(outcomes.size(), writes.size())) {
        Write.Draft draft = write.draft();
        if (draft != null && (ids.size() == RUN_LOOKUPS || !ids.add(ByteBuffer.wrap(draft.id())))) {
          break;
        }
        run.add(write);
      }
      sendable = run.size();
      obstacle = null;
      leastPosition = feedEnd.getAsLong();
      passed = 0;
      asked = 0;
      startWave();
    }

    private void startWave() {
      lookups = 1;
      for (int most = Math.max(FIRST_WAVE, WAVE_GROWTH * asked);
          passed < sendable && asked < most;
          passed++) {
        Write.Draft draft = run.get(passed).draft();
        if (draft != null) {
          lookups++;
          lookUp(passed, draft, asked++ == 0);
        }
      }
      looked();
    }

    private void lookUp(int index, Write.Draft draft, boolean first) {
      store.lookUp(
          draft.id(),
          leastPosition,
          new StoreClient.Reply<>() {
            @Override
            public void onAnswer(List<Stored> live, long readAt) {
              long bytes = live.stream().mapToLong(each -> each.record().length).sum();
              if (bytes > Write.MAX_EDIT_BYTES - 2 * Write.MAX_RECORD_BYTES) {
                stopAt(
                    index,
                    "the id has "
                        + live.size()
                        + " long posts, of which the older are about to go");
              } else if (index < sendable) {
                hold(index, edit(draft, live, readAt, index < run.size() - 1), first);
              }
              looked();
            }

            @Override
            public void onUnavailable(int shard) {
              stopAt(index, noCopyOf(shard));
              looked();
            }
          });
    }

    private void hold(int index, Edit edit, boolean first) {
      long bytes = edit.removes().stream().mapToLong(remove -> remove.length).sum();
      if (first && heldBytes + bytes > ALL_BYTES) {
        stopAt(index, "too many removals of long posts are waiting for the log");
      } else if (!first && (runBytes + bytes > RUN_BYTES || heldBytes + bytes > ALL_BYTES / 2)) {
        stopAt(index, null);
      } else {
        runBytes += bytes;
        heldBytes += bytes;
        run.set(index, run.get(index).as(edit));
      }
    }

    private void release() {
      heldBytes -= runBytes;
      runBytes = 0;
    }

    private void stopAt(int index, @Nullable String why) {
      if (index < sendable) {
        sendable = index;
        obstacle = why;
      }
    }

    private void looked() {
      if (--lookups > 0) {
        return;
      } else if (mayBeAbandoned.test(loop.nowMillis() - beganMillis)) {
        end(new Outcome(Status.UNKNOWN, 0, null));
      } else if (passed < sendable) {
        startWave();
      } else if (sendable == 0) {
        answered(List.of());
      } else {
        log.append(run.subList(0, sendable), this::answered);
      }
    }

    private void answered(List<Outcome> answers) {
      release();
      List<Outcome> settled =
          answers.stream().takeWhile(each -> each.status() != Status.STALE).toList();
      boolean lostRace = settled.size() < answers.size();
      racesLost += lostRace ? 1 : 0;
      outcomes.addAll(settled);
      Outcome stop = settled.stream().filter(Outcome::stopsLaterWrites).findAny().orElse(null);
      if (stop != null) {
        end(stop);
      } else if (!lostRace && obstacle != null) {
        end(new Outcome(Status.NO_STORE, 0, null, obstacle));
      } else if (outcomes.size() < writes.size()
          && loop.nowMillis() - beganMillis < GatewayNode.PATIENCE_MILLIS) {
        startRun();
      } else {
        end(new Outcome(Status.STALE, 0, null));
      }
    }

    private void end(Outcome ofTheRest) {
      release();
      outcomes.addAll(Collections.nCopies(writes.size() - outcomes.size(), ofTheRest));
      done.accept(outcomes);
    }
  }
}
