package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Revision;
import org.nearwatch.storage.Stored;

/**
 * The changed searches of which a checkpoint can read only one of the two records. A subscribe that
 * is left alone would bring its old search back, and a revision could never be ended. So a
 * subscribe is made anew from its revision, or else goes with it. All methods block.
 */
public final class SplitSearches {
  private final LongSet lostSubscribes = new LongOpenHashSet();

  /** What the unreadable revisions and renewals are for. */
  private final LongSet subjects = new LongOpenHashSet();

  /** The first pins of those for which the index has lost that. */
  private final LongSet pins = new LongOpenHashSet();

  /** The subscribes whose revisions can be read. */
  private final LongSet revised = new LongOpenHashSet();

  private final List<Stored> remade = new ArrayList<>();

  public SplitSearches(DamagedSegments wreck) throws IOException {
    // Oldest first, so a subscribe is met before its revision.
    for (Image.Part part : wreck.image().parts()) {
      IndexSegment segment = IndexSegment.open(wreck.disk(), part.file());
      try (var remains = new ReadableRecords(wreck.disk(), part, wreck.corrects())) {
        for (int doc : remains.liveDocs(_ -> true)) {
          if (segment.kind(doc) != RecordKind.POST) {
            take(segment, doc, remains.doc(doc));
          }
        }
      } finally {
        segment.close();
      }
    }
  }

  private void take(IndexSegment segment, int doc, Stored stored) throws IOException {
    byte[] record = stored.record();
    if (record.length == 0 && segment.kind(doc) == RecordKind.SUBSCRIBE) {
      lostSubscribes.add(stored.position());
    } else if (record.length == 0) {
      noteSubjectOf(segment, doc);
    } else if (RecordKind.REVISE.isAt(record, 0)) {
      long subscribe = Records.target(record, 0);
      revised.add(subscribe);
      if (lostSubscribes.contains(subscribe)) {
        remade.add(new Stored(subscribe, Revision.asSubscribe(record)));
      }
    }
  }

  private void noteSubjectOf(IndexSegment segment, int note) throws IOException {
    long key = segment.key(Key.ID, note);
    if (key == 0) {
      SpoiltDoc row = SpoiltDoc.at(segment, note);
      pins.add(pin(row.latE7(), row.lonE7()));
    } else {
      subjects.addAll(LongSet.of(Key.positionsWith(key)));
    }
  }

  private static long pin(int latE7, int lonE7) {
    return (long) latE7 << Integer.SIZE | Integer.toUnsignedLong(lonE7);
  }

  /** Leaves a patch with both records of each changed search or with neither. */
  public void mend(Patch patch) {
    var _ = patch.takeRecords(remade, _ -> true);
    patch.giveUp(this::hasLostItsRevision);
  }

  private boolean hasLostItsRevision(Stored doc) {
    byte[] record = doc.record();
    return RecordKind.SUBSCRIBE.isAt(record, 0)
        && !revised.contains(doc.position())
        && (subjects.contains(doc.position())
            || pins.contains(pin(Records.latE7(record, 0), Records.lonE7(record, 0))));
  }
}
