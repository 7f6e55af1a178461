package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.Format;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;

/**
 * Entries of version 1 that meet every rule: plans that are taken and refused, retries on both
 * sides of a window of 500, conflicts, crowds, a clock that jumps, and a leap. They must never
 * change.
 */
final class Story {
  static final int WINDOW = 500;

  private Story() {}

  static List<byte[]> entries() {
    Random random = new Random(1);
    List<byte[]> entries = new ArrayList<>();
    entries.add(writes(0, List.of(Samples.subscribe("too early", 0))));
    entries.add(plan(Samples.firstPlan()));
    entries.add(plan(Samples.firstPlan()));
    List<List<String>> holders = List.of(List.of(Samples.MATCHER.name()));
    for (int lane = 1; lane <= 8; lane++) {
      Step step = new Step.AddLane(new Branch.Leaf(2 + lane), holders);
      entries.add(plan(new PlanChange(lane, List.of(step))));
    }
    for (int tick = 0; tick < 200; tick++) {
      List<Write> writes = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        writes.add(write(random, 60 * tick + i));
      }
      entries.add(writes(tick == 150 ? 0 : 100_000 + 10L * tick, writes));
      if (tick == 120) {
        entries.add(head(0).u8(2).toBytes());
      }
    }
    return entries;
  }

  private static Write write(Random random, int serial) {
    int name = random.nextInt(5) == 0 ? serial - random.nextInt(2 * WINDOW) : serial;
    byte[] key = Integer.toString(name).getBytes(UTF_8);
    String word = "w" + Math.floorMod(name, 17);
    int lat = name % 3 == 0 ? name * 70_001 : 5000;
    if (name % 2 == 0) {
      byte[] keywords = (word + "\nw" + Math.floorMod(name, 5)).getBytes(UTF_8);
      return new Write(Records.subscribe(lat, 0, 3, keywords, key), key);
    } else if (name % 13 == 0) {
      return new Write(Records.unsubscribe(new SubscriptionKey(20, lat, 0, 1, serial % 11)), key);
    }
    byte[] body = {(byte) (random.nextInt(4) == 0 ? 1 : 0)};
    return new Write(Records.post(lat, 0, (word + " " + word + " w1").getBytes(UTF_8), body), key);
  }

  private static byte[] plan(PlanChange change) {
    byte[] record = change.toRecord();
    return head(0).u8(0).varint(1).i64(-1 - change.base()).i64(0).bytes(record).toBytes();
  }

  static byte[] writes(long wallMillis, List<Write> writes) {
    WireWriter out = head(wallMillis).u8(0);
    out.list(writes, (write, _) -> out.i64(write.key()).i64(write.check()).bytes(write.record()));
    return out.toBytes();
  }

  private static WireWriter head(long wallMillis) {
    return new Format("feed-entry", 1).write(new WireWriter()).i64(7).varint(wallMillis);
  }
}
