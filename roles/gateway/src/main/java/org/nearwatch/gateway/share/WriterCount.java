package org.nearwatch.gateway.share;

import java.util.Arrays;
import java.util.List;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Write;

/**
 * Tells whether the whole cluster has one writer, who can delay nobody else.
 *
 * <p>Each token is a writer. Connections without one cannot be: a program opens more of them as
 * soon as it has to wait, and would then be held back for its own sake. So they count as one writer
 * for each length of write, and the {@link Account#isGreedy greedy} ones among them as another.
 */
final class WriterCount {
  /** The lengths are under 256 bytes of words, more, and 4,096 bytes or more with all data. */
  private static final int SHORT_BYTES = 256;

  private static final int LONG_BYTES = 4096;
  private static final int LENGTHS = 3;

  /** One program may follow another, and nothing shows that the first will be back. */
  private static final long KEYLESS_MILLIS = 2000;

  /** It counts for {@code presentMillis} after it last had something to send. */
  record Writer(long id, long presentMillis) {
    /** For connections only. */
    Writer greedy() {
      return new Writer(id + LENGTHS, presentMillis);
    }
  }

  private long elsewhere = NodeStatus.NO_WRITER;
  private int gateways = 1;
  private long last = NodeStatus.NO_WRITER;
  private long lastUntilMillis = Long.MIN_VALUE;
  private long otherUntilMillis = Long.MIN_VALUE;

  static Writer of(Payer payer, List<Write> writes) {
    return payer.isToken()
        ? new Writer(payer.id(), ShareLedger.FORGET_MILLIS)
        : new Writer(byLength(writes), KEYLESS_MILLIS);
  }

  void note(Writer writer, long nowMillis) {
    if (writer.id() != last) {
      last = writer.id();
      otherUntilMillis = Math.max(otherUntilMillis, lastUntilMillis);
    }
    lastUntilMillis = nowMillis + writer.presentMillis();
  }

  private static int byLength(List<Write> writes) {
    long bytes = writes.stream().mapToLong(Estimate::wordBytes).sum() / writes.size();
    boolean isLong = FeedWriter.bytesOf(writes) / writes.size() >= LONG_BYTES;
    return isLong ? 3 : bytes < SHORT_BYTES ? 1 : 2;
  }

  void read(Roster roster) {
    long[] all =
        roster.sightings().values().stream()
            .filter(Roster.Sighting::up)
            .mapToLong(each -> each.status().writer())
            .filter(writer -> writer != NodeStatus.NO_WRITER)
            .toArray();
    elsewhere = Arrays.stream(all).reduce(NodeStatus.NO_WRITER, WriterCount::together);
    gateways = Math.max(1, all.length);
  }

  /** How many have a writer. */
  int gateways() {
    return gateways;
  }

  /** This gateway's, as {@link NodeStatus#writer} has it. */
  long here(long nowMillis) {
    if (nowMillis <= otherUntilMillis) {
      return NodeStatus.SEVERAL_WRITERS;
    }
    return nowMillis <= lastUntilMillis ? last : NodeStatus.NO_WRITER;
  }

  boolean areSeveral(long nowMillis) {
    return together(here(nowMillis), elsewhere) == NodeStatus.SEVERAL_WRITERS;
  }

  private static long together(long one, long other) {
    if (one == NodeStatus.NO_WRITER || one == other) {
      return other;
    }
    return other == NodeStatus.NO_WRITER ? one : NodeStatus.SEVERAL_WRITERS;
  }
}
