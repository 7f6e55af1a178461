package org.nearwatch.matcher.refill;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.RoleHeap;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Reach;
import org.nearwatch.delivery.Hindsight;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Retrospect;
import org.nearwatch.storage.PastAnswer;
import org.nearwatch.storage.PastQuestion;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.StoreProtocol;
import org.nearwatch.storage.StoreProtocol.Pace;
import org.nearwatch.storage.StoredMatch;

/**
 * Asks the store what results were during their waits. Equal questions share an answer. Once a call
 * has gone unanswered, all fail at once, until a probe is answered. Confined to the loop.
 */
public final class StorePast implements Hindsight {
  /** The share of the store that recalls have, however many fills wait. Those may have more. */
  private static final int MOST_CALLS = 4;

  /** Enough that a read does not wait for the answers to earlier ones. */
  private static final int MOST_READ_CALLS = 64;

  private static final int MOST_QUEUED = 2048;

  /**
   * The part of the heap for the searches that are queued or asked, which may have 64 KiB each.
   * Recalls, reads and previews each have one. A caller that does not ask first gets one more.
   */
  private static final int HEAP_PART = 128;

  /** A crowd that wakes at once is left to its fills, which it needs in any case. */
  private static final int MOST_PREVIEW_CALLS = 2;

  private static final int MOST_PREVIEWS_QUEUED = StoreProtocol.MAX_ITEMS;

  private static final int FEW_PREVIEWS = MOST_PREVIEWS_QUEUED / 4;

  /** A stream stands still for an answer, and must keep within the 2 s. */
  private static final long PROMPT_MILLIS = 500;

  /** So a costly question is given up after this, though the store goes on with it. */
  private static final long COSTLY_MILLIS = 1000;

  /** See {@link StoreClient#past}. */
  public interface Store {
    void past(
        List<PastQuestion> questions,
        Pace pace,
        StoreClient.Reply<List<Optional<PastAnswer>>> reply);
  }

  /** Whose fills are so many that to recall them would take the store longer than to fill them. */
  public enum Backlog {
    NONE,
    UNWATCHED,
    WATCHED
  }

  private record Subject(long subscription, long from, long to) {}

  private record Asked(
      Retrospect question, long atMillis, List<Consumer<@Nullable DatedResult>> askers) {
    /** Only the first answer counts. */
    void answer(@Nullable DatedResult result) {
      List<Consumer<@Nullable DatedResult>> all = List.copyOf(askers);
      askers.clear();
      all.forEach(asker -> asker.accept(result));
    }
  }

  private final Loop loop;
  private final Store store;
  private final Supplier<Backlog> backlog;
  private final int mostCalls;
  private final int mostQueued;
  private final long mostBytes;
  private @Nullable StorePast reads;
  private @Nullable StorePast previews;
  private final SequencedMap<Subject, Asked> queued = new LinkedHashMap<>();

  /** Those that the store has passed over, and those of them that it is being asked alone. */
  private final ArrayDeque<Asked> costly = new ArrayDeque<>();

  private final List<Asked> alone = new ArrayList<>();
  private int calls;
  private long heldBytes;
  private boolean isDown;

  public StorePast(Loop loop, Store store, Supplier<Backlog> backlog) {
    this(loop, store, backlog, RoleHeap.bytes(Role.MATCHER));
  }

  StorePast(Loop loop, Store store, Supplier<Backlog> backlog, long heapBytes) {
    this(loop, store, backlog, MOST_CALLS, MOST_QUEUED, heapBytes / HEAP_PART);
  }

  private StorePast(
      Loop loop,
      Store store,
      Supplier<Backlog> backlog,
      int mostCalls,
      int mostQueued,
      long mostBytes) {
    this.mostBytes = mostBytes;
    this.mostQueued = mostQueued;
    this.mostCalls = mostCalls;
    this.loop = loop;
    this.store = store;
    this.backlog = backlog;
  }

  @Override
  public void recall(Retrospect question, Consumer<@Nullable DatedResult> done) {
    var subject = new Subject(question.subscription(), question.from(), question.to());
    Asked asked = queued.get(subject);
    if (asked == null && heldBytes >= 2 * mostBytes) {
      loop.execute(() -> done.accept(null));
      return;
    } else if (asked == null) {
      if (queued.isEmpty()) {
        loop.execute(this::advance);
      }
      asked = new Asked(question, loop.nowMillis(), new ArrayList<>(2));
      int bytes = question.subscribe().length;
      heldBytes += bytes;
      asked.askers().add(_ -> heldBytes -= bytes);
      queued.put(subject, asked);
    }
    asked.askers().add(done);
  }

  @Override
  public Hindsight forReads() {
    reads =
        reads == null
            ? new StorePast(
                loop, store, () -> Backlog.NONE, MOST_READ_CALLS, MOST_QUEUED, mostBytes)
            : reads;
    return reads;
  }

  @Override
  public Hindsight forPreviews() {
    if (previews == null) {
      previews =
          new StorePast(
              loop,
              store,
              this::backlogForPreviews,
              MOST_PREVIEW_CALLS,
              MOST_PREVIEWS_QUEUED,
              mostBytes);
    }
    return previews;
  }

  /** A few take the fills nothing, and would otherwise wait behind all of them. */
  private Backlog backlogForPreviews() {
    return previews != null && previews.queued.size() < FEW_PREVIEWS ? Backlog.NONE : backlog.get();
  }

  @Override
  public boolean isPrompt() {
    return !isDown
        && backlog.get() != Backlog.WATCHED
        && queued.size() < mostQueued
        && heldBytes < mostBytes
        && (queued.isEmpty()
            || loop.nowMillis() - queued.firstEntry().getValue().atMillis() < PROMPT_MILLIS);
  }

  @Override
  public boolean isPromptForAll() {
    return isPrompt() && backlog.get() == Backlog.NONE;
  }

  private void advance() {
    while (isDown && !queued.isEmpty()) {
      queued.pollFirstEntry().getValue().answer(null);
    }
    while (calls < mostCalls && !queued.isEmpty()) {
      List<Asked> some = new ArrayList<>();
      while (some.size() < StoreProtocol.MAX_ITEMS && !queued.isEmpty()) {
        some.add(queued.pollFirstEntry().getValue());
      }
      call(some.stream().map(each -> toStore(each.question())).toList(), some);
    }
  }

  /** Nobody waits for the answer to a probe. */
  private void call(List<PastQuestion> questions, List<Asked> waiting) {
    calls++;
    store.past(
        questions,
        Pace.PROMPT,
        new StoreClient.Reply<>() {
          @Override
          public void onAnswer(List<Optional<PastAnswer>> answers, long position) {
            calls--;
            isDown = false;
            for (int i = 0; i < waiting.size(); i++) {
              Asked asked = waiting.get(i);
              answers
                  .get(i)
                  .ifPresentOrElse(
                      past -> asked.answer(resolve(asked.question(), past)), () -> putOff(asked));
            }
            advance();
          }

          @Override
          public void onUnavailable(int shard) {
            isDown = true;
            if (--calls == 0) {
              // A store that is behind must fail the probe too.
              call(
                  List.of(Collections.max(questions, Comparator.comparingLong(PastQuestion::to))),
                  List.of());
            }
            waiting.forEach(each -> each.answer(null));
            advance();
          }
        });
  }

  private void putOff(Asked asked) {
    boolean isStuck =
        !alone.isEmpty() && loop.nowMillis() - alone.getFirst().atMillis() > COSTLY_MILLIS;
    if (isStuck || isDown) {
      asked.answer(null);
    } else {
      costly.add(asked);
      loop.schedule(COSTLY_MILLIS, () -> asked.answer(null));
      askAlone();
    }
  }

  private void askAlone() {
    costly.removeIf(asked -> asked.askers().isEmpty());
    while (!isDown && alone.size() < MOST_CALLS && !costly.isEmpty()) {
      Asked asked = costly.removeFirst();
      alone.add(asked);
      store.past(
          List.of(toStore(asked.question())),
          Pace.AT_ANY_COST,
          new StoreClient.Reply<>() {
            @Override
            public void onAnswer(List<Optional<PastAnswer>> answers, long position) {
              end(answers.getFirst().orElse(PastAnswer.FORGOTTEN));
            }

            @Override
            public void onUnavailable(int shard) {
              end(PastAnswer.FORGOTTEN);
            }

            private void end(PastAnswer past) {
              alone.remove(asked);
              asked.answer(resolve(asked.question(), past));
              askAlone();
            }
          });
    }
  }

  private static PastQuestion toStore(Retrospect asked) {
    Reach all = Reach.through(Double.POSITIVE_INFINITY);
    return new PastQuestion(
        new Question(asked.subscribe(), asked.after(), all, asked.k()), asked.from(), asked.to());
  }

  private static @Nullable DatedResult resolve(Retrospect asked, PastAnswer past) {
    if (past.memory() == PastAnswer.Memory.NONE) {
      return null;
    }
    Stream<Retrospect.Life> live = past.live().stream().map(each -> life(each, Long.MAX_VALUE));
    Stream<Retrospect.Life> removed =
        past.removed().stream().map(each -> life(each.match(), each.at()));
    DatedResult result =
        asked.resolve(
            Stream.concat(live, removed).toList(), past.memory() == PastAnswer.Memory.WHOLE);
    return asked.agreesWith(result) ? result : null;
  }

  private static Retrospect.Life life(StoredMatch match, long removedAt) {
    return new Retrospect.Life(match.position(), match.rank(), match.shard(), removedAt);
  }
}
