package org.nearwatch.log;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Terms;
import org.nearwatch.feed.Edit;

/**
 * What has happened to posts since the store was read, told from the {@link RetryKeys}.
 *
 * <p>Every record has a row there. A post that came with no lookup is found by its id already. The
 * row of an edit's post gets a key from its id too, and that of a remove or a renewal from the
 * position that it names. A revision and the end of a subscription have a row like an edit's post.
 * So the log needs no further memory, file or audit for this, and a lookup may be as old as the
 * retry window.
 */
final class RecentWrites {
  private static final long PUT = 0x7075745f706f7374L;
  private static final long REMOVED = 0x72656d6f7665645fL;

  private static final long RENEWED = 0x72656e657765645fL;

  private final RetryKeys keys;

  RecentWrites(RetryKeys keys) {
    this.keys = keys;
  }

  /** The key for the row of an edit's post. It is no retry key of a post with that id. */
  static long keyOfPut(Edit.Name id) {
    return Terms.mix(id.key() ^ PUT);
  }

  /** The key for the row of the remove of the post at a position. Its check is 0. */
  static long keyOfRemove(long post) {
    return Terms.mix(post ^ REMOVED);
  }

  /** The same for its renewal. */
  static long keyOfRenewal(long post) {
    return Terms.mix(post ^ RENEWED);
  }

  /** Names to {@link RetryKeys#foresee} what judging and storing this edit will need. */
  void foresee(Edit edit) {
    Edit.Name id = edit.id();
    if (id != null) {
      keys.foresee(id.key());
      keys.foresee(keyOfPut(id));
    }
    if (edit.kept() > 0) {
      foreseeChanges(edit.kept());
    }
    for (byte[] remove : edit.removes()) {
      foreseeChanges(Removal.post(remove, 0));
    }
  }

  private void foreseeChanges(long post) {
    keys.foresee(keyOfRemove(post));
    keys.foresee(keyOfRenewal(post));
  }

  /** Whether all records after this ordinal are remembered. */
  boolean reachBackTo(long ordinal) {
    return ordinal >= keys.oldest() - 1;
  }

  boolean removed(long post, long afterOrdinal) {
    return keys.find(keyOfRemove(post), 0, afterOrdinal) != RetryKeys.ABSENT;
  }

  private boolean changed(long post, long afterOrdinal) {
    return removed(post, afterOrdinal)
        || keys.find(keyOfRenewal(post), 0, afterOrdinal) != RetryKeys.ABSENT;
  }

  /** The removes whose posts have been neither removed nor renewed since. */
  List<byte[]> stillDue(List<byte[]> removes, long afterOrdinal) {
    List<byte[]> due = new ArrayList<>(removes.size());
    for (byte[] remove : removes) {
      if (!changed(Removal.post(remove, 0), afterOrdinal)) {
        due.add(remove);
      }
    }
    return due;
  }

  /** Whether the id's live posts may no longer be those that the edit names. */
  boolean isStale(Edit edit, long readOrdinal) {
    Edit.Name id = edit.id();
    return !reachBackTo(readOrdinal) || (id != null && overtook(edit, id, readOrdinal));
  }

  private boolean overtook(Edit edit, Edit.Name id, long afterOrdinal) {
    for (byte[] remove : edit.removes()) {
      if (changed(Removal.post(remove, 0), afterOrdinal)) {
        return true;
      }
    }
    return keys.find(id.key(), id.check(), afterOrdinal) != RetryKeys.ABSENT
        || keys.find(keyOfPut(id), id.check(), afterOrdinal) != RetryKeys.ABSENT
        || (edit.kept() > 0 && changed(edit.kept(), afterOrdinal));
  }

  /**
   * An {@link Edit.Effect} in the 48 bits where a subscribe's row has its anchor and lane: how many
   * records lie back to the old post, and whether anything changed.
   */
  static long answer(long noteOrdinal, boolean changed, long oldOrdinal) {
    return (oldOrdinal == 0 ? 0 : noteOrdinal - oldOrdinal) << 1 | (changed ? 1 : 0);
  }

  boolean changed(long noteOrdinal) {
    return (keys.lane(noteOrdinal) & 1) != 0;
  }

  /** The ordinal of the post that an edit removed or kept, or 0. */
  long old(long noteOrdinal) {
    long answer =
        Integer.toUnsignedLong(keys.anchor(noteOrdinal)) << Short.SIZE | keys.lane(noteOrdinal);
    return answer >>> 1 == 0 ? 0 : noteOrdinal - (answer >>> 1);
  }
}
