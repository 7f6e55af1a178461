package org.nearwatch.changes.matcher;

import java.util.Optional;
import org.nearwatch.changes.protocol.Waits;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.DatedResult;
import org.nearwatch.engine.Retrospect;

/** A result of a page that was short at the page's position, or at the reader's. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record HiddenResult(
    SubscriptionKey key,
    long undatedBefore,
    byte[] owner,
    Retrospect retrospect,
    long progress,
    long after,
    boolean wasWhole) {
  /** What the reader is owed if the store has nothing to add. */
  Waits waits() {
    return retrospect.own().isShort() ? Waits.of(key.position(), after) : Waits.NONE;
  }

  /** Its change, if it is whole and has any. */
  Optional<ChangedResult> change(DatedResult result) {
    return result.isShort() || result.changedAt() <= after
        ? Optional.empty()
        : Optional.of(
            ChangedResult.ofMatches(
                key,
                retrospect.version(),
                undatedBefore,
                owner,
                retrospect.after() == 0,
                result.matches(),
                progress,
                after,
                () -> wasWhole));
  }
}
