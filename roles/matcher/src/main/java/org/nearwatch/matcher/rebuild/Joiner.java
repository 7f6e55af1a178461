package org.nearwatch.matcher.rebuild;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.Tick;
import org.nearwatch.engine.Engine;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Priority;
import org.nearwatch.feed.Write;
import org.nearwatch.matcher.disk.FeedMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes groups from the store, asleep and at the present, so that no post is read or routed for
 * their past. See journal/rebuild-joins-at-the-present.md.
 *
 * <p>It makes one at a time. The feed's {@linkplain Tick#searches searches} wait while an {@link
 * Adoption} takes the subscriptions up to there. It then applies the later ones, and writes a
 * {@linkplain Roll#sleepAll sleep of all}. At the end of that record's tick every copy of the group
 * has the same state, whatever it was before, and so the new one starts there.
 *
 * <p>So no holder waits for another, which may be slow. A second sleep only makes the watched wake
 * again, and mostly the group has been fetched before it comes to that.
 */
final class Joiner implements FeedReader.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);

  /** The log refuses the sleep of a group that it has retired, and the plan soon says so too. */
  private static final long REWRITE_MILLIS = 200;

  private static final class Making {
    final Group group;
    final Engine engine;
    final Adoption adoption;

    boolean hasWritten;

    Making(Group group, Engine engine, Adoption adoption) {
      this.group = group;
      this.engine = engine;
      this.adoption = adoption;
    }
  }

  private final Env env;
  private final List<Address> logs;
  private final String self;
  private final RebuildHost host;
  private final Rebuilder.Listener listener;
  private final SortedMap<Integer, Group> waiting = new TreeMap<>();
  private final RecordBatch batch = new RecordBatch(new Phrases());
  private Plan plan = Plan.EMPTY;
  private @Nullable Making making;

  /** These two are open while there is a group to make. */
  private @Nullable FeedReader reader;

  private @Nullable FeedWriter writer;

  /** The end of the last tick read, or of the plan's own from which the reader began. */
  private long position;

  private long retryAtMillis = Long.MIN_VALUE;

  Joiner(Env env, List<Address> logs, String self, RebuildHost host, Rebuilder.Listener listener) {
    this.env = env;
    this.logs = logs;
    this.self = self;
    this.host = host;
    this.listener = listener;
  }

  void keepOnly(Plan latest, Collection<Integer> groups) {
    // A leap may give a group's id to another, and lose what the reader has read.
    if (latest.losses().leaptTo() != plan.losses().leaptTo()) {
      dropAll();
    }
    plan = latest;
    waiting.keySet().retainAll(groups);
    if (making != null && groups.contains(making.group.id())) {
      making.adoption.follow(plan);
    } else {
      beginNext();
    }
  }

  /** Ask again for as long as the group has no other source. */
  void ask(Group group) {
    if (!underWay().containsKey(group.id()) && env.loop().nowMillis() >= retryAtMillis) {
      waiting.put(group.id(), group);
      if (making == null) {
        beginNext();
      }
    }
  }

  /**
   * The groups that it has been asked for, each with the position after which it needs the feed.
   */
  SortedMap<Integer, Long> underWay() {
    SortedMap<Integer, Long> positions = new TreeMap<>();
    waiting.keySet().forEach(group -> positions.put(group, position));
    if (making != null) {
      positions.put(making.group.id(), position);
    }
    return positions;
  }

  long floor() {
    return making == null ? Long.MAX_VALUE : position;
  }

  Stream<Engine> engines() {
    return making == null ? Stream.empty() : Stream.of(making.engine);
  }

  /** A group's holders give it different turns, so that each can fetch what the other has made. */
  private void beginNext() {
    if (making != null) {
      making.adoption.close();
      making = null;
    }
    Group group = waiting.values().stream().min(Comparator.comparingInt(this::turnOf)).orElse(null);
    if (group == null || position < plan.position()) {
      hangUp();
    }
    if (group == null) {
      return;
    }
    waiting.remove(group.id());
    if (reader == null) {
      position = plan.position();
      reader = FeedReader.ofSearches(env, logs, position, this);
    }
    reader.pause();
    Engine engine = new Engine();
    engine.setLazy(true);
    making =
        new Making(
            group,
            engine,
            new Adoption(env, host, plan, group, position, engine::adoptAsleep, this::review));
    review();
  }

  private int turnOf(Group group) {
    return Math.floorMod(group.id() + group.matchers().indexOf(self), group.holders().size());
  }

  /** Runs whenever the engine has gained something. */
  private void review() {
    if (making == null || reader == null) {
      return;
    }
    if (host.spareBytes() < 0) {
      LOG.warn("the heap is full, so group {} is rebuilt later", making.group.id());
      if (making.adoption.isDone()) {
        host.onOverflow(making.group.id());
      }
      putOff();
    } else if (making.adoption.isDone() && host.isHeld()) {
      reader.pause();
      env.loop().schedule(Rebuilder.DISK_POLL_MILLIS, this::review);
    } else if (making.adoption.isDone()) {
      reader.resume();
      writeIfDue(making);
    }
  }

  private boolean isExact(Making one) {
    return one.adoption.isDone() && position >= one.adoption.exactAt();
  }

  private void writeIfDue(Making one) {
    if (one.hasWritten || !isExact(one)) {
      return;
    }
    one.hasWritten = true;
    writer = writer == null ? new FeedWriter(env, logs, Priority.OWED) : writer;
    writer.appendAdmitted(
        List.of(new Write(Roll.sleepAll(one.group.id()).toRecord(), null)),
        null,
        outcomes -> {
          if (!outcomes.getFirst().isInFeed()) {
            env.loop().schedule(REWRITE_MILLIS, () -> one.hasWritten = false);
          }
        });
  }

  @Override
  public void onTick(Tick tick) {
    Making one = making;
    if (one == null || tick.startPosition() != position) {
      // A leap has lost the plan that this node knows, or what the store had seen.
      putOff();
      return;
    }
    host.stretchEnds()
        .step(
            new FeedMark.Point(tick.startPosition(), tick.checksumBefore()),
            new FeedMark.Point(tick.endPosition(), tick.checksumAfter()),
            tick.run());
    position = tick.endPosition();
    boolean isAllAsleep = !tick.isPlan() && apply(tick, one);
    if (isAllAsleep && isExact(one)) {
      making = null;
      one.adoption.close();
      one.adoption.expired().forEach(one.engine::adoptExpired);
      listener.onRebuilt(one.group, one.engine, position);
      beginNext();
    } else {
      review();
    }
  }

  /**
   * Returns whether the tick has a sleep of all for the group. The log takes none for a group that
   * is retired, so plan records need no look.
   */
  private boolean apply(Tick tick, Making one) {
    batch.clear();
    boolean[] isAllAsleep = {false};
    tick.forEach(
        (at, data, from, length) -> {
          if (length > 0 && Records.group(data, from) == one.group.id()) {
            batch.add(at, data, from, length);
            isAllAsleep[0] |= Roll.isSleepAll(data, from, length);
          }
        });
    batch.endTick(tick.endPosition());
    one.engine.apply(batch);
    host.storeBodies(batch);
    return isAllAsleep[0];
  }

  @Override
  public void onTrimmed(long oldestPosition) {
    putOff();
  }

  private void putOff() {
    retryAtMillis = env.loop().nowMillis() + Rebuilder.RETRY_MILLIS;
    dropAll();
  }

  private void dropAll() {
    waiting.clear();
    beginNext();
  }

  private void hangUp() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }
}
