package org.nearwatch.alerts.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Tick;

/**
 * A post that may alert.
 *
 * @param remove that of the post which it replaced, if any
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record FedPost(long position, byte[] post, byte @Nullable [] remove) {
  /**
   * Gives a tick's posts, but for those that came expired or differ from the last only in their
   * expiry. The removes of a put stand just before its post, and those of a repost just after it,
   * with the newest post's last.
   */
  static void forEachIn(Tick tick, Consumer<FedPost> posts) {
    if (tick.isPlan()) {
      return;
    }
    List<byte @Nullable []> records = new ArrayList<>(tick.count());
    tick.forEach(
        (_, data, at, length) ->
            records.add(mayMatter(data, at) ? Arrays.copyOfRange(data, at, at + length) : null));
    for (int i = 0; i < records.size(); i++) {
      byte[] post = records.get(i);
      if (post != null && Records.kind(post, 0) == Records.POST && PostFacts.origin(post) == null) {
        byte[] remove = PostFacts.replaces(post, 0) ? removeBeside(records, i) : null;
        posts.accept(new FedPost(tick.startPosition() + 1 + i, post, remove));
      }
    }
  }

  private static boolean mayMatter(byte[] data, int at) {
    return Records.kind(data, at) == Records.REMOVE
        ? Removal.reason(data, at) == Removal.Reason.REPLACED
        : Records.kind(data, at) == Records.POST && !PostFacts.isOverdue(data, at);
  }

  private static byte @Nullable [] removeBeside(List<byte @Nullable []> records, int post) {
    byte[] remove = removeAt(records, post - 1);
    if (remove == null) {
      for (int i = post + 1; removeAt(records, i) != null; i++) {
        remove = records.get(i);
      }
    }
    return remove;
  }

  private static byte @Nullable [] removeAt(List<byte @Nullable []> records, int index) {
    byte[] record = index < 0 || index >= records.size() ? null : records.get(index);
    return record != null && Records.kind(record, 0) == Records.REMOVE ? record : null;
  }
}
