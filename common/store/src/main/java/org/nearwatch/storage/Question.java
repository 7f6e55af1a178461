package org.nearwatch.storage;

import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Asks for the nearest live posts that match a subscription.
 *
 * @param subscribe a subscribe's record, of which the pin, the words and the filters count, its cap
 *     among them. Its k, its {@code existing} and its body do not
 * @param after only later posts count, by {@code PostFacts.since}
 * @param reach only posts within it count
 * @param count how many are wanted at most, from 1 to {@link #MAX_COUNT}
 * @param withAttributes whether the matches should have theirs, for an asker who filters them
 */
public record Question(
    byte[] subscribe, long after, Reach reach, int count, boolean withAttributes) {
  /** Leaves room for neighbours who share a question. */
  public static final int MAX_COUNT = 1024;

  public Question {
    Records.check(RecordKind.SUBSCRIBE, subscribe, 0, subscribe.length);
    if (count < 1 || count > MAX_COUNT) {
      throw new MalformedException("a question cannot ask for " + count + " posts");
    }
  }

  public Question(byte[] subscribe, long after, Reach reach, int count) {
    this(subscribe, after, reach, count, /* withAttributes= */ false);
  }

  public void write(WireWriter out) {
    reach.write(out.bytes(subscribe, 0, Records.bodyFrom(subscribe, 0)).varint(after));
    out.varint(count).bool(withAttributes);
  }

  public static Question read(WireReader in) {
    return new Question(in.bytes(), in.varlong(), Reach.read(in), in.varint(), in.bool());
  }
}
