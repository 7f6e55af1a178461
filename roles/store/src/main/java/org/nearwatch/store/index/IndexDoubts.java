package org.nearwatch.store.index;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * All that a segment's index has lost of its holes, since it was made from a damaged one. Whoever
 * would pass over a hole for want of an entry must ask here first. They never change once the
 * segment is written, and any thread may read. See journal/bug-scar-stops-erasure.md.
 *
 * @param parts one for each {@link Key}, and one each for the terms, the columns and the digests
 */
record IndexDoubts(List<Doubt> parts) {
  private static final int TERMS = Key.ALL.size();
  private static final int CODES = TERMS + 1;
  private static final int DIGESTS = CODES + 1;

  IndexDoubts() {
    this(Stream.generate(Doubt::new).limit(DIGESTS + 1).toList());
  }

  Doubt of(Key key) {
    return parts.get(key.ordinal());
  }

  Doubt ofTerms() {
    return parts.get(TERMS);
  }

  /** It has no ranges: its docs may pass any filter. */
  Doubt ofCodes() {
    return parts.get(CODES);
  }

  /** It has no ranges, and only tells that another copy may know more. */
  Doubt ofDigests() {
    return parts.get(DIGESTS);
  }

  IntStream docs() {
    return parts.stream().flatMapToInt(part -> part.docs().intStream());
  }

  boolean areAny() {
    return docs().findAny().isPresent();
  }

  /** As {@link Doubt#inherit}. */
  void inherit(IndexDoubts old, IntUnaryOperator numbers) {
    for (int part = 0; part < parts.size(); part++) {
      parts.get(part).inherit(old.parts.get(part), numbers);
    }
  }

  void write(WireWriter out) {
    parts.forEach(part -> part.write(out));
  }

  static IndexDoubts read(WireReader in) {
    return new IndexDoubts(Stream.generate(() -> Doubt.read(in)).limit(DIGESTS + 1).toList());
  }
}
