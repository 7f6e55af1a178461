package org.nearwatch.engine;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Turns a {@link EngineSnapshot} of version 1 into the present layout. That version filed a phrase
 * under its longest word, and kept the subscription's keywords beside it, so their terms can be
 * made anew.
 */
final class FirstSnapshot {
  private final IntSet known = new IntOpenHashSet();
  private final WireWriter words = new WireWriter();
  private final WireWriter subscriptions = new WireWriter();
  private int wordCount;

  private FirstSnapshot() {}

  /** Reads what follows the format, and gives the same in the present layout, still unchecked. */
  static WireReader upgrade(WireReader in) {
    FirstSnapshot upgrade = new FirstSnapshot();
    long lastPosition = in.varlong();
    for (int left = in.count(2); left > 0; left--) {
      int length = in.u16();
      int from = in.skip(length);
      upgrade.known.add(Terms.of(in.array(), from, from + length));
      upgrade.addWord(in.array(), from, length);
    }
    int count = in.count(1);
    for (int i = 0; i < count; i++) {
      upgrade.copySubscription(in);
    }
    // Labels reads a few bytes before a word.
    WireWriter out = new WireWriter().i64(0).varint(lastPosition).varint(upgrade.wordCount);
    out.raw(upgrade.words.array(), 0, upgrade.words.size()).varint(count);
    out.raw(upgrade.subscriptions.array(), 0, upgrade.subscriptions.size());
    return new WireReader(out.array(), Long.BYTES, out.size() - Long.BYTES);
  }

  private void addWord(byte[] data, int from, int length) {
    words.u16(length).raw(data, from, length);
    wordCount++;
  }

  private void copySubscription(WireReader in) {
    byte[] data = in.array();
    SubscriptionKey.read(in).write(subscriptions);
    subscriptions.u8(in.u8());
    int termCount = in.u8();
    int terms = in.skip(Integer.BYTES * termCount);
    int length = in.u16();
    int keywords = in.skip(length);
    if (length == 0) {
      subscriptions.u8(termCount).raw(data, terms, Integer.BYTES * termCount);
    } else {
      writeTerms(data, keywords, keywords + length);
    }
    int filled = in.u8();
    int bytes = filled * SnapshotEntries.BYTES;
    subscriptions.u16(length).raw(data, keywords, length);
    subscriptions.u8(filled).raw(data, in.skip(bytes), bytes);
  }

  private void writeTerms(byte[] data, int from, int to) {
    IntSet terms = new IntLinkedOpenHashSet();
    for (int start = from, end; start < to; start = end + 1) {
      end = Terms.fieldEnd(data, start, to);
      int term = Terms.of(data, start, end);
      terms.add(term);
      if (known.add(term)) {
        addWord(data, start, end - start);
      }
    }
    subscriptions.u8(terms.size());
    terms.forEach((int term) -> subscriptions.i32(term));
  }
}
