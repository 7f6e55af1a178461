package org.nearwatch.matcher.history;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import org.nearwatch.core.plan.Group;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Engine;
import org.nearwatch.matcher.disk.GroupCheckpoint;

/**
 * Gives a checkpoint's state the feed that it claims to have applied, from any position on.
 *
 * <p>A result is the nearest of a set, so a state of this feed takes none of its posts again. It
 * also has each of its group's subscriptions that the feed leaves live, and none that it ends.
 */
final class StateAudit {
  final GroupCheckpoint checkpoint;

  private final Engine engine;
  private final Plan plan;

  /** The group's subscribes that the state lacks, and whose unsubscribes are still to come. */
  private final LongSet absent = new LongOpenHashSet();

  private boolean hasEndedOne;

  /** It spoils the engine. */
  StateAudit(GroupCheckpoint checkpoint, Engine engine, Plan plan) {
    this.checkpoint = checkpoint;
    this.engine = engine;
    this.plan = plan;
    engine.rewindToStart();
  }

  void take(RecordBatch batch) {
    int[] seen =
        IntStream.range(0, batch.size())
            .filter(i -> batch.position(i) <= checkpoint.position())
            .toArray();
    for (int i : seen) {
      if (batch.kind(i) == RecordKind.SUBSCRIBE || batch.kind(i) == RecordKind.UNSUBSCRIBE) {
        compare(batch.array(i), batch.offset(i), batch.position(i));
      }
    }
    int[] posts = IntStream.of(seen).filter(i -> batch.kind(i) == RecordKind.POST).toArray();
    engine.apply(batch, posts, posts.length);
  }

  private void compare(byte[] data, int at, long position) {
    SubscriptionKey key = Records.key(data, at, position);
    boolean has = engine.contains(key.position());
    if (RecordKind.UNSUBSCRIBE.isAt(data, at)) {
      absent.remove(key.position());
      hasEndedOne |= has && key.equals(engine.key(key.position()));
    } else if (!has && (Records.group(data, at) == checkpoint.group() || isInherited(key))) {
      absent.add(position);
    }
  }

  private boolean isInherited(SubscriptionKey key) {
    Group home = plan.locate(key);
    return home != null && home.id() == checkpoint.group() && plan.losses().lostAt(key) <= 0;
  }

  /** Some of the feed cannot be read, and may have had any unsubscribe. */
  void skip() {
    absent.clear();
  }

  /** Call it once the feed has reached the checkpoint. */
  boolean agrees() {
    return engine.insertions() == 0 && absent.isEmpty() && !hasEndedOne;
  }
}
