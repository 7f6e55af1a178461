package org.nearwatch.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.engine.TermSample;

/**
 * What the groups' sleepers, which are in no summary, would add to the table if they all woke. A
 * term takes most of its room once, however many groups have it, so their samples are joined.
 */
final class Sleepers {
  /** Five shorts, in a list with spare places. */
  private static final int BOX_BYTES = 13;

  /** An object, and its place in a map that has just doubled. */
  private static final int SAMPLED_BYTES = 24 + 24;

  private static final class Sampled {
    final int bytes;
    int groups;

    Sampled(int phraseBytes) {
      bytes = BoxTable.TERM_BYTES + BoxTable.ARRAY_BYTES + phraseBytes;
    }
  }

  private final Int2ObjectLinkedOpenHashMap<TermSample> byGroup =
      new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectOpenHashMap<Sampled> joined = new Int2ObjectOpenHashMap<>();

  /** Takes the place of the group's last sample. Null says that it has no sleepers. */
  void put(int group, @Nullable TermSample sample) {
    TermSample former = sample == null ? byGroup.remove(group) : byGroup.put(group, sample);
    if (sample != null) {
      count(sample, 1);
    }
    if (former != null) {
      count(former, -1);
    }
  }

  void keepOnly(IntPredicate groups) {
    for (int group : byGroup.keySet().toIntArray()) {
      if (!groups.test(group)) {
        put(group, null);
      }
    }
  }

  private void count(TermSample sample, int sign) {
    for (int i = 0; i < sample.terms().length; i++) {
      int phraseBytes = sample.phraseBytes()[i];
      Sampled known = joined.computeIfAbsent(sample.terms()[i], _ -> new Sampled(phraseBytes));
      known.groups += sign;
      if (known.groups == 0) {
        joined.remove(sample.terms()[i]);
      }
    }
  }

  /** With its own heap. A term that is in the table already needs only its boxes. */
  long bytes(IntPredicate isInTable) {
    long bytes = (long) SAMPLED_BYTES * joined.size();
    int below = Integer.MAX_VALUE;
    for (TermSample sample : byGroup.values()) {
      bytes += (long) BOX_BYTES * sample.distinct() + 2L * Integer.BYTES * sample.terms().length;
      below = Math.min(below, sample.below());
    }
    long sampled = 0;
    for (var each : Int2ObjectMaps.fastIterable(joined)) {
      if (each.getIntKey() < below && !isInTable.test(each.getIntKey())) {
        sampled += each.getValue().bytes;
      }
    }
    return bytes + (long) ((double) sampled * TermSample.ALL_TERMS / below);
  }
}
