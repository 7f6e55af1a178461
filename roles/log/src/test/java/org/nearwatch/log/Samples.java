package org.nearwatch.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Branch;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Split;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.feed.Write;

/** Writes and plans for tests of the log. */
public final class Samples {
  public static final NodeSpec MATCHER =
      new NodeSpec("matcher", Role.MATCHER, "matcher", new Address("matcher", 1), 0);

  private Samples() {}

  /** An entry of the consensus log with just this write. */
  public static byte[] entryOf(Write write) {
    WireWriter entry = Entry.begin(1, 0, Rules.proposed(Settings.DEFAULTS), 0);
    entry.u8(Entry.Item.WRITES.ordinal()).varint(1);
    return entry
        .i64(write.key())
        .i64(write.check())
        .i64(write.digest())
        .bytes(write.record())
        .toBytes();
  }

  /** Group 1 south of the equator and group 2 north of it, both on {@link #MATCHER}. */
  public static PlanChange firstPlan() {
    Branch root = new Branch.Fork(new Split.Latitude(0), new Branch.Leaf(1), new Branch.Leaf(2));
    List<String> holders = List.of(MATCHER.name());
    return new PlanChange(
        0,
        List.of(
            new Step.PutMember(new Member(MATCHER, false)),
            new Step.AddLane(root, List.of(holders, holders))));
  }

  /** The same, with a store of one shard. */
  public static PlanChange firstPlanWithStore() {
    var store = new NodeSpec("store", Role.STORE, "store", new Address("store", 1), 0);
    List<Step> steps = new ArrayList<>();
    steps.add(new Step.PutMember(new Member(store, false)));
    steps.add(new Step.FoundStore(List.of(List.of(store.name()))));
    steps.addAll(firstPlan().steps());
    return new PlanChange(0, steps);
  }

  public static byte[] postRecord(String body) {
    return Records.post(10, 20, "red bike".getBytes(UTF_8), body.getBytes(UTF_8));
  }

  /** A post whose id and body are both {@code id}. */
  public static Write post(String id) {
    return new Write(postRecord(id), id.getBytes(UTF_8));
  }

  public static List<Write> posts(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> post(prefix + i)).toList();
  }

  public static Write subscribe(String key, int latE7) {
    byte[] record = Records.subscribe(latE7, 0, 3, "sofa\nbike".getBytes(UTF_8), new byte[0]);
    return new Write(record, key.getBytes(UTF_8));
  }
}
