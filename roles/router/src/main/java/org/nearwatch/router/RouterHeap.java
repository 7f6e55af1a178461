package org.nearwatch.router;

/**
 * How a router divides its heap: half for the table, a quarter for routed ticks, and the rest for
 * summaries that are being replaced, messages and garbage.
 */
record RouterHeap(long bytes) {
  /** A box takes 9 to 11 bytes, and lists have room to grow. */
  private static final int BOX_BYTES = 16;

  /** A term's place in the map and its shortest list; a phrase's bytes and its beginnings. */
  private static final int TERM_BYTES = 64;

  /** Roughly a phrase's bytes, and the marks of its beginnings. */
  private static final int PHRASE_BYTES = 256;

  long keptTickBytes() {
    return bytes / 4;
  }

  /** What the table may still grow by; negative if it has outgrown its share. */
  long leftFor(SummaryTable table) {
    long used =
        BOX_BYTES * table.boxes()
            + (long) TERM_BYTES * table.terms()
            + (long) PHRASE_BYTES * table.phrases();
    return bytes / 2 - used;
  }
}
