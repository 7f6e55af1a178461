package org.nearwatch.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.gateway.json.JsonOut;

class SealTest {
  private static final Seal SEAL = new Seal(new byte[32]);
  private static final SubscriptionKey KEY = new SubscriptionKey(4001, 525200000, 134050000, 7, 0);

  @Property(tries = 3000)
  void anIdOpensToItsKey(
      @ForAll @LongRange(min = 1, max = (1L << 53) - 1) long position,
      @ForAll int lat,
      @ForAll int lon,
      @ForAll int anchor,
      @ForAll @IntRange(max = 0xffff) int lane) {
    var key = new SubscriptionKey(position, lat, lon, anchor, lane);
    assertThat(SEAL.idOf(key)).matches("s[\\w-]{43}");
    assertThat(SEAL.open(SEAL.idOf(key))).isEqualTo(key);
  }

  @Test
  void manyIdsAtOnceAreThoseThatTheJdkMakesSingly() {
    var random = new SplittableRandom(1);
    for (int count : new int[] {0, 1, 3, 64, 1001}) {
      List<SubscriptionKey> keys =
          Stream.generate(
                  () ->
                      new SubscriptionKey(
                          random.nextLong(1L << 53),
                          random.nextInt(),
                          random.nextInt(),
                          random.nextInt(),
                          random.nextInt(100)))
              .limit(count)
              .toList();
      Seal.Ids ids = SEAL.idsOf(keys);
      keys.forEach(key -> assertThat(ids.writeNext(new JsonOut())).hasToString(SEAL.idOf(key)));
    }
  }

  @Test
  void anIdIssuedByTheFirstReleaseStillOpens() {
    assertThat(SEAL.idOf(KEY)).isEqualTo("s7xRSQOHLShHniJ6XhCLKRJIrY0nPRhxPBEaItx6NcTA");
  }

  @Test
  void noOtherSpellingOfAnIdOpens() {
    String id = SEAL.idOf(KEY);
    for (int at = 0; at < id.length(); at++) {
      for (char other = ' '; other < 0x100; other++) {
        String changed = id.substring(0, at) + other + id.substring(at + 1);
        assertThat(SEAL.open(changed)).as(changed).isEqualTo(changed.equals(id) ? KEY : null);
      }
    }
    assertThat(SEAL.open(id + "=")).isNull();
    assertThat(SEAL.open(id)).isEqualTo(KEY);
  }

  @Test
  void anotherClustersIdDoesNotOpen() {
    assertThat(new Seal(new byte[] {1}).open(SEAL.idOf(KEY))).isNull();
  }

  @Property
  void noiseDoesNotOpen(@ForAll @StringLength(43) @CharRange(from = '-', to = 'z') String noise) {
    assertThat(SEAL.open("s" + noise)).isNull();
  }
}
