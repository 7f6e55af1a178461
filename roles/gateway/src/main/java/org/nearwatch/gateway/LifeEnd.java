package org.nearwatch.gateway;

import java.util.List;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.storage.Stored;

/**
 * When the cluster's lifetime will remove the post that an edit leaves live. An equal put does not
 * renew that, so its sender must be told.
 *
 * @param kept the position of that post if the edit keeps it, and otherwise 0
 * @param millis 0 if it has no such expiry
 */
record LifeEnd(long kept, long millis) {
  static LifeEnd of(Edit edit, List<Stored> live) {
    byte[] post = edit.kept() > 0 ? live.getFirst().record() : edit.post();
    return new LifeEnd(edit.kept(), post == null ? 0 : PostFacts.lifeEndMillis(post));
  }

  /** A retry is answered for its first try, whose post may have left since. */
  Outcome addTo(Outcome outcome) {
    Edit.Effect effect = outcome.effect();
    if (effect == null || millis == 0) {
      return outcome;
    }
    long post = effect.changed() ? outcome.position() - 1 : effect.old();
    return outcome.status() == Outcome.Status.STORED || post == kept
        ? outcome.withLifeEnd(millis)
        : outcome;
  }
}
