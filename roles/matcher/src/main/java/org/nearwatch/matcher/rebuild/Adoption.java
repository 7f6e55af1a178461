package org.nearwatch.matcher.rebuild;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.plan.Extent;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.storage.ExpiredSearch;
import org.nearwatch.storage.Pins;
import org.nearwatch.storage.StoreClient;
import org.nearwatch.storage.Stored;

/**
 * Gives an engine the subscriptions with which a rebuilt group begins, from all shards at once.
 *
 * <p>It takes those that were made through a <em>start</em>, and the store answers about its
 * present, which is at or past that. So each subscribe that it gives was live at the start, and any
 * that it leaves out has ended by {@link #exactAt}. It may have a later version than at the start,
 * but begins again at that one's revision. Subscriptions do not affect each other, so all copies
 * are equal from there on.
 */
final class Adoption {
  /** A page is asked for again after this long. */
  private static final long PATIENCE_MILLIS = 2000;

  /** Its links are its own, so no fill and no reader waits behind a page. */
  private final StoreClient store;

  private final Loop loop;
  private final RebuildHost host;
  private final Plan plan;
  private final Group group;
  private final long start;
  private final ObjLongConsumer<RecordBatch> engine;
  private final Runnable progressed;
  private final List<Extent> extents;
  private final List<ExpiredSearch> expired = new ArrayList<>();
  private int shardsLeft;
  private long exactAt;
  private boolean closed;

  /**
   * For each page, {@code engine} is given its subscribes and the start, and then {@code
   * progressed} is run.
   */
  Adoption(
      Env env,
      RebuildHost host,
      Plan plan,
      Group group,
      long start,
      ObjLongConsumer<RecordBatch> engine,
      Runnable progressed) {
    loop = env.loop();
    store = host.newStoreClient(PATIENCE_MILLIS);
    store.onPlan(plan);
    this.host = host;
    this.plan = plan;
    this.group = group;
    this.start = start;
    this.engine = engine;
    this.progressed = progressed;
    extents = Extent.of(plan, group, start);
    exactAt = start;
    shardsLeft = extents.isEmpty() ? 0 : plan.shards().size();
    for (int shard = 0; shard < shardsLeft; shard++) {
      new Scan(shard).ask();
    }
  }

  int group() {
    return group.id();
  }

  boolean isDone() {
    return shardsLeft == 0;
  }

  /** The position of the latest answer. */
  long exactAt() {
    return exactAt;
  }

  /** Those that may have been the group's, and that it has left out for having expired. */
  LongStream expired() {
    return expired.stream()
        .sorted(Comparator.comparingLong(ExpiredSearch::at))
        .mapToLong(ExpiredSearch::subscription);
  }

  void follow(Plan latest) {
    store.onPlan(latest);
  }

  void close() {
    closed = true;
    store.close();
  }

  private void adopt(List<Stored> subscribes) {
    RecordBatch batch = new RecordBatch(new Phrases());
    for (Stored each : subscribes) {
      SubscriptionKey key = Records.key(each.record(), 0, each.position());
      Group home = plan.locate(key);
      if (home != null && home.id() == group.id() && !plan.losses().isLost(key.position())) {
        batch.add(each.position(), each.record());
      }
    }
    engine.accept(batch, start);
    host.storeBodies(batch);
  }

  /** They are asked for after a shard's pages, and so include all that those have left out. */
  private final class Expiries implements StoreClient.Reply<List<ExpiredSearch>> {
    private final int shard;

    Expiries(int shard) {
      this.shard = shard;
    }

    void ask() {
      if (!closed) {
        store.expired(shard, exactAt, this);
      }
    }

    /** The plan does not say which of the retired groups this one descends from. */
    @Override
    public void onAnswer(List<ExpiredSearch> latest, long position) {
      latest.stream()
          .filter(each -> each.group() == group.id() || !plan.groups().containsKey(each.group()))
          .forEach(expired::add);
      shardsLeft--;
      progressed.run();
    }

    @Override
    public void onUnavailable(int silent) {
      ask();
    }
  }

  /** Goes through the extents in one shard, and never gives up. */
  private final class Scan implements StoreClient.Reply<Pins> {
    private final int shard;
    private int extent;
    private Pins.Cursor cursor = Pins.Cursor.START;

    Scan(int shard) {
      this.shard = shard;
    }

    void ask() {
      if (closed) {
        return;
      }
      if (host.isHeld()) {
        loop.schedule(Rebuilder.DISK_POLL_MILLIS, this::ask);
      } else {
        store.pins(shard, extents.get(extent), cursor, start, this);
      }
    }

    @Override
    public void onAnswer(Pins page, long position) {
      adopt(page.subscribes());
      exactAt = Math.max(exactAt, position);
      Pins.Cursor next = page.next();
      cursor = next == null ? Pins.Cursor.START : next;
      if (next != null || ++extent < extents.size()) {
        ask();
      } else if (plan.level() >= ExpiredSearch.LEVEL) {
        new Expiries(shard).ask();
      } else {
        shardsLeft--;
      }
      progressed.run();
    }

    @Override
    public void onUnavailable(int silent) {
      ask();
    }
  }
}
