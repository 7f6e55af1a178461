package org.nearwatch.router;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;

/** Writes a feed by hand. Each write returns its position. */
final class FeedBuilder {
  private final WireWriter records = new WireWriter();
  private final Map<Long, SubscriptionKey> keys = new HashMap<>();
  private int count;
  private long number;
  private long position;

  long post(int latE7, int lonE7, String words) {
    return post(latE7, lonE7, words, 0);
  }

  long post(int latE7, int lonE7, String words, int bodyBytes) {
    return add(Records.post(latE7, lonE7, words.getBytes(UTF_8), new byte[bodyBytes]));
  }

  long subscribe(int group, int latE7, int lonE7, int k, String keywords) {
    return subscribe(
        group, Records.subscribe(latE7, lonE7, k, keywords.getBytes(UTF_8), new byte[0]));
  }

  /** With a {@code none} that no post has, so that routers leave its narrowing to the matcher. */
  long subscribeUnfollowed(int group, int latE7, int lonE7, int k, String keyword) {
    byte[] words = (keyword + "\nunposted").getBytes(UTF_8);
    SubscribeFacts facts = SubscribeFacts.plain(0, false, 1);
    return subscribe(group, Records.subscribe(latE7, lonE7, k, words, facts, new byte[0]));
  }

  private long subscribe(int group, byte[] record) {
    Records.stamp(record, 0, 0, 0, group);
    keys.put(position + 1, Records.key(record, 0, position + 1));
    return add(record);
  }

  long unsubscribe(int group, long subscription) {
    byte[] record = Records.unsubscribe(keys.get(subscription));
    Records.stamp(record, 0, 0, 0, group);
    return add(record);
  }

  Tick planTick(Step step) {
    add(new PlanChange(0, List.of(step)).toRecord());
    return tick();
  }

  private long add(byte[] record) {
    records.bytes(record);
    count++;
    return ++position;
  }

  /** Ends the tick. With no writes it is a heartbeat. */
  Tick tick() {
    number += count > 0 ? 1 : 0;
    Tick tick = new Tick(number, position, 0, count, records.toBytes(), 0, records.size());
    records.clear();
    count = 0;
    return tick;
  }

  void leap() {
    position += 1L << 30;
  }

  long position() {
    return position;
  }

  static RecordBatch batchOf(Tick tick) {
    RecordBatch batch = new RecordBatch();
    tick.forEach(batch::add);
    return batch;
  }
}
