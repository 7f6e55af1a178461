package org.nearwatch.store.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Renewal;
import org.nearwatch.storage.Stored;

/**
 * Finds the {@link Renewal} of a post. That is a doc of its own, which is live until the post is
 * removed or renewed again, and stands for the post in the table of expiries. A subscribe's latest
 * revision is kept and found in the same way.
 */
record Renewals(List<Run> runs) {
  /** A live renewal. */
  record Found(Run run, int doc, long position) {}

  /** It reads no record unless its key is lost, so a damaged one does not stop the feed. */
  @Nullable Found of(long post) throws IOException {
    long hash = Key.hash(post);
    for (Run run : runs) {
      int[] live = {-1};
      if (run.hasRenewals) {
        run.visit(
            Key.ID,
            hash,
            0,
            hash,
            (_, doc) -> {
              live[0] = (run.states.isLive(doc) && run.kind(doc) == RecordKind.NOTE) ? doc : -1;
              return live[0] < 0;
            });
      }
      if (live[0] >= 0) {
        return new Found(run, live[0], run.position(live[0]));
      }
    }
    for (Run run : runs) {
      for (int doc : run.unfiled(RecordKind.NOTE, Key.ID, hash, hash)) {
        long position = run.position(doc);
        if (position > post && Key.ID.of(position, run.record(doc)) == hash) {
          return new Found(run, doc, position);
        }
      }
    }
    return null;
  }

  /** All of them, oldest first. There are several only once some have come back from a blank. */
  List<Found> allOf(long post) throws IOException {
    List<Found> all = new ArrayList<>();
    for (Run run : runs) {
      run.visit(
          Key.ID,
          Key.hash(post),
          0,
          Key.hash(post),
          (_, doc) -> {
            if (run.states.isLive(doc) && run.kind(doc) == RecordKind.NOTE) {
              all.add(new Found(run, doc, run.position(doc)));
            }
            return true;
          });
    }
    return all;
  }

  /**
   * The live post or subscribe of a renewal or a revision whose record cannot be read, or 0 if its
   * key is damaged too.
   */
  long subjectByKey(Run of, int renewal) throws IOException {
    for (long post : Key.positionsWith(of.key(Key.ID, renewal))) {
      for (Run run : runs) {
        int doc = run.find(post);
        if (doc >= 0 && run.states.isLive(doc) && run.kind(doc) != RecordKind.NOTE) {
          return post;
        }
      }
    }
    return 0;
  }

  /** The latest version of a live subscribe. Only that one's record is read. */
  Stored versionOf(Run run, int subscribe) throws IOException {
    long position = run.position(subscribe);
    Found revision = of(position);
    return revision == null
        ? new Stored(position, run.record(subscribe))
        : new Stored(revision.position, revision.run.record(revision.doc));
  }

  /** A post with the expiry that it has now. */
  Stored applyTo(Stored post) throws IOException {
    Found renewal = of(post.position());
    if (renewal == null) {
      PostFacts.Reworded reworded = PostFacts.reworded(post.record());
      return reworded == null ? post : new Stored(post.position(), post.record(), reworded.putAt());
    }
    long expiry = Renewal.expiresAtMillis(renewal.run.record(renewal.doc), 0);
    // An expiry that its writer gave never moves, and keeps its spelling.
    boolean hasMoved = expiry != PostFacts.expiresAtMillis(post.record(), 0);
    byte[] record = hasMoved ? PostFacts.expiring(post.record(), expiry) : post.record();
    return new Stored(post.position(), record, renewal.position);
  }

  /**
   * The same for an edit. If no node can read the renewal, a lifetime's end is {@link
   * PostFacts#UNKNOWN}, so that an equal put renews it again.
   */
  Stored applyUnlessScarred(Stored post, LongPredicate isScarred) throws IOException {
    try {
      return applyTo(post);
    } catch (IOException e) {
      Found renewal = of(post.position());
      if (renewal == null || !isScarred.test(renewal.position)) {
        throw e;
      }
      boolean mayHaveMoved = PostFacts.lifeEndMillis(post.record()) > 0;
      byte[] record =
          mayHaveMoved ? PostFacts.expiring(post.record(), PostFacts.UNKNOWN) : post.record();
      return new Stored(post.position(), record, renewal.position);
    }
  }

  /** Whether a doc's entry in the table of expiries still holds. */
  boolean expiryHolds(Run run, int doc) throws IOException {
    if (run.states.mayExpire(doc)
        && run.kind(doc) != RecordKind.NOTE
        && of(run.position(doc)) != null) {
      run.states.renewed.set(doc);
    }
    return run.states.mayExpire(doc);
  }
}
