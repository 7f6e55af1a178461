package org.nearwatch.core.record;

import java.util.Arrays;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * The records that name some subscriptions of one group, from {@link Records#SEARCH_LEVEL} and only
 * with a store. A {@link RecordKind#KEEP} says that they are in use. A {@link RecordKind#SLEEP}
 * puts them to sleep, but for those that a keep or a wake has named after {@code idleAt}.
 *
 * <p>From {@link #ALL_LEVEL} a sleep may name nobody. Then the whole group is asleep at the end of
 * its tick, so the group's state there depends on no post.
 *
 * <pre>
 *   kind  group:4  idleAt  count  position ...
 * </pre>
 */
public record Roll(RecordKind kind, int group, long idleAt, long[] subscriptions) {
  public static final int ALL_LEVEL = 4;

  public static Roll sleepAll(int group) {
    return sleep(group, 0);
  }

  /** Whether a record, of any kind, puts its whole group to sleep. */
  public static boolean isSleepAll(byte[] data, int at, int length) {
    return RecordKind.SLEEP.isAt(data, at) && read(data, at, length).subscriptions.length == 0;
  }

  public static Roll keep(int group, long... subscriptions) {
    return new Roll(RecordKind.KEEP, group, 0, subscriptions);
  }

  public static Roll sleep(int group, long idleAt, long... subscriptions) {
    return new Roll(RecordKind.SLEEP, group, idleAt, subscriptions);
  }

  public byte[] toRecord() {
    WireWriter out = new WireWriter().u8(kind.code()).i32(group).varint(idleAt);
    out.varint(subscriptions.length);
    Arrays.stream(subscriptions).forEach(out::varint);
    return out.toBytes();
  }

  public static Roll read(byte[] data, int at, int length) {
    WireReader in = new WireReader(data, at + 1, length - 1);
    var roll =
        new Roll(RecordKind.of(data, at), in.i32(), Reach.readPosition(in), new long[in.count(1)]);
    Arrays.setAll(roll.subscriptions, _ -> Reach.readPosition(in));
    if (in.hasMore()) {
      throw new MalformedException("a roll goes on past its last subscription");
    }
    return roll;
  }
}
