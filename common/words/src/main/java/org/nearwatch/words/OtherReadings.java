package org.nearwatch.words;

import java.util.BitSet;

/**
 * Fields as they read with their {@link Signs}. They are kept beside the words as typed, which
 * stored keywords and the hashes of earlier releases' writes rely on.
 */
final class OtherReadings {
  final Words fields = new Words();

  /** The offsets in {@link #fields} at which they differ from the words as typed. */
  final BitSet changes = new BitSet();

  void clear() {
    fields.clear();
    changes.clear();
  }

  /** Adds folded text as another reading of the field {@code typed[from, to)}. */
  void add(byte[] folded, int size, byte[] typed, int from, int to) {
    int start = fields.nextFieldStart();
    if (!fields.scan(folded, size)) {
      return;
    }
    byte[] words = fields.buffer();
    int end = fields.length();
    for (; start < end && from < to && words[start] == typed[from]; from++) {
      start++;
    }
    for (; start < end && from < to && words[end - 1] == typed[to - 1]; to--) {
      end--;
    }
    for (int at = start; at < end; at++) {
      changes.set(at, !Buffer.isGap(words[at]));
    }
  }

  void addAll(OtherReadings other) {
    int start = fields.nextFieldStart();
    fields.addAll(other.fields);
    other.changes.stream().forEach(at -> changes.set(start + at));
  }
}
