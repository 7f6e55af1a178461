package org.nearwatch.delivery.server;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.record.Edition;
import org.nearwatch.core.record.Tick;
import org.nearwatch.delivery.DeliveryProtocol;
import org.nearwatch.delivery.Hindsight;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Retrospect;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Want;

/**
 * Gets from {@link Hindsight} what one copy's watches need and its engine cannot tell.
 *
 * <p>At every round tick it recalls the results that wait for fills or bodies, so that a stream
 * knows all of its results there however their waits overlap. And where a wait or a rebuild has
 * hidden the dates of a result that a reader resumes with, it recalls those. A watch is sent its
 * recalls in order, before anything newer.
 */
final class Recalls {
  /** A stream whose progress is overdue comes to stand at the multiples of this. */
  private static final int ROUND_TICKS = Tick.LONGEST_STRIDE / 2;

  /** No stream stands at a cut for longer. */
  private static final long PATIENCE_MILLIS = 1300;

  /** A result as of the end of a tick. */
  static final class Recall {
    final long tick;
    final long position;
    final @Nullable Edition edition;

    /** Null until it has come. */
    @Nullable DatedResult result;

    private Recall(Request request) {
      tick = request.copy.tick;
      position = request.copy.position;
      edition = Objects.requireNonNull(request.copy.engine.view(request.subscription)).edition();
    }
  }

  private final Loop loop;
  private final Hindsight hindsight;

  /** The watches that have not had their present result since they began to wait. */
  private final Map<Request, ArrayDeque<Recall>> waiting = new LinkedHashMap<>();

  Recalls(Loop loop, Hindsight hindsight) {
    this.loop = loop;
    this.hindsight = hindsight;
  }

  /** The watch waits for a fill, a body or a recall. */
  void add(Request watch) {
    if (!waiting.containsKey(watch)) {
      waiting.put(watch, new ArrayDeque<>(1));
      recallIfDue(watch);
    }
  }

  void forget(Request watch) {
    if (!waiting.isEmpty()) {
      waiting.remove(watch);
    }
  }

  /** The copy has come to a tick, and has yet to tell its watches. */
  void stepped(long tick) {
    if (isRound(tick)) {
      waiting.keySet().forEach(this::recallIfDue);
    }
  }

  private static boolean isRound(long tick) {
    return tick > 0 && tick % ROUND_TICKS == 0;
  }

  /** The wait of a watch that has its stream to itself overlaps no other. */
  private void recallIfDue(Request watch) {
    SubscriptionView view =
        isRound(watch.copy.tick) && watch.width > 1
            ? watch.copy.engine.view(watch.subscription)
            : null;
    if (view == null || !view.hasSpares()) {
      return;
    }
    dateIfUnseen(watch, view);
    // A first wait, as of a newcomer or after a rebuild, must end, and its fill costs no more.
    if (!view.isShort() || (watch.wasCurrent && hindsight.isPrompt())) {
      Recall recall = begin(watch);
      loop.schedule(PATIENCE_MILLIS, () -> end(watch, recall));
      if (view.isShort()) {
        ask(watch, recall, question(watch, recall, view), /* insists= */ false);
      } else {
        recall.result = view.result();
      }
    }
  }

  /** Recalls a whole result, once for each wait, if it {@link #lacksDates}. */
  void dateIfUnseen(Request watch, SubscriptionView view) {
    if (lacksDates(watch, view)) {
      watch.datedThrough = view.lostAt();
      Recall recall = begin(watch);
      ask(watch, recall, question(watch, recall, view), /* insists= */ watch.wasShort);
    }
  }

  /**
   * Whether a reader may have held what the dates of a whole result call news. Its gateway cannot
   * tell until it has been sent an order, which may be many sleeps after the resume.
   */
  static boolean lacksDates(Request watch, SubscriptionView view) {
    return watch.has(DeliveryProtocol.UNSEEN)
        && view.hasSpares()
        && !view.isShort()
        && view.lostAt() > Math.max(watch.known, watch.datedThrough)
        && mayHaveWaited(view, watch.known);
  }

  /** A fill that found nothing has left no match to tell of it. */
  private static boolean mayHaveWaited(SubscriptionView view, long known) {
    return view.filled() < view.k()
        || view.result().matches().stream()
            .anyMatch(match -> match.waited() && match.post() <= known && match.entered() > known);
  }

  private Recall begin(Request watch) {
    Recall recall = new Recall(watch);
    waiting.computeIfAbsent(watch, _ -> new ArrayDeque<>(1)).add(recall);
    return recall;
  }

  private static Retrospect question(Request request, Recall recall, SubscriptionView view) {
    return new Retrospect(
        request.subscription,
        request.copy.engine.subscribeOf(request.subscription),
        view.version(),
        request.known == 0 ? recall.position : request.known,
        recall.position,
        view.result());
  }

  /** A watch that has just waited for the store {@code insists}, while that is down or busy. */
  private void ask(Request watch, Recall recall, Retrospect question, boolean insists) {
    hindsight.recall(
        question,
        result -> {
          recall.result = result;
          if (result == null && insists && !hindsight.isPrompt()) {
            loop.schedule(
                GatewayLink.RETRY_MILLIS,
                () -> {
                  ArrayDeque<Recall> recalls = waiting.get(watch);
                  if (recalls != null && recalls.contains(recall)) {
                    ask(watch, recall, question, insists);
                  }
                });
          } else if (result == null) {
            end(watch, recall);
          } else if (recall.equals(next(watch))) {
            watch.copy.relieve(watch);
          }
        });
  }

  /**
   * Asks for a dormant result as of the copy's position, at which the subscription stands. That
   * wakes nothing. It says false, and asks nothing, while the store is down or has a backlog.
   */
  boolean read(Request read, Runnable done) {
    if (!hindsight.forReads().isPrompt()) {
      return false;
    }
    Recall recall = new Recall(read);
    SubscriptionView view = Objects.requireNonNull(read.copy.engine.view(read.subscription));
    hindsight
        .forReads()
        .recall(
            question(read, recall, view),
            result -> {
              recall.result = result;
              read.recalled = recall;
              done.run();
            });
    return true;
  }

  /**
   * Recalls a sleeper for a watch that has had no result yet. That takes as long as a read, where
   * its wake and its fill each go through the log. The watch must be linked already.
   */
  void preview(Request watch) {
    if (watch.isRead || watch.known > 0 || watch.wasPreviewed) {
      return;
    }
    Want want = watch.copy.engine.want(watch.subscription);
    if (want == null || !want.isAsleep() || !hindsight.forPreviews().isPromptForAll()) {
      return;
    }
    watch.wasPreviewed = true;
    Recall recall = begin(watch);
    SubscriptionView view = Objects.requireNonNull(watch.copy.engine.view(watch.subscription));
    hindsight
        .forPreviews()
        .recall(
            question(watch, recall, view),
            result -> {
              recall.result = result;
              if (result == null) {
                end(watch, recall);
              } else if (recall.equals(next(watch))) {
                watch.copy.relieve(watch);
              }
            });
  }

  /** What the watch is to be sent before its present result. */
  @Nullable Recall next(Request watch) {
    ArrayDeque<Recall> recalls = waiting.isEmpty() ? null : waiting.get(watch);
    return recalls == null ? null : recalls.peek();
  }

  /** It has been sent, or never will be. */
  void end(Request watch, Recall recall) {
    ArrayDeque<Recall> recalls = waiting.get(watch);
    if (recalls != null && recalls.remove(recall)) {
      watch.copy.relieve(watch);
    }
  }
}
