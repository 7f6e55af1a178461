package org.nearwatch.store.index;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.storage.Stored;

/**
 * A checkpoint's segments, of which any may be damaged. All methods block.
 *
 * @param corrects they are read with {@link BitCorrection}
 */
public record DamagedSegments(Disk disk, Image image, long position, boolean corrects) {
  /** An excerpt ends once it has so much. */
  private static final int EXCERPT_BYTES = 1 << 20;

  public DamagedSegments corrected() {
    return new DamagedSegments(disk, image, position, /* corrects= */ true);
  }

  /** What it has at some positions, or at the first of those. */
  public Excerpt excerpt(Stretches wanted) throws IOException {
    List<Stored> live = new ArrayList<>();
    Stretches complete = wanted.firstAfter(0, Integer.MAX_VALUE);
    complete.removeAll(image.blanks().all());
    long bytes = 0;
    for (int part = 0; part < image.parts().size(); part++) {
      try (ReadableRecords remains = open(part)) {
        long first = first(part, remains);
        long last = last(part, remains);
        if (!wanted.meets(first, last)) {
          continue;
        }
        if (!remains.namesAll()) {
          complete.remove(first, last);
        }
        for (int doc : remains.liveDocs(wanted::has)) {
          Stored next = remains.doc(doc);
          if (bytes >= EXCERPT_BYTES) {
            complete.remove(next.position(), Long.MAX_VALUE);
            return new Excerpt(live, complete);
          }
          live.add(next);
          bytes += Long.BYTES + next.record().length;
        }
      }
    }
    return new Excerpt(live, complete);
  }

  /**
   * The last position of a segment that can stay: every block can be read, and it begins after what
   * is covered. A patch reaches into its neighbours if they could not be read just then.
   */
  public OptionalLong endIfSound(int part, long coveredThrough) {
    SegmentFile file = image.parts().get(part).file();
    try {
      for (int block = 0; block < file.blocks(); block += SegmentFile.CHUNK_BLOCKS) {
        var _ = file.readChunk(disk, block);
      }
      return endIfOpens(part, coveredThrough);
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /** The same, though some of its blocks may be bad. */
  public OptionalLong endIfOpens(int part, long coveredThrough) {
    try {
      IndexSegment segment = IndexSegment.open(disk, image.parts().get(part).file());
      segment.close();
      return segment.firstPosition > coveredThrough
          ? OptionalLong.of(segment.lastPosition())
          : OptionalLong.empty();
    } catch (IOException _) {
      return OptionalLong.empty();
    }
  }

  /** What is left of a segment's live docs, but for those that the patch before it covers. */
  public Patch patch(int part, long coveredThrough) throws IOException {
    try (ReadableRecords remains = open(part)) {
      Patch patch = new Patch(last(part, remains));
      if (!remains.namesAll()) {
        patch.doubt(Math.max(coveredThrough + 1, first(part, remains)));
      }
      patch.inherit(image.blanks().within(coveredThrough + 1, patch.last()));
      for (int doc : remains.liveDocs(each -> each > coveredThrough)) {
        patch.addOwn(doc, remains.doc(doc));
      }
      LongSet former = new LongOpenHashSet(image.formerSearches().versions());
      LongSet unread = new LongOpenHashSet();
      for (int doc : remains.removedDocs(each -> each > coveredThrough && former.contains(each))) {
        Stored version = remains.doc(doc);
        patch.addRemoved(version);
        if (version.record().length == 0) {
          unread.add(version.position());
        }
      }
      if (!unread.isEmpty()) {
        // No other copy lends a removed doc, so the last resort comes at once.
        try (ReadableRecords guessed = corrected().open(part)) {
          List<Stored> versions =
              Arrays.stream(guessed.removedDocs(unread::contains)).mapToObj(guessed::doc).toList();
          var _ = patch.takeRecords(versions, _ -> true);
        }
      }
      return patch;
    }
  }

  /** The same for the blanks that lie after all segments. It does not block. */
  public Patch lastPatch(long coveredThrough) {
    Patch patch = new Patch(position);
    patch.inherit(image.blanks().within(coveredThrough + 1, position));
    return patch;
  }

  /**
   * Whether a segment can give way to what its patch has. That must lose nothing which a later read
   * could give, or which lies there only for want of the rows.
   */
  public boolean canLeaveBlanks(int part, Patch patch) throws IOException {
    try (ReadableRecords remains = open(part)) {
      return remains.hasRows()
          && Arrays.stream(remains.liveDocs(patch.lacking()::has))
              .allMatch(doc -> patch.has(remains.doc(doc).position()) || remains.isSpoilt(doc))
          && !Scar.findBadBlocks(image.parts().get(part).file(), disk, new BitSet());
    }
  }

  /** Whether nothing will ever tell a segment's records apart, though most may be sound. */
  public boolean isBeyondReading(int part) throws IOException {
    try (ReadableRecords remains = open(part)) {
      return remains.hasLostItsRows();
    }
  }

  /** Whether a segment has live docs where the patch before it has left blanks. */
  public boolean isReachedBy(int part, Blanks blanks) throws IOException {
    try (ReadableRecords remains = open(part)) {
      return remains.liveDocs(each -> blanks.meet(each, each)).length > 0;
    }
  }

  /**
   * Whether nothing tells what some renewal or revision that a patch lacks is for. Its segment must
   * open.
   */
  public boolean hasLostAKey(int part, Patch patch) throws IOException {
    IndexSegment segment = IndexSegment.open(disk, image.parts().get(part).file());
    try (ReadableRecords remains = open(part)) {
      return Arrays.stream(remains.liveDocs(patch.lacking()::has))
          .anyMatch(doc -> segment.kind(doc) == RecordKind.NOTE && segment.key(Key.ID, doc) == 0);
    } finally {
      segment.close();
    }
  }

  /** Whether a segment has a live renewal that cannot be read. */
  public boolean lacksARenewal(int part) throws IOException {
    IndexSegment segment = IndexSegment.open(disk, image.parts().get(part).file());
    segment.close();
    try (ReadableRecords remains = open(part)) {
      return segment.hasRenewals
          && Arrays.stream(remains.liveDocs(_ -> true))
              .anyMatch(
                  doc ->
                      segment.kind(doc) == RecordKind.NOTE
                          && remains.doc(doc).record().length == 0);
    }
  }

  /** A segment that must stay, with all that its patch has borrowed. */
  public Image.Part grafted(int part, Patch patch) {
    Image.Part old = image.parts().get(part);
    return old.with(patch.borrowedBeside(old.grafts()));
  }

  /**
   * Writes a scarred segment anew, with a sound index, if its own is damaged and it may be.
   * Otherwise it gives null.
   */
  public Image.@Nullable Part reindexed(
      Image.Part part, Scar scar, String name, long salt, long wallMillis, int formatLevel)
      throws IOException {
    if (!scar.reachesIndex() || !scar.allowsRewrite(formatLevel)) {
      return null;
    }
    IndexSegment old = IndexSegment.open(disk, part);
    Rewrite rewrite = new Rewrite(List.of(old), formatLevel, scar);
    try {
      rewrite.write(disk, name, salt, wallMillis);
      return new Image.Part(Objects.requireNonNull(rewrite.segment), rewrite.carried);
    } finally {
      rewrite.abandon();
      old.close();
    }
  }

  /** Whether it can read every live doc at any other position than these. */
  public boolean lacksOnly(Stretches positions) throws IOException {
    for (int part = 0; part < image.parts().size(); part++) {
      try (ReadableRecords remains = open(part)) {
        if (endIfSound(part, 0).isEmpty()
            && (!remains.namesAll()
                || Arrays.stream(remains.liveDocs(each -> !positions.has(each)))
                    .anyMatch(doc -> remains.doc(doc).record().length == 0))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether it is sure to have no live doc at these positions that could ever be read. */
  public boolean lacksAll(Stretches positions) throws IOException {
    for (int part = 0; part < image.parts().size(); part++) {
      try (ReadableRecords remains = open(part)) {
        if (positions.meets(first(part, remains), last(part, remains))
            && !(remains.namesAll()
                && Arrays.stream(remains.liveDocs(positions::has)).allMatch(remains::isSpoilt))) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * The least position at which a segment may have a live doc. Segments are in the feed's order.
   */
  private long first(int part, ReadableRecords own) throws IOException {
    if (own.isBounded()) {
      return own.first();
    }
    long before = 0;
    for (int other = part - 1; other >= 0 && before == 0; other--) {
      try (ReadableRecords remains = open(other)) {
        before = remains.last();
      }
    }
    return before + 1;
  }

  private long last(int part, ReadableRecords own) throws IOException {
    if (own.isBounded()) {
      return own.last();
    }
    long after = Long.MAX_VALUE;
    for (int other = part + 1; other < image.parts().size() && after == Long.MAX_VALUE; other++) {
      try (ReadableRecords remains = open(other)) {
        after = remains.first();
      }
    }
    return Math.min(after - 1, position);
  }

  private ReadableRecords open(int part) throws IOException {
    return new ReadableRecords(disk, image.parts().get(part), corrects);
  }
}
