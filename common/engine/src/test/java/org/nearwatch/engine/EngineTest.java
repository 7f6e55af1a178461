package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.nearwatch.engine.BruteForce.resultOf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.engine.Event.Place;
import org.nearwatch.engine.Event.Post;
import org.nearwatch.engine.Event.Subscribe;
import org.nearwatch.engine.Event.Unsubscribe;

class EngineTest {
  private static final Place HOME = new Place(525_200_000, 134_050_000);

  private final Engine engine = new Engine();
  private final Event.Decoder decoder = new Event.Decoder();

  private static Place north(int stepsE7) {
    return new Place(HOME.latE7() + stepsE7, HOME.lonE7());
  }

  private static Subscribe subscribe(long position, int k, String... keywords) {
    return new Subscribe(position, HOME, k, List.of(keywords));
  }

  private static Post post(long position, Place place, String... fields) {
    return new Post(position, place, List.of(fields));
  }

  private static List<Event> range(long first, long last, LongFunction<Event> event) {
    return LongStream.rangeClosed(first, last).mapToObj(event).toList();
  }

  private void apply(Event... events) {
    engine.apply(decoder.batch(List.of(events)));
  }

  @Test
  void aShortKeywordInAnotherSpellingMatchesThoughNoHeaderStandsBeforeIt() {
    var batch = new RecordBatch();
    batch.add(1, Records.subscribe(0, 0, 1, "ebike".getBytes(UTF_8), new byte[0]));
    batch.add(2, Records.post(0, 0, "e bike\n1- /".getBytes(UTF_8), new byte[0]));
    var fresh = new Engine();

    fresh.apply(batch);

    assertThat(fresh.result(1, new long[Records.MAX_K])).isOne();
  }

  @Test
  void trapWithinATickANewcomerTakesOnlyLaterPostsAndTiesGoByPosition() {
    apply(
        post(1, HOME, "bike"),
        subscribe(2, 2, "bike", "sofa"),
        post(3, north(9), "sofa"),
        post(4, north(9), "bike"),
        post(5, north(9), "sofa"),
        post(6, north(5), "bike"));
    assertThat(resultOf(engine, 2)).containsExactly(6L, 3L);
  }

  @Test
  void aPostWithTwoOfTheKeywordsCountsOnce() {
    apply(subscribe(1, 5, "bike", "red", "bike"), post(2, HOME, "red bike", "bike"));
    assertThat(resultOf(engine, 1)).containsExactly(2L);
  }

  @Test
  void aRepeatedWordPutsASubscriptionToTheTestOnce() {
    List<String> twins = World.twins("");
    apply(subscribe(1, 5, twins.get(0)), subscribe(2, 5, twins.get(0) + " " + twins.get(1)));
    apply(post(3, HOME, twins.get(0) + " " + twins.get(1)));
    long once = engine.candidates();
    apply(post(4, HOME, (twins.get(0) + " " + twins.get(1) + " ").repeat(500) + "end"));
    assertThat(once).isPositive();
    assertThat(engine.candidates()).isEqualTo(2 * once);
  }

  @Test
  void aPostIsMatchedThroughItsPickedWordsAlone() {
    apply(subscribe(1, 5, "bike"), subscribe(2, 5, "red"), subscribe(3, 5, "sofa"));
    RecordBatch batch =
        decoder.batch(List.of(post(4, HOME, "red bike"), post(5, HOME, "red a b c d e f g sofa")));
    Picks picks = new Picks();
    picks.addTerm(0, batch.firstTerm(1) - 1);
    picks.addTerm(1, batch.firstTerm(2) - 1);
    engine.apply(batch, picks);
    assertThat(resultOf(engine, 1)).containsExactly(4L);
    assertThat(resultOf(engine, 2)).isEmpty();
    assertThat(resultOf(engine, 3)).containsExactly(5L);
  }

  @Test
  void aBatchThatGrowsOrIsFilledAgainIsReadAsItNowIs() {
    apply(subscribe(1, 5, "bike"), subscribe(2, 5, "sofa"));
    RecordBatch batch = new RecordBatch();
    batch.add(3, postRecord("bike"));
    Engine.prepare(batch);
    batch.add(4, postRecord("sofa"));
    engine.apply(batch);
    batch.clear();
    batch.add(5, postRecord("sofa"));
    batch.add(6, postRecord("lamp"));
    engine.apply(batch);
    assertThat(resultOf(engine, 1)).containsExactly(3L);
    assertThat(resultOf(engine, 2)).containsExactly(4L, 5L);
  }

  private static byte[] postRecord(String word) {
    return Records.post(HOME.latE7(), HOME.lonE7(), word.getBytes(UTF_8), new byte[0]);
  }

  @Test
  void recordsOrPicksOutOfOrderAreRefused() {
    assertThatIllegalStateException()
        .isThrownBy(() -> apply(post(1, HOME, "a"), post(3, HOME, "b"), post(3, HOME, "c")));
    RecordBatch batch = decoder.batch(List.of(subscribe(4, 1, "a"), post(5, HOME, "a")));
    assertThatIllegalStateException().isThrownBy(() -> engine.apply(batch, new int[] {1, 0}, 2));
    assertThatIllegalStateException().isThrownBy(() -> engine.apply(batch, new int[] {0, 0}, 2));
  }

  @Test
  void longWordsWithOneTermAreToldApartByAllTheirBytes() {
    List<String> twins = World.twins("a-long-common-start-");
    apply(subscribe(1, 5, twins.get(0)), post(2, HOME, twins.get(1)), post(3, HOME, twins.get(0)));
    assertThat(resultOf(engine, 1)).containsExactly(3L);
  }

  @Test
  void aPhraseNeedsItsWordsTogetherInOneField() {
    apply(
        subscribe(1, 5, "coffee table"),
        post(2, HOME, "table coffee"),
        post(3, HOME, "coffee", "table"),
        post(4, HOME, "coffee tables"),
        post(5, HOME, "oak coffee table"));
    assertThat(resultOf(engine, 1)).containsExactly(5L);
  }

  @Test
  void equalHashesNeverMakeAMatchEvenAfterAMerge() {
    Engine other = new Engine();
    apply(subscribe(1, 5, World.TWINS.get(0)));
    other.apply(decoder.batch(List.of(subscribe(2, 5, World.TWINS.get(1)))));
    Engine merged = Engine.merge(engine, other);
    merged.apply(
        decoder.batch(
            List.of(post(3, HOME, World.TWINS.get(0)), post(4, HOME, World.TWINS.get(1)))));
    assertThat(merged.termCount()).isEqualTo(1);
    assertThat(resultOf(merged, 1)).containsExactly(3L);
    assertThat(resultOf(merged, 2)).containsExactly(4L);
  }

  @Test
  void theTwoClosestPlacesOnEarthAreToldApart() {
    Place besidePole = new Place(Sphere.MAX_LAT_E7 - 1, 0);
    apply(
        new Subscribe(1, besidePole, 3, List.of("ice")),
        post(2, new Place(besidePole.latE7(), 2), "ice"),
        post(3, new Place(besidePole.latE7(), 1), "ice"),
        post(4, besidePole, "ice"));
    assertThat(resultOf(engine, 1)).containsExactly(4L, 3L, 2L);
  }

  @Test
  void aRepeatedOrUnknownUnsubscribeDoesNothing() {
    apply(subscribe(1, 1, "bike"), subscribe(2, 1, "bike"), new Unsubscribe(3, 1));
    apply(new Unsubscribe(4, 1), new Unsubscribe(5, 6), subscribe(6, 1, "bike"));
    assertThat(engine.result(1, new long[1])).isEqualTo(Engine.UNKNOWN);
    assertThat(engine.contains(2) && engine.contains(6)).isTrue();
  }

  @Test
  void brokenInvariantsThrow() {
    apply(subscribe(5, 1, "bike"));
    assertThatIllegalStateException().isThrownBy(() -> apply(post(5, HOME, "bike")));
    assertThatIllegalStateException().isThrownBy(() -> Engine.merge(engine, engine));
  }

  @Test
  void memoryAndTheDictionaryShrinkAsSubscriptionsLeaveAndWatchesSurviveIt() {
    long empty = engine.bytes();
    engine.apply(decoder.batch(range(1, 20_000, p -> subscribe(p, 10, "w" + p, "bike"))));
    long full = engine.bytes();
    engine.setWatched(20_000, true);
    apply(post(20_001, HOME, "w20000"));
    engine.apply(decoder.batch(range(30_001, 49_000, p -> new Unsubscribe(p, p - 30_000))));

    assertThat(engine.termCount()).isEqualTo(1001);
    assertThat(engine.bytes()).isLessThan(full / 10);
    List<Long> changed = new ArrayList<>();
    engine.drainChanged(changed::add);
    apply(post(49_001, HOME, "bike"));
    engine.drainChanged(changed::add);
    assertThat(changed).containsExactly(20_000L, 20_000L);
    assertThat(resultOf(engine, 20_000)).containsExactly(20_001L, 49_001L);

    engine.apply(decoder.batch(range(59_001, 60_000, p -> new Unsubscribe(p, p - 40_000))));
    assertThat(engine.bytes()).isEqualTo(empty).isLessThan(200);
  }

  @Test
  void memoryLevelsOffUnderChurnWithEverNewWords() {
    Random random = new Random(1);
    long most = 0;
    for (long round = 0; round < 200; round++) {
      long first = 1 + 1000 * round;
      engine.apply(
          decoder.batch(
              range(
                  first,
                  first + 999,
                  p ->
                      p % 2 == 0
                          ? subscribe(p, 1 + random.nextInt(20), "x".repeat((int) (p / 2000)) + p)
                          : new Unsubscribe(p, p - 3999))));
      most = Math.max(most, engine.bytes());
    }
    assertThat(engine.termCount()).isLessThanOrEqualTo(2000);
    assertThat(most).isLessThan(2000 * 800);
  }

  @Test
  void aCrowdOnOnePinPullsAboutKPostsEachEvenWhenAllPostsTie() {
    int crowd = 30_000;
    engine.apply(decoder.batch(range(1, crowd, p -> subscribe(p, 10, "ticket"))));
    engine.apply(
        decoder.batch(range(40_001, 41_000, p -> post(p, north(41_000 - (int) p), "ticket"))));
    engine.apply(decoder.batch(range(50_001, 51_000, p -> post(p, HOME, "ticket"))));
    assertThat(engine.candidates()).isLessThan(2L * crowd * 12);
    assertThat(resultOf(engine, 77)).startsWith(41_000L, 50_001L).endsWith(50_009L);
  }

  @Test
  void aPostMeetsOnlyTheSubscriptionsNearIt() {
    LongFunction<Place> street = p -> north((int) (p % 5000) * 1000);
    engine.apply(
        decoder.batch(range(1, 5000, p -> new Subscribe(p, street.apply(p), 1, List.of("a")))));
    engine.apply(decoder.batch(range(5001, 10_000, p -> post(p, street.apply(p), "a"))));
    long before = engine.candidates();
    apply(post(10_001, street.apply(123), "a"));
    assertThat(engine.candidates() - before).isEqualTo(1);
  }

  @Test
  void aBoxNarrowsAsItsResultFillsAndEmptiesWithItsLastSubscription() {
    Map<Integer, Long> boxes = new HashMap<>();
    int bike = Terms.of("bike");
    engine.summarize(boxes::put);
    apply(subscribe(1, 1, "bike"));
    engine.drainNarrowings(boxes::put);
    assertThat(boxes).as("a box that is everywhere is not worth saying").isEmpty();
    for (int steps = 10_000_000, position = 2; steps > 10_000; steps /= 2) {
      for (int probes = 0; probes < 32; probes++) {
        apply(post(position++, north(steps), "bike"));
      }
      engine.drainNarrowings(boxes::put);
      assertThat(Box.contains(boxes.get(bike), north(steps).latE7(), HOME.lonE7())).isTrue();
      assertThat(Box.contains(boxes.get(bike), north(3 * steps).latE7(), HOME.lonE7())).isFalse();
    }
    boxes.clear();
    engine.drainNarrowings(boxes::put);
    assertThat(boxes).isEmpty();
    apply(new Unsubscribe(1000, 1));
    engine.drainNarrowings(boxes::put);
    assertThat(boxes).containsExactly(Map.entry(bike, Box.EMPTY));
  }

  @Test
  void aNewcomersFirstBoxComesAtOnceAndTheNextOnlyWhenProbesHavePaidForIt() {
    Map<Integer, Long> boxes = new HashMap<>();
    engine.summarize((_, _) -> {});
    apply(subscribe(1, 1, "bike"), post(2, north(1_000_000), "bike"));
    engine.drainNarrowings(boxes::put, () -> false);
    assertThat(boxes).isEmpty();
    engine.drainNarrowings(boxes::put);
    assertThat(boxes).containsOnlyKeys(Terms.of("bike"));

    boxes.clear();
    engine.apply(decoder.batch(range(3, 20, p -> post(p, north(10_000), "bike"))));
    engine.drainNarrowings(boxes::put);
    assertThat(boxes).isEmpty();
    engine.apply(decoder.batch(range(21, 40, p -> post(p, north(900_000), "bike"))));
    engine.drainNarrowings(boxes::put);
    assertThat(Box.contains(boxes.get(Terms.of("bike")), north(900_000).latE7(), HOME.lonE7()))
        .isFalse();
  }

  @Test
  void aSampleIsDistinctAndDrawnFromAllAges() {
    engine.apply(decoder.batch(range(1, 10_000, p -> subscribe(p, 1, "bike"))));
    Set<Long> drawn = new HashSet<>();
    engine.sample(1000, new Random(1), view -> drawn.add(view.position()));
    assertThat(drawn).hasSize(1000);
    assertThat(drawn.stream().filter(p -> p > 9000).count()).isBetween(60L, 140L);
  }
}
