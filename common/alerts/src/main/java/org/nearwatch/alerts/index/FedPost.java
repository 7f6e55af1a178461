package org.nearwatch.alerts.index;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;

/**
 * A post that may alert.
 *
 * @param wallMillis the log's time of day when it was stored
 * @param remove that of the post which it replaced, if any
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record FedPost(long position, long wallMillis, byte[] post, byte @Nullable [] remove) {
  /**
   * Gives a tick's posts after a position, for as long as the visitor says true, and says whether
   * it always did. It leaves out those that came expired or differ from the last only in their
   * expiry.
   */
  static boolean visitIn(Tick tick, long after, Predicate<FedPost> visitor) {
    if (tick.isPlan()) {
      return true;
    }
    var records = new TickRecords(tick);
    for (int i = Math.clamp(after - tick.startPosition(), 0, tick.count()); i < tick.count(); i++) {
      byte[] post = records.isTimelyPost(i) ? records.copy(i) : null;
      if (post != null && PostFacts.origin(post) == null) {
        byte[] remove = PostFacts.replaces(post, 0) ? records.removeBeside(i) : null;
        long position = tick.startPosition() + 1 + i;
        if (!visitor.test(new FedPost(position, tick.wallMillis(), post, remove))) {
          return false;
        }
      }
    }
    return true;
  }

  int bytes() {
    return post.length + (remove == null ? 0 : remove.length);
  }

  /** A tick's records by their numbers. */
  private static final class TickRecords {
    private final byte[] data;
    private final int[] froms;
    private final int[] lengths;

    TickRecords(Tick tick) {
      data = tick.data();
      froms = new int[tick.count()];
      lengths = new int[tick.count()];
      tick.forEach(
          (position, _, at, length) -> {
            int i = (int) (position - tick.startPosition() - 1);
            froms[i] = at;
            lengths[i] = length;
          });
    }

    byte[] copy(int i) {
      return Arrays.copyOfRange(data, froms[i], froms[i] + lengths[i]);
    }

    boolean isTimelyPost(int i) {
      return RecordKind.POST.isAt(data, froms[i]) && !PostFacts.isOverdue(data, froms[i]);
    }

    /**
     * The removes of a put stand just before its post, and those of a repost just after it, with
     * the newest post's last.
     */
    byte @Nullable [] removeBeside(int post) {
      if (isOfReplaced(post - 1)) {
        return copy(post - 1);
      }
      int last = post;
      while (isOfReplaced(last + 1)) {
        last++;
      }
      return last == post ? null : copy(last);
    }

    private boolean isOfReplaced(int i) {
      return i >= 0
          && i < froms.length
          && RecordKind.REMOVE.isAt(data, froms[i])
          && Removal.reason(data, froms[i]) == Removal.Reason.REPLACED;
    }
  }
}
