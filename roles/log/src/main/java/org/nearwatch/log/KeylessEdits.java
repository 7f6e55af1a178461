package org.nearwatch.log;

import java.util.List;
import org.nearwatch.core.record.Terms;
import org.nearwatch.feed.Edit;

/**
 * Tells whether an edit with no key could be a late repeat that undoes a newer write, from the
 * {@link RetryKeys} alone. See journal/keyless-writes.md.
 *
 * <p>Each such edit leaves notes whose rows are traces. One is found by its content. The other, its
 * <em>turn</em>, follows at once, and is found by its id. An edit with a key takes a turn only to
 * end a keyless one's, so callers that always give keys use no positions for this.
 */
final class KeylessEdits {
  /**
   * From this format level, the row of an edit that a gateway named by its content, before there
   * were traces, counts as overtaken. It has a retry's check, and no turns follow it.
   */
  private static final int EARLY_ROWS_LEVEL = 4;

  private static final long TURN = 0x69645f7475726e5fL;

  /**
   * The row of a note.
   *
   * @param stands whether it is of a keyless edit that took effect
   */
  record Trace(long key, long check, boolean stands) {
    int lane() {
      return stands ? 1 : 0;
    }
  }

  private final RetryKeys keys;

  KeylessEdits(RetryKeys keys) {
    this.keys = keys;
  }

  /** See {@link RecentWrites#foresee}. */
  void foresee(Edit edit) {
    Edit.Name id = edit.id();
    if (id != null) {
      keys.foresee(keyOfTurn(id));
    }
    if (edit.content() != 0) {
      keys.foresee(edit.content());
    }
  }

  /** Whether it would change something, an equal one came before, and another write came since. */
  boolean mayUndo(Edit edit, int level) {
    Edit.Name id = edit.id();
    if (id == null || edit.content() == 0 || !edit.changesAnything()) {
      return false;
    }
    long equal = keys.find(edit.content(), id.check());
    return equal != RetryKeys.ABSENT
        && (!stands(equal)
            || (level >= EARLY_ROWS_LEVEL && keys.check(equal) != id.check())
            || keys.find(keyOfTurn(id), id.check(), equal + 1) != RetryKeys.ABSENT
            || keys.find(id.key(), id.check(), equal) != RetryKeys.ABSENT);
  }

  /**
   * One that is withheld leaves a trace too, or its twin could come just as the last is forgotten.
   */
  List<Trace> tracesOf(Edit edit, boolean withheld) {
    Edit.Name id = edit.id();
    if (id == null || edit.rewords()) {
      return List.of();
    } else if (edit.content() == 0) {
      long turn = keys.find(keyOfTurn(id), id.check());
      return turn != RetryKeys.ABSENT && stands(turn)
          ? List.of(new Trace(keyOfTurn(id), id.check(), false))
          : List.of();
    }
    Trace ofContent = new Trace(edit.content(), id.check(), !withheld);
    return withheld
        ? List.of(ofContent)
        : List.of(ofContent, new Trace(keyOfTurn(id), id.check(), true));
  }

  private boolean stands(long ordinal) {
    return keys.lane(ordinal) != 0;
  }

  private static long keyOfTurn(Edit.Name id) {
    return Terms.mix(id.key() ^ TURN);
  }
}
