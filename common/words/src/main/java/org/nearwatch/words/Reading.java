package org.nearwatch.words;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Words, and the gaps between them that another writer would leave out. It never changes. */
final class Reading {
  final byte[] words;
  final int length;

  /** The offsets of those gaps, rising. */
  final int[] joints;

  Reading(byte[] words, int length, int[] joints) {
    this.words = words;
    this.length = length;
    this.joints = joints;
  }

  /** Whether there is surely no other spelling. */
  boolean isPlain() {
    return joints.length == 0 && PlainSpelling.nextTelltale(words, 0, length) == length;
  }

  boolean isJoint(int at) {
    return Arrays.binarySearch(joints, at) >= 0;
  }

  /** The index of the first joint at or after an offset. */
  int firstJointFrom(int at) {
    int index = Arrays.binarySearch(joints, at);
    return index < 0 ? ~index : index;
  }

  /** The offset of a joint, or the length if there are no more. */
  int jointOrEnd(int index) {
    return index < joints.length ? joints[index] : length;
  }

  /** The offsets at which something holds. */
  int[] where(IntPredicate holds) {
    return IntStream.range(0, length).filter(holds).toArray();
  }

  List<Reading> fields() {
    List<Reading> fields = new ArrayList<>();
    int from = 0;
    for (int to :
        IntStream.concat(Arrays.stream(where(at -> words[at] == '\n')), IntStream.of(length))
            .toArray()) {
      int start = from;
      int[] own = IntStream.range(0, to - from).filter(at -> isJoint(start + at)).toArray();
      fields.add(new Reading(Arrays.copyOfRange(words, from, to), to - from, own));
      from = to + 1;
    }
    return fields;
  }

  /** Copies the words, without the joints whose indexes are chosen. */
  void closeUp(IntPredicate chosen, Buffer into) {
    into.length = 0;
    int from = 0;
    for (int i = 0; i < joints.length; i++) {
      if (chosen.test(i)) {
        into.add(words, from, joints[i]);
        from = joints[i] + 1;
      }
    }
    into.add(words, from, length);
  }

  /** With a new gap before each of these offsets, which rise and lie inside words. */
  Reading partedAt(int[] offsets) {
    var parted = new Buffer();
    int from = 0;
    for (int at : offsets) {
      parted.add(words, from, at);
      parted.add(' ');
      from = at;
    }
    parted.add(words, from, length);
    int[] moved = Arrays.stream(joints).map(at -> at + ~Arrays.binarySearch(offsets, at)).toArray();
    return new Reading(parted.bytes, parted.length, moved);
  }
}
