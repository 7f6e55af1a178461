package org.nearwatch.core.record;

/**
 * The words of one post or remove after another, for a caller with many keywords and no list of
 * them all. They are split once, when they are first asked about.
 */
public final class SplitWords {
  private final Phrases none = new Phrases();
  private final RecordBatch batch = new RecordBatch(none);
  private final TermFinder finder = new TermFinder(batch, none);
  private byte[] record = {};
  private int from;
  private int to;

  public void take(byte[] next) {
    batch.clear();
    record = next;
    from = Records.wordsFrom(next, 0);
    to = Records.wordsTo(next, 0);
  }

  /** Whether they have one spelling of a keyword. */
  public boolean mention(byte[] keyword, int keyFrom, int keyTo) {
    return finder.mentions(record, from, to, keyword, keyFrom, keyTo);
  }
}
