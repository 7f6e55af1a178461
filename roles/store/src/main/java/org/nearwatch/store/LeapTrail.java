package org.nearwatch.store;

import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.core.plan.Losses;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Where a copy has crossed each of the feed's leaps. It sets out from wherever it had come to, and
 * so keeps what it had seen of the lost writes. Copies with one trail are one function of the feed.
 *
 * @param skips oldest first
 */
record LeapTrail(List<Skip> skips) {
  static final LeapTrail NONE = new LeapTrail(List.of());

  /** The copy has seen no record in the gap. The checksum is that of what it saw before. */
  record Skip(int checksum, Losses.Gap gap) {
    private boolean isWithin(Losses.Gap lost) {
      return lost.after() <= gap.after() && gap.before() <= lost.before();
    }
  }

  LeapTrail with(Skip skip) {
    return new LeapTrail(Stream.concat(skips.stream(), Stream.of(skip)).toList());
  }

  /** Names the part that leads up to a position. It is 0 only if that is empty. */
  long nameBy(long position) {
    long name = 0;
    for (Skip skip : skips) {
      if (skip.gap.before() <= position) {
        name = Terms.mix(Terms.mix(name ^ skip.gap.after()) ^ skip.gap.before());
        name = Terms.mix(name ^ skip.checksum) | 1;
      }
    }
    return name;
  }

  boolean follows(Shard.Choice choice) {
    return nameBy(choice.at()) == choice.trail();
  }

  /** Whether it has skipped nothing but what a feed has lost. */
  boolean isWithin(Losses losses) {
    return skips.stream().allMatch(skip -> losses.gaps().stream().anyMatch(skip::isWithin));
  }

  /** Names the whole of it. */
  long name() {
    return nameBy(Long.MAX_VALUE);
  }

  /** How many of a gap's records a copy has seen that has come to a position by this trail. */
  long seenIn(Losses.Gap lost, long position) {
    long passed = Math.clamp(position - lost.after(), 0, size(lost));
    long skipped =
        skips.stream().filter(skip -> skip.isWithin(lost)).mapToLong(s -> size(s.gap)).sum();
    // A store that a restore has made has no skips for the gaps before it.
    return skipped == 0 && !lost.covers(position) ? 0 : passed - skipped;
  }

  private static long size(Losses.Gap gap) {
    return gap.before() - gap.after() - 1;
  }

  void write(WireWriter out) {
    out.list(skips, (skip, _) -> skip.gap.write(out.i32(skip.checksum)));
  }

  static LeapTrail read(WireReader in) {
    return new LeapTrail(in.list(_ -> new Skip(in.i32(), Losses.Gap.read(in))));
  }
}
