package org.nearwatch.matcher;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.core.record.Speller;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.matcher.copy.Copies;
import org.nearwatch.matcher.copy.Copy;
import org.nearwatch.matcher.disk.BodyStore;

/**
 * While the plan has {@link Plan#oldSpellings}, goes through the live copies one by one, and writes
 * respells for each subscription that lacks any of today's, or with a store a {@link Revision}. All
 * holders of a group do so, since a respell may be stored twice, and a second revision is stale.
 */
final class Respeller {
  /** A new spelling draws posts from everywhere for a moment, as a new subscription does. */
  private static final int BATCH = 200;

  private static final long PAUSE_MILLIS = 100;

  private final Env env;
  private final List<Address> logs;
  private final Copies copies;
  private final BodyStore bodies;
  private final Speller speller;
  private final Set<Integer> doneGroups = new HashSet<>();

  /** The subscriptions of {@link #current} that are still to do. */
  private final LongArrayFIFOQueue waiting = new LongArrayFIFOQueue();

  /** The first plan that called for this, or null while none does. */
  private @Nullable Plan cause;

  private @Nullable Copy current;

  /** Whether it must have another turn, since a subscribe was not read or a respell not stored. */
  private boolean hasGaps;

  private int lastGroup;

  /** Null while it rests. */
  private @Nullable FeedWriter writer;

  Respeller(Env env, List<Address> logs, Copies copies, BodyStore bodies, Speller speller) {
    this.env = env;
    this.logs = logs;
    this.copies = copies;
    this.bodies = bodies;
    this.speller = speller;
  }

  void follow(Plan plan) {
    if (!plan.oldSpellings()) {
      cause = null;
    } else if (cause == null
        || plan.level() > cause.level()
        || plan.losses().leaptTo() > cause.losses().leaptTo()) {
      // A leap may have lost respells.
      cause = plan;
      doneGroups.clear();
      hasGaps = true;
      if (writer == null) {
        writer = new FeedWriter(env, logs);
        goOnSoon();
      }
    }
  }

  private void goOnSoon() {
    env.loop().schedule(PAUSE_MILLIS, this::goOn);
  }

  private void goOn() {
    if (cause == null) {
      Objects.requireNonNull(writer).close();
      writer = null;
      current = null;
      return;
    }
    if (current == null || !current.isRunning()) {
      turnToNextCopy(cause);
    }
    Copy copy = current;
    // A revised result waits for a fill, so a slow store must not be given more and more.
    if (copy == null || copy.engine().shortCount() > BATCH) {
      goOnSoon();
    } else if (waiting.isEmpty()) {
      if (!hasGaps) {
        doneGroups.add(copy.group);
      }
      current = null;
      goOnSoon();
    } else {
      long[] some = new long[Math.min(BATCH, waiting.size())];
      Arrays.setAll(some, _ -> waiting.dequeueLong());
      long[] versions = Arrays.stream(some).map(each -> versionOf(copy, each)).toArray();
      bodies.fetch(versions, records -> respell(copy, some, versions, records));
    }
  }

  /** One that is behind the finalize may still get subscribes of the earlier release. */
  private void turnToNextCopy(Plan since) {
    waiting.clear();
    hasGaps = false;
    current =
        copies.all().stream()
            .filter(copy -> isToDo(copy) && copy.isRunning() && copy.position >= since.position())
            .min(Comparator.comparing((Copy copy) -> copy.group <= lastGroup))
            .orElse(null);
    if (current != null) {
      lastGroup = current.group;
      current.engine().forEachSubscription(each -> waiting.enqueue(each.position()));
    }
  }

  private boolean isToDo(Copy copy) {
    return copy.isLive() && !doneGroups.contains(copy.group);
  }

  private static long versionOf(Copy copy, long subscription) {
    SubscriptionView view = copy.engine().view(subscription);
    return view == null ? subscription : view.version();
  }

  private void respell(
      Copy copy, long[] subscriptions, long[] versions, byte[] @Nullable [] records) {
    List<Write> writes = new ArrayList<>();
    hasGaps |= !copy.isRunning();
    for (int i = 0; i < subscriptions.length && copy.isRunning(); i++) {
      SubscriptionView view = copy.engine().view(subscriptions[i]);
      byte[] record = records[i];
      if (view != null && view.version() == versions[i] && record != null && record.length > 0) {
        recordsFor(copy, view, record).forEach(each -> writes.add(new Write(each, null)));
      } else {
        hasGaps |= view != null;
      }
    }
    if (writes.isEmpty()) {
      goOnSoon();
      return;
    }
    Objects.requireNonNull(writer)
        .appendAdmitted(
            writes,
            null,
            outcomes -> {
              hasGaps |= outcomes.stream().anyMatch(Outcome::stopsLaterWrites);
              goOnSoon();
            });
  }

  private List<byte[]> recordsFor(Copy copy, SubscriptionView view, byte[] record) {
    byte[] subscribe = Revision.searchOf(record);
    try {
      return SubscribeFacts.needsStore(subscribe, 0)
          ? speller
              .respell(subscribe)
              .map(today -> Revision.respelling(view.version(), record, today))
              .map(
                  revision -> Edit.ofSearch(copy.position, /* leads= */ false, revision).toRecord())
              .stream()
              .toList()
          : respells(copy, view, speller.runsOf(subscribe));
    } catch (IOException e) {
      throw new IllegalStateException(
          "no gateway made the subscribe at position " + view.version(), e);
    }
  }

  private static List<byte[]> respells(Copy copy, SubscriptionView view, List<byte[]> today) {
    return IntStream.range(0, today.size())
        .mapToObj(run -> Records.respell(view.key(), run, today.get(run)))
        .filter(copy.engine()::gainsBy)
        .toList();
  }

  void report(NodeStatus.Builder status) {
    if (cause != null && copies.all().stream().noneMatch(this::isToDo)) {
      status.figure(Signal.RESPELLED_LEVEL, cause.level());
    }
  }
}
