package org.nearwatch.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.TimeSheet;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.storage.Sharding;

/**
 * Reads the feed for a node's copies. Each begins with a reader of its own, so that one which is
 * behind holds up no other, and readers become one when they reach the same position.
 */
final class FeedFollowers {
  private final Env env;
  private final List<Address> logs;
  private final IntSupplier shards;
  private final Runnable progress;
  private final TimeSheet sheet;
  private final List<Follower> all = new ArrayList<>();
  private long resumedAtMillis;

  /** {@code progress} runs after each tick. */
  FeedFollowers(Env env, List<Address> logs, IntSupplier shards, Runnable progress) {
    this.env = env;
    this.logs = logs;
    this.shards = shards;
    this.progress = progress;
    sheet = new TimeSheet(env.loop());
    resumedAtMillis = env.loop().nowMillis();
  }

  void add(ShardCopy copy) {
    all.add(new Follower(copy));
  }

  void remove(ShardCopy copy) {
    for (Follower follower : List.copyOf(all)) {
      if (follower.copies.remove(copy.shard) != null && follower.copies.isEmpty()) {
        follower.close();
      }
    }
  }

  /**
   * Says, perhaps at once, whether the feed between a position and a gap may have a tick that a
   * copy lacks, and that changes some shard.
   */
  void seekChange(Ancestry seen, long after, Losses.Gap gap, Consumer<Boolean> found) {
    if (after >= gap.after()) {
      found.accept(false);
    } else {
      new Scout(seen, after, gap, found).start();
    }
  }

  /** Lets those go on whose copies no longer wait for the disk. */
  void resume() {
    all.stream().filter(each -> !each.waitsForDisk()).forEach(each -> each.reader.resume());
    long now = env.loop().nowMillis();
    sheet.waited(all.stream().anyMatch(Follower::waitsForDisk) ? now - resumedAtMillis : 0);
    resumedAtMillis = now;
  }

  void report(NodeStatus.Builder status) {
    sheet.report(status);
  }

  private interface Changes {
    void change(int shard, ShardCopy.Reading change);
  }

  private void forEachChange(Tick tick, Changes changes) {
    if (!tick.isPlan()) {
      tick.forEach((position, data, at, length) -> read(position, data, at, length, changes));
    }
  }

  private void read(long position, byte[] data, int at, int length, Changes changes) {
    int count = shards.getAsInt();
    switch (Records.kind(data, at)) {
      case Records.POST ->
          changes.change(
              Sharding.ofPost(Records.id(data, at, length), position, count),
              contents -> contents.add(position, Arrays.copyOfRange(data, at, at + length)));
      case Records.SUBSCRIBE ->
          changes.change(
              Sharding.ofSubscribe(position, count),
              contents -> contents.add(position, Arrays.copyOfRange(data, at, at + length)));
      case Records.REMOVE ->
          changes.change(
              Sharding.ofPost(Records.id(data, at, length), Removal.post(data, at), count),
              contents -> contents.removePost(Removal.post(data, at)));
      case Records.UNSUBSCRIBE ->
          changes.change(
              Sharding.ofSubscribe(Records.target(data, at), count),
              contents -> contents.unsubscribe(Records.key(data, at, position)));
      default -> {}
    }
  }

  private final class Scout implements FeedCheck.Listener, FeedReader.Listener {
    private final Ancestry seen;
    private final long after;
    private final Losses.Gap gap;
    private final Consumer<Boolean> done;
    private @Nullable FeedReader reader;
    private boolean found;

    Scout(Ancestry seen, long after, Losses.Gap gap, Consumer<Boolean> done) {
      this.seen = seen;
      this.after = after;
      this.gap = gap;
      this.done = done;
    }

    /** The feed before a gap may be trimmed, but the tick after it still has its checksum. */
    void start() {
      OptionalInt checksum = seen.checksumAt(gap.after());
      if (checksum.isPresent()) {
        var _ = new FeedCheck(env, logs, gap.before() - 1, checksum.getAsInt(), this);
      } else {
        onCompared(false);
      }
    }

    @Override
    public void onCompared(boolean same) {
      if (same) {
        done.accept(false);
      } else {
        reader = new FeedReader(env, logs, after, this);
      }
    }

    @Override
    public void onGone(long oldestPosition) {
      onCompared(false);
    }

    @Override
    public void onTick(Tick tick) {
      if (!seen.has(tick.endPosition(), tick.checksumAfter())) {
        forEachChange(tick, (_, _) -> found = true);
      }
      if (found || tick.endPosition() >= gap.after()) {
        end(found);
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      end(true);
    }

    @Override
    public void onHole() {
      end(true);
    }

    private void end(boolean mayChange) {
      Objects.requireNonNull(reader).close();
      done.accept(mayChange);
    }
  }

  private final class Follower implements FeedReader.Listener {
    final SortedMap<Integer, ShardCopy> copies = new TreeMap<>();
    final FeedReader reader;
    boolean hasTicked;

    Follower(ShardCopy first) {
      copies.put(first.shard, first);
      List<Address> sources = new ArrayList<>(logs);
      Collections.rotate(sources, env.loop().random().nextInt(sources.size()));
      reader = new FeedReader(env, sources, first.readsAfter(), this);
    }

    void close() {
      reader.close();
      all.remove(this);
    }

    boolean waitsForDisk() {
      return copies.values().stream().anyMatch(ShardCopy::waitsForDisk);
    }

    @Override
    public void onTick(Tick tick) {
      List<ShardCopy> accepting =
          List.copyOf(copies.values()).stream().filter(copy -> copy.accepts(tick)).toList();
      sheet.beginBatch();
      forEachChange(tick, this::change);
      accepting.forEach(copy -> copy.endTick(tick));
      if (!tick.isPlan()) {
        tick.forEach((position, _, _, length) -> sheet.weigh(position, length));
      }
      sheet.endBatch();
      hasTicked = true;
      if (waitsForDisk()) {
        reader.pause();
      } else if (!copies.isEmpty()) {
        absorbEquals();
      }
      progress.run();
    }

    private void change(int shard, ShardCopy.Reading change) {
      ShardCopy copy = copies.get(shard);
      if (copy != null) {
        copy.apply(change);
      }
    }

    private void absorbEquals() {
      for (Follower other : List.copyOf(all)) {
        if (!equals(other) && other.hasTicked && other.reader.position() == reader.position()) {
          copies.putAll(other.copies);
          other.close();
        }
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      for (ShardCopy copy : List.copyOf(copies.values())) {
        copy.onTrimmed(oldestPosition);
      }
    }

    @Override
    public void onHole() {
      copies.values().forEach(ShardCopy::onHole);
    }
  }
}
