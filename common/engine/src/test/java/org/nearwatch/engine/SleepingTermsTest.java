package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Roll;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.record.Widen;

/** The heap that is kept for sleepers is held against what they take once they have woken. */
class SleepingTermsTest {
  private static final int SEARCHES = 4000;

  private final Hand hand = new Hand();
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    "3, 2000, '', false",
    "3, 2000, '', true",
    "3, 100000000, '', false",
    "16, 100000000, ' für kinder', false",
    "60, 100000000, ' für kinder', true",
    "60, 300, '', false"
  })
  void sleepersCountAboutWhatTheyTakeAwake(
      int spellings, int vocabulary, String ending, boolean filters) {
    hand.engine.setLazy(true);
    long[] all =
        LongStream.generate(() -> hand.play(search(spellings, vocabulary, ending, filters)))
            .limit(SEARCHES)
            .toArray();
    for (int from = 0; from < all.length; from += 100) {
      hand.play(Roll.sleep(0, 0, Arrays.copyOfRange(all, from, from + 100)).toRecord());
    }
    long asleep = hand.engine.bytes();
    hand.reload();
    long reloaded = hand.engine.bytes();

    hand.engine.setLazy(false);
    while (hand.engine.sleepers() > 0) {
      List<Widen.Entry> wakes = new ArrayList<>();
      hand.engine.drainWants(100, want -> wakes.add(want.widenEntry()));
      hand.play(new Widen(0, wakes).toRecord());
    }
    hand.engine.drainWants(SEARCHES, _ -> {});

    long awake = hand.engine.bytes();
    assertThat(List.of(asleep, reloaded))
        .allSatisfy(
            kept -> assertThat(kept).isBetween(awake * 19 / 20, awake * (filters ? 4 : 3) / 2));
    assertThat(hand.engine.wakingBytes()).isZero();
    assertThat(hand.engine.sampleOfSleepers().terms()).isEmpty();
  }

  private byte[] search(int spellings, int vocabulary, String ending, boolean filters) {
    String words =
        random
            .ints(0, vocabulary)
            .distinct()
            .limit(spellings)
            .mapToObj(word -> "word" + Integer.toString(word, 36) + ending)
            .collect(joining("\n"));
    byte[] none = {};
    byte[] where = filters ? new Where().between("price", null, new Value("5")).toBytes() : none;
    var facts =
        new SubscribeFacts(4, false, Double.POSITIVE_INFINITY, spellings, new int[0], none, where);
    int lat = random.nextInt(40 * Hand.DEGREE);
    return Records.subscribe(lat, lat, 5, words.getBytes(UTF_8), facts, none);
  }
}
