package org.nearwatch.gateway;

import java.util.List;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.feed.Edit;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.storage.Stored;

/**
 * When the cluster's lifetime will remove the post that an edit leaves live, or 0 if it will not.
 *
 * @param kept the position of that post if the edit keeps it, and otherwise 0
 * @param keptMillis that post's time before the edit
 */
record LifeEnd(long kept, long keptMillis, long millis) {
  static LifeEnd of(Write.Draft draft, Edit edit, List<Stored> live) {
    byte[] post = draft.post();
    long before = edit.kept() > 0 ? PostFacts.lifeEndMillis(live.getFirst().record()) : 0;
    boolean stays = edit.kept() > 0 && edit.renewal() == null;
    return new LifeEnd(
        edit.kept(), before, (stays || post == null) ? before : PostFacts.lifeEndMillis(post));
  }

  /** A retry is answered for its first try, whose post may have left since. */
  Outcome addTo(Outcome outcome) {
    Edit.Effect effect = outcome.effect();
    if (effect == null) {
      return outcome;
    } else if (outcome.status() == Outcome.Status.STORED) {
      return outcome.withLifeEnd(millis);
    }
    long post = effect.changed() ? outcome.position() - 1 : effect.old();
    return post == kept ? outcome.withLifeEnd(keptMillis) : outcome;
  }
}
