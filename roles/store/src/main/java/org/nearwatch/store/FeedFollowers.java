package org.nearwatch.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;
import org.nearwatch.feed.FeedCheck;
import org.nearwatch.feed.FeedReader;
import org.nearwatch.feed.Slice;
import org.nearwatch.storage.Sharding;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Foresight;

/**
 * Reads the feed for a node's copies. Each begins with a reader of its own, so that one which is
 * behind holds up no other, and readers become one when they reach the same position. Beyond a few
 * readers, a copy waits with one that is behind it until that has come to its position. A reader is
 * sent only the {@link Slice} of its copies.
 */
final class FeedFollowers {
  /** Of followers, and of scouts. Each may have {@code ReadProtocol.WINDOW_BYTES} in the heap. */
  private static final int MOST_READERS = 4;

  private final Env env;
  private final List<Address> logs;
  private final IntSupplier shards;
  private final Runnable progress;
  private final TimeSheet sheet;
  private final List<Follower> all = new ArrayList<>();

  /** The first few are at work. */
  private final List<Scout> scouts = new ArrayList<>();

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
    long after = copy.readsAfter();
    Follower follower = all.size() < MOST_READERS ? open(after) : nearestBehind(after);
    follower.copies.put(copy.shard, copy);
    follower.askForItsShards();
  }

  private Follower open(long after) {
    all.add(new Follower(after));
    return all.getLast();
  }

  /** If all are past the position, the hindmost goes back to it. */
  private Follower nearestBehind(long after) {
    List<Follower> inOrder =
        all.stream().sorted(Comparator.comparingLong(each -> each.reader.position())).toList();
    for (Follower follower : inOrder.reversed()) {
      if (follower.reader.position() <= after) {
        return follower;
      }
    }
    inOrder.getFirst().close();
    Follower earlier = open(after);
    earlier.copies.putAll(inOrder.getFirst().copies);
    return earlier;
  }

  void remove(ShardCopy copy) {
    for (Follower follower : List.copyOf(all)) {
      if (follower.copies.remove(copy.shard) != null && follower.copies.isEmpty()) {
        follower.close();
      } else {
        follower.askForItsShards();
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
      scouts.add(new Scout(seen, after, gap, found));
      if (scouts.size() <= MOST_READERS) {
        scouts.getLast().start();
      }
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
    status.figure("shard_feed_readers", all.size());
  }

  private record NewPost(long position, long idHash, byte[] data, int at, int length)
      implements ShardCopy.Reading {
    @Override
    public void announce(Foresight foresight) {
      foresight.add(idHash);
    }

    @Override
    public void read(Contents contents) throws IOException {
      contents.add(position, Arrays.copyOfRange(data, at, at + length));
    }
  }

  private record Remove(long position, long post) implements ShardCopy.Reading {
    @Override
    public void announce(Foresight foresight) {
      foresight.remove(post);
    }

    @Override
    public void read(Contents contents) throws IOException {
      contents.removePost(post, position);
    }
  }

  /** What a record does to a copy of the shard that it belongs to. */
  private static ShardCopy.Reading changeOf(long position, byte[] data, int at, int length) {
    RecordKind kind = RecordKind.of(data, at);
    return switch (kind) {
      case POST ->
          new NewPost(position, Records.idHash(Records.id(data, at, length)), data, at, length);
      case SUBSCRIBE ->
          contents -> contents.add(position, Arrays.copyOfRange(data, at, at + length));
      case REMOVE -> new Remove(position, Removal.post(data, at));
      case UNSUBSCRIBE ->
          contents -> contents.unsubscribe(Arrays.copyOfRange(data, at, at + length), position);
      case REVISE ->
          contents -> contents.revise(position, Arrays.copyOfRange(data, at, at + length));
      case NOTE -> contents -> contents.renew(position, Arrays.copyOfRange(data, at, at + length));
      case RESPELL, WIDEN, FILL, SLEEP, KEEP, PLAN, EDIT, CLAIM, REPOST -> throw kind.outOfPlace();
    };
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
        end(false);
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
      if (!tick.isPlan() && !seen.has(tick.endPosition(), tick.checksumAfter())) {
        tick.forEach(
            (position, data, at, length) ->
                found |= Sharding.ofRecord(position, data, at, length, 1) != Sharding.NONE);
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
      if (reader != null) {
        reader.close();
      }
      scouts.remove(this);
      if (scouts.size() >= MOST_READERS) {
        scouts.get(MOST_READERS - 1).start();
      }
      done.accept(mayChange);
    }
  }

  private final class Follower implements FeedReader.Listener {
    final SortedMap<Integer, ShardCopy> copies = new TreeMap<>();
    final FeedReader reader;
    boolean hasTicked;

    Follower(long after) {
      reader = new FeedReader(env, logs, after, this);
    }

    void askForItsShards() {
      reader.setSlice(new Slice(shards.getAsInt(), List.copyOf(copies.keySet())));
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
      @Nullable ShardCopy[] accepting = new ShardCopy[shards.getAsInt()];
      for (ShardCopy copy : List.copyOf(copies.values())) {
        boolean isDue = tick.endPosition() >= copy.readsAfter() + (tick.isHeartbeat() ? 0 : 1);
        accepting[copy.shard] = isDue && copy.accepts(tick) ? copy : null;
      }
      sheet.beginBatch();
      apply(tick, accepting);
      for (ShardCopy copy : accepting) {
        if (copy != null) {
          copy.endTick(tick);
        }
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

    private void apply(Tick tick, @Nullable ShardCopy[] accepting) {
      List<List<ShardCopy.Reading>> byShard = new ArrayList<>();
      for (int shard = 0; shard < accepting.length; shard++) {
        byShard.add(new ArrayList<>());
      }
      if (!tick.isPlan()) {
        tick.forEach(
            (position, data, at, length) -> {
              if (length == 0) {
                return;
              }
              int shard = Sharding.ofRecord(position, data, at, length, accepting.length);
              if (shard == Sharding.ALL) {
                byShard.forEach(own -> own.add(changeOf(position, data, at, length)));
              } else if (shard != Sharding.NONE && accepting[shard] != null) {
                byShard.get(shard).add(changeOf(position, data, at, length));
              }
              sheet.weigh(position, length);
            });
      }
      for (ShardCopy copy : accepting) {
        if (copy != null) {
          copy.apply(byShard.get(copy.shard));
        }
      }
    }

    private void absorbEquals() {
      for (Follower other : List.copyOf(all)) {
        if (!equals(other) && other.hasTicked && other.reader.position() == reader.position()) {
          copies.putAll(other.copies);
          other.close();
          askForItsShards();
        }
      }
    }

    @Override
    public void onTrimmed(long oldestPosition) {
      close();
      for (ShardCopy copy : copies.values()) {
        if (isAhead(copy)) {
          add(copy);
        } else {
          copy.onTrimmed(oldestPosition);
        }
      }
    }

    private boolean isAhead(ShardCopy copy) {
      return copy.readsAfter() > reader.position();
    }

    @Override
    public void onHole() {
      copies.values().stream().filter(copy -> !isAhead(copy)).forEach(ShardCopy::onHole);
    }
  }
}
