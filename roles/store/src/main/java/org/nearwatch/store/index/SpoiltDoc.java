package org.nearwatch.store.index;

import java.io.IOException;
import org.nearwatch.core.record.AttributeCodes;
import org.nearwatch.core.wire.MalformedException;

/**
 * A doc whose record is spoilt, on its way into a new segment. There it is a <em>hole</em>, with
 * all that the index knew of it, and a bad block in the place of its record. So whatever needs the
 * record still fails, and the new segment has a {@link Scar} like any other. See
 * journal/bug-scar-stops-erasure.md.
 *
 * @param from open for the thread that writes
 * @param latE7 is {@link #NOWHERE} if its row is spoilt too
 */
record SpoiltDoc(IndexSegment from, int doc, int latE7, int lonE7) {
  static final int LEVEL = 3;

  /** In a row, a latitude that says that only the doc's box tells where it is. */
  static final int NOWHERE = Integer.MIN_VALUE;

  static SpoiltDoc at(IndexSegment from, int doc) throws IOException {
    try {
      BlockInput row = from.place(from.cursor(), doc);
      return new SpoiltDoc(from, doc, row.readInt(), row.readInt());
    } catch (DamageException e) {
      requireSpoilt(e);
      return new SpoiltDoc(from, doc, NOWHERE, 0);
    }
  }

  /** Gives its digests, or unknown ones, and says whether those were all that it had. */
  boolean giveDigests(PostDigests.Writer to) throws IOException {
    try {
      to.add(from.digests(doc));
      return true;
    } catch (DamageException e) {
      requireSpoilt(e);
      to.add(null);
      return false;
    }
  }

  /** Gives the codes of its attributes, and says whether those were all. */
  boolean giveCodes(AttributeCodes.Visitor visitor) throws IOException {
    try {
      from.columns.forEachCode(doc, from.cursor(), visitor);
      return true;
    } catch (DamageException e) {
      requireSpoilt(e);
      return false;
    }
  }

  /** Nothing is given up for a failure that may pass. */
  static void requireSpoilt(DamageException failure) throws DamageException {
    if (!isSpoilt(failure)) {
      throw failure;
    }
  }

  /** Whether the disk gave wrong bytes. A read that fails may yet succeed. */
  static boolean isSpoilt(IOException failure) {
    return failure.getCause() instanceof MalformedException;
  }
}
