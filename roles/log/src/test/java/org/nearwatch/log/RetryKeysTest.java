package org.nearwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.feed.Fingerprint;

class RetryKeysTest {
  /** The last case crosses 2^32, where a bucket's 32 bits wrap. */
  @ParameterizedTest
  @CsvSource({
    "1, 1",
    "5, 1",
    "4096, 1",
    "4097, 7",
    "70000, 1",
    "700000, 1",
    "322000, 321000",
    "279000, 278000",
    "3000, 4294900000"
  })
  void agreesWithAMapThatForgetsByOrdinal(int window, long first) {
    SplittableRandom random = new SplittableRandom(window);
    RetryKeys keys = new RetryKeys(window, random.nextLong());
    Map<Long, Long> plain = new HashMap<>();
    long last = first - 1;
    int hits = 0;
    for (int i = 0; i < 2_000_000; i++) {
      // Pairs of keys differ only in the bits that the check holds.
      long name = random.nextLong(3L * window);
      long check = Fingerprint.check((int) name & 1, i);
      long stored = plain.getOrDefault(name, RetryKeys.ABSENT);
      long expected = stored > last - window ? stored : RetryKeys.ABSENT;

      keys.expect(i % 2, name >> 1);
      keys.expect(1 - i % 2, -1 - name);
      boolean twinIsKnown =
          plain.getOrDefault(name ^ 1, RetryKeys.ABSENT) > Math.max(0, last - window);
      assertThat(keys.fetch(2)).isEqualTo(expected != RetryKeys.ABSENT || twinIsKnown);
      long found = keys.find(name >> 1, check);
      assertThat(found).isEqualTo(expected);
      if (found == RetryKeys.ABSENT) {
        keys.add(++last, name >> 1, check, (int) -name, (int) name & 0xffff, 0);
        plain.put(name, last);
      } else {
        assertThat(keys.anchor(found)).isEqualTo((int) -name);
        assertThat(keys.lane(found)).isEqualTo((int) name & 0xffff);
        assertThat(keys.find(name >> 1, check, found - 1)).isEqualTo(found);
        assertThat(keys.find(name >> 1, check, found)).isEqualTo(RetryKeys.ABSENT);
        hits++;
      }
    }
    assertThat(hits).isGreaterThan(50_000);
  }

  @Test
  void aWindowThatKeepsChangingHoldsWhatNoWindowSinceHasPassed() {
    SplittableRandom random = new SplittableRandom(1);
    RetryKeys keys = new RetryKeys(1, 0);
    long oldest = 1;
    long last = 0;
    for (int round = 0; round < 60; round++) {
      int window = 1 + random.nextInt(1 << random.nextInt(10, 22));
      keys.resize(window);
      for (int left = random.nextInt(200_000); left > 0; left--) {
        last++;
        keys.add(last, last, 0, (int) last, 0, 0);
      }
      oldest = Math.max(oldest, last - window + 1);

      assertThat(keys.find(oldest - 1, 0)).isEqualTo(RetryKeys.ABSENT);
      assertThat(LongStream.rangeClosed(oldest, last).filter(key -> keys.find(key, 0) != key))
          .isEmpty();
    }
  }
}
