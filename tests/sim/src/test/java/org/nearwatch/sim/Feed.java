package org.nearwatch.sim;

import static java.util.Objects.requireNonNull;
import static org.nearwatch.sim.Promise.POSITIONS_NEVER_GO_BACK;
import static org.nearwatch.sim.Promise.POSTS_COME_AND_GO;
import static org.nearwatch.sim.Promise.RESULTS_ARE_EXACT;
import static org.nearwatch.sim.Promise.WRITES_KEEP_THEIR_ORDER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.Remnant;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Rescue;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.StandIn;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.record.Widen;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.testkit.SimNode;

/** The truth: all that has been committed, heard before any node has applied it. */
final class Feed {
  private final Trace trace;
  private final List<byte[]> records = new ArrayList<>();
  private final List<Long> committedMillis = new ArrayList<>();
  private final NavigableSet<Long> tickEnds = new TreeSet<>();
  private final List<Listing> posts = new ArrayList<>();
  private final Map<Long, Listing> postsByPosition = new HashMap<>();
  private final Map<String, List<Listing>> postsById = new HashMap<>();
  private final List<Long> overdue = new ArrayList<>();
  private final boolean hasStore;
  private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
  private final List<Consumer<Step>> stepListeners = new ArrayList<>();
  private final List<Consumer<Widen>> widenListeners = new ArrayList<>();
  private final List<ObjLongConsumer<byte[]>> writeListeners = new ArrayList<>();

  /** For each parent of a merge, the last plan that had it. */
  private final Map<Integer, Plan> lastPlans = new HashMap<>();

  private Plan plan = Plan.EMPTY;
  private long start;
  private long shown;
  private long sleeps;
  private long wallMillis;
  private final Cluster cluster;

  Feed(Cluster cluster, Trace trace) {
    this.cluster = cluster;
    hasStore = cluster.offering == Offering.STORE;
    this.trace = trace;
    cluster.log.witness(this::committed);
  }

  void onStep(Consumer<Step> listener) {
    stepListeners.add(listener);
  }

  void onWiden(Consumer<Widen> listener) {
    widenListeners.add(listener);
  }

  /** Hears each post and subscribe that a user has sent, with its position. */
  void onWrite(ObjLongConsumer<byte[]> listener) {
    writeListeners.add(listener);
  }

  private void committed(Tick tick, Plan next) {
    start = records.isEmpty() ? tick.startPosition() : start;
    Plan before = plan;
    plan = next;
    wallMillis = tick.wallMillis();
    tickEnds.add(tick.endPosition());
    tick.forEach((at, data, from, size) -> add(at, Arrays.copyOfRange(data, from, from + size)));
    for (long post : overdue) {
      trace.count("came expired");
      POSTS_COME_AND_GO.require(
          !postsByPosition.get(post).isLiveAt(end()),
          () -> "post " + post + " came expired, and stays");
    }
    overdue.clear();
    tick.forEach(
        (_, data, from, size) -> {
          if (Roll.isSleepAll(data, from, size)) {
            trace.count("sleep of all");
            int id = Records.group(data, from);
            RESULTS_ARE_EXACT.require(
                !plan.groups().containsKey(id) || requireNonNull(plan.groups().get(id)).rebuilt(),
                () -> "all of group " + id + " were put to sleep with no rebuild");
            rebuilt(id, plan, tick.endPosition());
          }
        });
    if (tick.isPlan()) {
      for (Step step : PlanChange.of(tick).steps()) {
        trace.note("plan: " + step.getClass().getSimpleName(), tick.endPosition() + " " + step);
        if (step instanceof Step.MergeGroups merge) {
          List.of(merge.low(), merge.high()).forEach(parent -> lastPlans.put(parent, before));
        } else if (step instanceof Step.GiveUp loss) {
          giveUp(before, loss, tick.endPosition());
        } else if (step instanceof Step.Rebuild rebuild) {
          rebuilt(rebuild.group(), before, tick.endPosition());
        }
        stepListeners.forEach(listener -> listener.accept(step));
      }
    }
  }

  /** A rebuild lasts from its step to the sleep of all at which its last holder joins. */
  private void rebuilt(int group, Plan having, long position) {
    standing().stream()
        .filter(each -> having.locate(each.key).id() == group)
        .forEach(each -> each.rebuilt(position));
  }

  private void giveUp(Plan before, Step.GiveUp loss, long position) {
    Rescue rescue = loss.rescue();
    for (Subscription each : subscriptions.values()) {
      if (before.locate(each.key).id() != loss.group()) {
        continue;
      }
      if (rescue.prunes()) {
        if (each.hasEndedBy(position) || !each.names(rescue.unreadable(), position)) {
          trace.count("rescued from a damaged group");
        } else {
          each.lose(position);
        }
      } else if (each.key.position() > rescue.after()) {
        trace.count("rescued from the feed");
      } else if (!each.hasEndedBy(position) && isInAHalf(each, rescue)) {
        trace.count("rescued from half of a merge");
      } else {
        // Nothing is left to say that it had ended before the feed, or outlived an earlier loss.
        if (!each.hasEndedBy(position)) {
          each.lose(position);
        } else if (each.hasEndedBy(rescue.after())) {
          each.doubt(position);
        }
        if (before.losses().lostAt(each.key) > 0) {
          each.doubt(before.losses().lostAt(each.key));
        }
      }
    }
  }

  private boolean isInAHalf(Subscription subscription, Rescue rescue) {
    return rescue.remnants().stream()
        .map(Remnant::source)
        .anyMatch(half -> lastPlans.get(half).locate(subscription.key).id() == half);
  }

  private void add(long position, byte[] stored) {
    WRITES_KEEP_THEIR_ORDER.require(position == end() + 1, () -> position + " follows " + end());
    records.add(stored);
    byte[] record = unmarked(stored);
    if (PostFacts.isOverdue(stored, 0)) {
      overdue.add(position);
    }
    committedMillis.add(trace.nowMillis());
    trace.absorb(Arrays.hashCode(record));
    switch (RecordKind.of(record, 0)) {
      case POST -> posted(new Listing(position, record));
      case REMOVE -> removed(position, record);
      case FILL -> filled(position, Fill.read(record, 0, record.length));
      case SUBSCRIBE -> subscribed(new Subscription(position, record, posts));
      case UNSUBSCRIBE -> ended(position, record);
      case REVISE -> {
        subscriptions.get(Records.target(record, 0)).revise(position, record);
        trace.count("revised");
      }
      case SLEEP, KEEP -> called(position, Roll.read(record, 0, record.length));
      case WIDEN -> widened(position, Widen.read(record, 0, record.length));
      default -> {}
    }
    if (RecordKind.POST.isAt(record, 0) && PostFacts.reworded(record) != null) {
      reworded(postsByPosition.get(position));
    } else if (RecordKind.POST.isAt(record, 0) || RecordKind.SUBSCRIBE.isAt(record, 0)) {
      writeListeners.forEach(listener -> listener.accept(record, position));
    }
  }

  private void ended(long position, byte[] record) {
    Subscription subscription = subscriptions.get(Records.target(record, 0));
    if (Records.isExpiry(record, 0, record.length)) {
      trace.count("search expired");
      long expiry = SubscribeFacts.expiresAtMillis(subscription.searchAt(position).record, 0);
      RESULTS_ARE_EXACT.require(
          expiry <= cluster.world.wallMillis() + sharedLeadMillis(),
          () -> subscription + " expired early, at " + position);
    }
    subscription.end(position);
  }

  private void reworded(Listing post) {
    Listing old = postsByPosition.get(Removal.post(record(post.position - 1), 0));
    byte[] today = Traffic.respell(old.record, plan.level());
    POSTS_COME_AND_GO.require(
        !Arrays.equals(today, old.record)
            && Arrays.equals(
                post.record, PostFacts.rewording(today, old.position, old.record, old.position)),
        () -> post.position + " is not " + old.position + " with today's words");
    post.sent = old.sent;
    trace.count("reworded");
  }

  private void called(long position, Roll roll) {
    sleeps += roll.kind() == RecordKind.SLEEP && roll.subscriptions().length > 0 ? 1 : 0;
    for (long each : roll.subscriptions()) {
      if (subscriptions.get(each).searchAt(position).k > 0) {
        subscriptions.get(each).naps.called(position, roll);
      }
    }
  }

  private void widened(long position, Widen widen) {
    widen.entries().stream()
        .filter(Widen.Entry::wakes)
        .filter(each -> subscriptions.get(each.subscription()).isWidenedBy(each, position))
        .forEach(each -> subscriptions.get(each.subscription()).naps.woken(position));
    widenListeners.forEach(each -> each.accept(widen));
  }

  private void posted(Listing post) {
    posts.add(post);
    if (hasStore) {
      postsByPosition.put(post.position, post);
      postsById.computeIfAbsent(post.id(), _ -> new ArrayList<>()).add(post);
    }
  }

  private Stream<byte[]> recordsToRemoveBy(Listing post) {
    return cluster.hasSpoiltStoreFiles
        ? Stream.of(
            post.record,
            StandIn.of(Records.id(post.record, 0, post.record.length)),
            StandIn.of(new byte[0]))
        : Stream.of(post.record);
  }

  private Stream<byte[]> removesOf(long position, byte[] post, Removal.Reason reason) {
    byte[] plain = Removal.of(position, post, reason);
    byte[] whole =
        reason == Removal.Reason.EXPIRED
            ? Removal.lapsed(position, post)
            : Removal.replaced(position, post);
    return reason != Removal.Reason.WITHDRAWN && plan.level() >= Records.SEARCH_LEVEL
        ? Stream.of(plain, whole)
        : Stream.of(plain);
  }

  private void removed(long position, byte[] record) {
    Listing post = postsByPosition.get(Removal.post(record, 0));
    Removal.Reason reason = Removal.reason(record, 0);
    trace.count("removed: " + reason);
    POSTS_COME_AND_GO.require(
        post != null
            && post.isLiveAt(position)
            && recordsToRemoveBy(post)
                .flatMap(each -> removesOf(post.position, each, reason))
                .anyMatch(each -> Arrays.equals(record, each)),
        () -> "the remove at " + position + " is of no live post");
    POSTS_COME_AND_GO.require(
        reason != Removal.Reason.EXPIRED
            || post.expiresAtMillis <= cluster.world.wallMillis() + sharedLeadMillis(),
        () -> "post " + post.position + " expired early, at " + position);
    post.removedAt = position;
  }

  /**
   * How far the clocks of half the nodes have been ahead of the true time, which is seldom at all.
   */
  private long sharedLeadMillis() {
    long[] leads =
        cluster.all().stream()
            .map(cluster::machine)
            .mapToLong(SimNode::greatestLeadMillis)
            .sorted()
            .toArray();
    return leads[leads.length / 2];
  }

  private void filled(long position, Fill fill) {
    fill.entries().forEach(entry -> subscriptions.get(entry.subscription()).filled(position));
    for (Fill.Post post : fill.posts()) {
      if (post.isStruck()) {
        trace.count("struck from a fill");
      } else {
        RESULTS_ARE_EXACT.require(
            postsByPosition.get(post.position()).isLiveAt(position),
            () -> "the fill at " + position + " names " + post + ", which has left");
      }
    }
  }

  /** In a cluster with a store, the post at a position, or null. */
  Listing post(long position) {
    return postsByPosition.get(position);
  }

  /** The post with its id that was live until it came, or null. */
  Listing replacedBy(Listing post) {
    return postsById.get(post.id()).stream()
        .filter(old -> old.position < post.position && old.removedAt >= post.position - 1)
        .filter(old -> Removal.reason(record(old.removedAt), 0) == Removal.Reason.REPLACED)
        .reduce((_, newer) -> newer)
        .orElse(null);
  }

  /** Oldest first. */
  List<Listing> liveAt(String id, long position) {
    return postsById.getOrDefault(id, List.of()).stream()
        .filter(post -> post.isLiveAt(position))
        .toList();
  }

  /** The live posts that have expired by a time of day, or whose id a later one has taken. */
  List<Listing> due(long byMillis) {
    return posts.stream()
        .filter(post -> hasStore && post.isLiveAt(end()))
        .filter(
            post ->
                post.expiresAtMillis <= byMillis
                    || !liveAt(post.id(), end()).getLast().equals(post))
        .toList();
  }

  /** The time of day by the last tick. */
  long wallMillis() {
    return wallMillis;
  }

  private void subscribed(Subscription subscription) {
    subscriptions.put(subscription.key.position(), subscription);
    if (subscription.key.lane() > 0) {
      trace.count("subscriptions dealt into lanes");
    }
  }

  /** How many records have put subscriptions to sleep, but for those of rebuilds. */
  long sleeps() {
    return sleeps;
  }

  /** The position before its first record, which is 0 unless it began with a leap. */
  long start() {
    return start;
  }

  long end() {
    return start + records.size();
  }

  NavigableSet<Long> tickEnds() {
    return tickEnds;
  }

  /** How long the feed has been past a position. */
  long millisPast(long position) {
    return position >= end()
        ? 0
        : trace.nowMillis() - committedMillis.get((int) Math.max(0, position - start));
  }

  Plan plan() {
    return plan;
  }

  /** The record at a position, or no bytes if there is none. */
  byte[] stored(long position) {
    return position > start && position <= end()
        ? records.get((int) (position - start) - 1)
        : new byte[0];
  }

  /** The same, without the mark of a post that came expired. */
  byte[] record(long position) {
    return unmarked(stored(position));
  }

  private static byte[] unmarked(byte[] stored) {
    if (stored.length == 0 || !PostFacts.isOverdue(stored, 0)) {
      return stored;
    }
    byte[] sent = stored.clone();
    PostFacts.setOverdue(sent, 0, false);
    return sent;
  }

  Subscription subscription(long position) {
    return subscriptions.get(position);
  }

  List<Subscription> standing() {
    return subscriptions.values().stream().filter(each -> !each.hasEndedBy(end())).toList();
  }

  /** The highest position that has been acknowledged or shown to any client. */
  long shown() {
    return shown;
  }

  /** A client is given a position, and had a right to {@code least}. */
  void show(long position, long least) {
    POSITIONS_NEVER_GO_BACK.require(position >= least, () -> position + " came after " + least);
    RESULTS_ARE_EXACT.require(position <= end(), () -> position + " is past the end, " + end());
    RESULTS_ARE_EXACT.require(
        !isBetweenVersions(position), () -> position + " lies between two versions of a post");
    shown = Math.max(shown, position);
    trace.absorb(position);
  }

  private boolean isBetweenVersions(long position) {
    byte[] last = record(position);
    byte[] next = record(position + 1);
    return last.length > 0
        && RecordKind.REMOVE.isAt(last, 0)
        && Removal.reason(last, 0) == Removal.Reason.REPLACED
        && next.length > 0
        && RecordKind.POST.isAt(next, 0)
        && PostFacts.replaces(next, 0);
  }

  /** Holds a list of posts to the brute force. */
  void checkResult(Promise promise, Subscription subscription, long position, long[] order) {
    promise.require(
        position >= subscription.key.position()
            && position <= subscription.lostAt()
            && !subscription.hasEndedBy(position),
        () -> subscription + " has a result at " + position + ", where it does not stand");
    long[] expected = subscription.resultAt(position);
    promise.require(
        Arrays.equals(order, expected),
        () ->
            "%s, now in %s, has %s at %d, and should have %s"
                .formatted(
                    subscription,
                    plan.locate(subscription.key),
                    Arrays.toString(order),
                    position,
                    Arrays.toString(expected)));
  }

  void checkBodies(List<SharedPost> matches) {
    for (SharedPost post : matches) {
      RESULTS_ARE_EXACT.require(
          Arrays.equals(shown(post.record()), shown(record(post.position()))),
          () -> "post " + post.position() + " has another body");
    }
  }

  void checkGone(Subscription subscription, long position) {
    RESULTS_ARE_EXACT.require(
        subscription.hasEndedBy(position) && position <= subscription.lostAt(),
        () -> subscription + " is not unsubscribed at " + position);
  }

  void checkLost(Subscription subscription, long position) {
    RESULTS_ARE_EXACT.require(
        subscription.doubtedAt() <= position
            && (subscription.lostAt() <= end() || subscription.hasEndedBy(end())),
        () -> subscription + " is not lost at " + position);
  }

  /**
   * All of a post that a gateway shows. A router leaves out the words unless the body uses them.
   */
  private static byte[] shown(byte[] record) {
    if (record.length == 0
        || !RecordKind.POST.isAt(record, 0)
        || Records.bodyUsesWords(record, 0, record.length)) {
      return record;
    }
    byte[] body = Arrays.copyOfRange(record, Records.bodyFrom(record, 0), record.length);
    return Records.post(
        Records.latE7(record, 0),
        Records.lonE7(record, 0),
        new byte[0],
        PostFacts.of(record, 0),
        body);
  }
}
