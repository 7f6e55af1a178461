package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.io.Hands;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.record.Widen;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Long posts come and go, through the engine's own boxes, and a third ask for rare brands. */
class SieveTest {
  private static final int BRANDS = 100;
  private static final int SUBSCRIPTIONS = 300;

  private record Post(long position, int lat, Set<String> words, int brand, byte[] record) {}

  private record Search(
      long position,
      int lat,
      Set<String> words,
      Set<String> all,
      Set<String> barred,
      List<Integer> brands) {}

  private final Random random = new Random(1);
  private final List<Post> live = new ArrayList<>();
  private final TreeMap<Long, Search> searches = new TreeMap<>();
  private final Map<Integer, Long> boxes = new HashMap<>();
  private final RecordBatch batch = new RecordBatch();
  private long position;
  private int fills;
  private int mostLat = 100_000_000;
  private int requiredWords;
  private int departures = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWordIsDroppedThatChangesAResult(boolean pulls) {
    Engine engine = new Engine(pulls ? new Tuning(false, 1, 0) : Tuning.DEFAULT);
    for (int tick = 0; tick < 150; tick++) {
      if (tick == 100) {
        WireWriter out = new WireWriter();
        engine.write(out);
        engine = Engine.read(new WireReader(out.toBytes()));
      }
      writeTick(engine);
      engine.apply(batch, route());
      engine.drainNarrowings(boxes::put);
      if (tick % 3 == 0) {
        check(engine);
      }
    }
    assertThat(fills).isGreaterThan(SUBSCRIPTIONS);
  }

  /** A word of {@code all} may be a rare one's keyword, and so lead to both until that one goes. */
  @Test
  void aPostThatCameByARequiredWordStillLeaves() {
    requiredWords = 1;
    departures = 10;
    Engine engine = new Engine();
    for (int tick = 0; tick < 300; tick++) {
      writeTick(engine);
      engine.apply(batch, route());
      engine.drainNarrowings(boxes::put);
      if (tick % 3 == 0) {
        check(engine);
      }
    }
  }

  /** The rare's index meets it by its word of {@code none}, and it refuses enough there. */
  @Test
  void oneThatTurnsRareInABatchGetsThatBatchsPosts() {
    Engine engine = new Engine();
    subscribe(Set.of("case"), Set.of(), Set.of(), List.of(7));
    subscribe(Set.of("phone"), Set.of(), Set.of("case"), List.of(7));
    engine.apply(batch);
    batch.clear();
    IntStream.range(0, 1000).forEach(_ -> post(Set.of("case"), 8));
    engine.apply(batch);

    batch.clear();
    IntStream.range(0, 60).forEach(_ -> post(Set.of("case"), 7));
    IntStream.range(0, 10).forEach(_ -> post(Set.of("phone"), 7));
    engine.apply(batch);

    check(engine);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPostOfAnotherBrandMeetsNoGateOfTheRare(boolean reloads) {
    Engine engine = new Engine();
    IntStream.range(0, SUBSCRIPTIONS).forEach(_ -> subscribe(List.of(-1)));
    IntStream.range(0, 200).forEach(_ -> post());
    engine.apply(batch);
    WireWriter out = new WireWriter();
    engine.write(out);
    engine = reloads ? Engine.read(new WireReader(out.toBytes())) : engine;

    batch.clear();
    IntStream.range(0, 200).forEach(_ -> post());
    engine.apply(batch);

    assertThat(engine.gated() + engine.candidates()).isZero();
  }

  @Test
  void aNewcomerGetsPostsFromWhereNobodyWantedThem() {
    Engine engine = new Engine();
    for (int tick = 0; tick < 6; tick++) {
      mostLat = tick < 5 ? 1000 : 100_000_000;
      batch.clear();
      if (tick % 5 == 0) {
        IntStream.range(0, 100).forEach(i -> subscribe(i % 2 == 0 ? List.of() : List.of(-1)));
      }
      IntStream.range(0, 100).forEach(_ -> post());
      engine.apply(batch);
    }
    check(engine);
  }

  @Test
  void enginesOnACrewsThreadsGiveTheSameResultsAndNotes() {
    List<Engine> engines = Stream.generate(Engine::new).limit(4).toList();
    Crew crew =
        new Crew(
            new Hands() {
              @Override
              public int count() {
                return 3;
              }

              // Hand 0 does nothing, so all the notes must come from twins.
              @Override
              public void run(int hands, IntConsumer work) {
                IntStream.range(1, hands).parallel().forEach(work);
              }
            });
    Engine alone = new Engine();
    for (int tick = 0; tick < 30; tick++) {
      writeTick(engines.getFirst());
      crew.run(
          batch, engines.size(), /* alone= */ false, (i, twin, _) -> engines.get(i).apply(twin));
      LongSet named = new LongOpenHashSet(engines.getLast().referencedPositions());
      for (int i = 0; i < batch.size(); i++) {
        assertThat(batch.isKept(i) || !named.contains(batch.position(i))).isTrue();
      }
      long tests = IntStream.range(0, batch.size()).mapToLong(batch::tests).sum();
      alone.apply(batch);
      assertThat(IntStream.range(0, batch.size()).mapToLong(batch::tests).sum())
          .isPositive()
          .isEqualTo(tests + tests / engines.size());
    }
    engines.forEach(this::check);
  }

  private void writeTick(Engine engine) {
    batch.clear();
    engine.drainWants(Integer.MAX_VALUE, this::meet);
    for (int i = 0; i < departures && !searches.isEmpty(); i++) {
      batch.add(++position, Records.unsubscribe(engine.key(searches.pollFirstEntry().getKey())));
    }
    while (searches.size() < SUBSCRIPTIONS) {
      subscribe(random.ints(Math.max(0, random.nextInt(-3, 3)), 0, BRANDS).boxed().toList());
    }
    while (live.size() > 600) {
      Post gone = live.remove(random.nextInt(live.size()));
      batch.add(++position, Removal.of(gone.position, gone.record, Removal.Reason.EXPIRED));
    }
    IntStream.range(0, 40).forEach(_ -> post());
  }

  private void meet(Want want) {
    if (want.needsWiden()) {
      IntStream.of(want.widenEntry().terms()).forEach(term -> boxes.put(term, Box.EVERYWHERE));
      batch.add(++position, new Widen(0, List.of(want.widenEntry())).toRecord());
      return;
    }
    List<Fill.Post> found =
        matches(Objects.requireNonNull(searches.get(want.subscription()))).stream()
            .map(post -> new Fill.Post(post.position, post.lat, 0, 0))
            .toList();
    int[] all = IntStream.range(0, Math.min(found.size(), want.places())).toArray();
    var entry = new Fill.Entry(want.subscription(), want.widen(), Reach.through(want.rank()), all);
    byte[] fill = new Fill(0, position, found, List.of(entry)).toRecord();
    batch.add(++position, fill);
    fills++;
  }

  private Picks route() {
    Picks picks = new Picks();
    for (int i = 0; i < batch.size(); i++) {
      if (!batch.isPostOrRemove(i)) {
        picks.add(i);
      }
      for (int t = batch.firstTerm(i); t < batch.firstTerm(i + 1); t++) {
        long box = boxes.getOrDefault(batch.term(t), Box.EMPTY);
        if (!batch.isPostOrRemove(i)) {
          boxes.put(batch.term(t), Box.EVERYWHERE);
        } else if (Box.containsCell(box, Box.row(batch.latE7(i)), Box.column(0))) {
          picks.addTerm(i, t);
        }
      }
    }
    return picks;
  }

  private List<Post> matches(Search search) {
    return live.stream()
        .filter(post -> post.position > search.position)
        .filter(post -> search.brands.isEmpty() || search.brands.contains(post.brand))
        .filter(post -> !Collections.disjoint(post.words, search.words))
        .filter(post -> post.words.containsAll(search.all))
        .filter(post -> Collections.disjoint(post.words, search.barred))
        .map(post -> Map.entry(Sphere.rank(search.lat, 0, post.lat, 0), post))
        .sorted(Comparator.comparingDouble(Map.Entry::getKey))
        .map(Map.Entry::getValue)
        .toList();
  }

  private void check(Engine engine) {
    for (Search search : searches.values()) {
      SubscriptionView view = Objects.requireNonNull(engine.view(search.position));
      assertThat(view.result().matches().stream().map(RankedMatch::post).toList())
          .isEqualTo(
              matches(search).stream()
                  .limit(view.isShort() ? view.filled() : view.k())
                  .map(Post::position)
                  .toList());
    }
  }

  private void subscribe(List<Integer> brands) {
    subscribe(words(2), words(requiredWords), Set.of(), brands);
  }

  private void subscribe(
      Set<String> words, Set<String> all, Set<String> barred, List<Integer> brands) {
    int[] sizes = all.stream().mapToInt(_ -> 1).toArray();
    Where where = new Where();
    if (!brands.isEmpty()) {
      where.anyOf("brand", brands.stream().map(brand -> new Value(brand.toString())).toList());
    }
    byte[] none = {};
    var facts =
        new SubscribeFacts(
            2, false, Double.POSITIVE_INFINITY, words.size(), sizes, none, where.toBytes());
    int lat = random.nextInt(mostLat);
    byte[] keywords =
        String.join("\n", Stream.of(words, all, barred).flatMap(Set::stream).toList())
            .getBytes(UTF_8);
    batch.add(++position, Records.subscribe(lat, 0, 2, keywords, facts, none));
    searches.put(position, new Search(position, lat, words, all, barred, brands));
  }

  private void post() {
    post(words(30), random.nextInt(BRANDS));
  }

  private void post(Set<String> words, int brand) {
    int lat = random.nextInt(mostLat);
    var attribute = new PostFacts.Attribute("brand", new Value(Integer.toString(brand)));
    var facts = new PostFacts(false, PostFacts.NEVER, "", List.of(attribute));
    byte[] record =
        Records.post(lat, 0, String.join(" ", words).getBytes(UTF_8), facts, new byte[0]);
    batch.add(++position, record);
    live.add(new Post(position, lat, words, brand, record));
  }

  private Set<String> words(int most) {
    Set<String> words = new TreeSet<>();
    IntStream.range(0, most)
        .forEach(_ -> words.add("w" + (int) Math.pow(150, random.nextDouble())));
    return words;
  }
}
