package org.nearwatch.router;

import java.util.Arrays;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.routing.RouteProtocol;
import org.nearwatch.routing.TickMessage;

/** Writes one matcher's part of a {@link RoutedTick} as a {@link TickMessage}. It can be reused. */
public final class TickMessageWriter {
  private final WireWriter out = new WireWriter();

  /** The items that any of the groups needs, as bits and then in order. */
  private long[] marks = new long[0];

  private int[] chosen = new int[0];

  /** For each of those items, its place among them. */
  private int[] ranks = new int[0];

  private int posts;

  /** Gives the message, which is valid until the next call. */
  public WireWriter write(RoutedTick routed, long askId, long newestTick, int[] groups) {
    Tick tick = routed.tick;
    out.clear().u8(RouteProtocol.Reply.DELIVERY.ordinal()).varint(askId).varint(newestTick);
    out.varint(tick.number()).varint(tick.startPosition()).varint(tick.endPosition());
    out.varint(tick.wallMillis()).i32(tick.checksumBefore()).i32(tick.checksumAfter());
    out.i64(tick.run());
    out.list(
        routed.steps.stream()
            .filter(
                step ->
                    step instanceof Step.SetLevel || Arrays.stream(groups).anyMatch(step::retires))
            .toList(),
        Step::write);
    writeItems(routed, choose(routed, groups));
    out.varint(groups.length);
    for (int group : groups) {
      writeShare(routed.share(group), tick.endPosition());
    }
    if (routed.whole != null) {
      routed.whole.write(out);
      posts = routed.posts;
    }
    return out;
  }

  /** The number of posts in the last message. */
  public int posts() {
    return posts;
  }

  private int choose(RoutedTick routed, int[] groups) {
    int words = Math.ceilDiv(routed.itemCount(), Long.SIZE);
    if (words > marks.length) {
      marks = new long[2 * words];
      chosen = new int[marks.length * Long.SIZE];
      ranks = new int[chosen.length];
    }
    for (int group : groups) {
      RoutedTick.Share share = routed.share(group);
      int[] items = share.items();
      for (int i = share.from(); i < share.to(); i++) {
        marks[items[i] >>> 6] |= 1L << items[i];
      }
    }
    int count = 0;
    for (int word = 0; word < words; word++) {
      for (long bits = marks[word]; bits != 0; bits &= bits - 1) {
        int item = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        ranks[item] = count;
        chosen[count++] = item;
      }
      marks[word] = 0;
    }
    return count;
  }

  private void writeItems(RoutedTick routed, int count) {
    byte[] data = routed.tick.data();
    out.varint(count);
    posts = 0;
    for (int first = 0, end, previous = -1; first < count; first = end) {
      int record = routed.record(chosen[first]);
      end = first + 1;
      while (end < count && routed.record(chosen[end]) == record) {
        end++;
      }
      out.varint(record - previous);
      previous = record;
      if (Records.isPostOrRemove(data, routed.offset(record))) {
        writePost(routed, record, first, end);
        posts += RecordKind.POST.isAt(data, routed.offset(record)) ? 1 : 0;
      } else {
        out.bytes(data, routed.offset(record), routed.length(record));
      }
    }
  }

  /**
   * The words of a post or a remove are left out, but for the terms that passed, unless its body
   * needs them or it is long.
   */
  private void writePost(RoutedTick routed, int record, int first, int end) {
    byte[] data = routed.tick.data();
    int at = routed.offset(record);
    int length = routed.length(record);
    int words = Records.wordsFrom(data, at) - at;
    int body = Records.wordsTo(data, at) - at;
    int needed = 0;
    for (int i = first; i < end; i++) {
      needed += routed.spanLength(chosen[i]);
    }
    boolean whole =
        needed >= body - words
            || Records.bodyUsesWords(data, at, length)
            || Records.isLong(data, at);
    if (whole) {
      out.bytes(data, at, length);
    } else {
      out.varint(words + needed + length - body).raw(data, at, words - Short.BYTES).u16(needed);
      for (int i = first; i < end; i++) {
        out.raw(data, routed.termFrom(chosen[i]), routed.spanLength(chosen[i]));
      }
      out.raw(data, at + body, length - body);
    }
    out.varint(end - first);
    for (int i = first, packed = words; i < end; i++) {
      int bytes = routed.spanLength(chosen[i]);
      if (bytes == 0) {
        out.varint(0).bytes(routed.looseTerm(chosen[i]));
      } else {
        out.varint(whole ? routed.termFrom(chosen[i]) - at : packed).varint(bytes);
      }
      packed += bytes;
    }
  }

  private void writeShare(RoutedTick.Share share, long end) {
    out.varint(Math.max(0, share.stamp() - end)).varint(share.to() - share.from());
    int[] items = share.items();
    for (int i = share.from(), previous = -1; i < share.to(); i++) {
      int rank = ranks[items[i]];
      out.varint(rank - previous);
      previous = rank;
    }
  }
}
