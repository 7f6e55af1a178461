package org.nearwatch.words;

import java.util.ArrayList;
import java.util.List;
import org.nearwatch.core.record.Respelling;

/**
 * Fields as they read with their {@link Signs}. They are kept beside the words as typed, which
 * stored keywords and the hashes of earlier releases' writes rely on.
 */
final class OtherReadings {
  /** Whole words in one of the {@link #fields}. */
  record Stretch(int from, int to) {}

  final Words fields = new Words();

  /** Where they differ from the words as typed, with all that a keyword can cover beside that. */
  final List<Stretch> stretches = new ArrayList<>();

  void clear() {
    fields.clear();
    stretches.clear();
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
    if (start < end) {
      stretches.add(new Stretch(reach(start - 1, -1) + 1, reach(end, 1)));
    }
  }

  /** The first gap in this direction that no keyword can pass. It may do without any gap. */
  private int reach(int from, int direction) {
    byte[] words = fields.buffer();
    int at = from;
    for (int passed = 0; at >= 0 && at < fields.length() && words[at] != '\n'; at += direction) {
      if (words[at] == ' ' && passed >= Respelling.REACH) {
        break;
      }
      passed += words[at] != ' ' && Buffer.startsCharacter(words[at]) ? 1 : 0;
    }
    return at;
  }

  void addAll(OtherReadings other) {
    int start = fields.nextFieldStart();
    fields.addAll(other.fields);
    other.stretches.forEach(one -> stretches.add(new Stretch(start + one.from, start + one.to)));
  }
}
