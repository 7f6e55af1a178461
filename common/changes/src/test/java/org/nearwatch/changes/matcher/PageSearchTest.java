package org.nearwatch.changes.matcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.PageQuestion;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.delivery.server.OverdueMatches;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.Trail;
import org.nearwatch.testkit.Market;
import org.nearwatch.testkit.SimWorld;
import org.nearwatch.testkit.Trade;

/** A group that takes many pages, which those of the simulation never do. */
class PageSearchTest {
  private static final OverdueMatches NONE_OVERDUE =
      new OverdueMatches(new SimWorld(1).node(new Address("matcher", 1)).boot().loop());
  private final SplittableRandom random = new SplittableRandom(1);
  private final Engine engine = new Engine();
  private final CopyHistory history = new CopyHistory(0);
  private final Map<Long, byte[]> records = new HashMap<>();
  private final List<Long> live = new ArrayList<>();

  /** At each step's end: the results that the engine gave then. */
  private final TreeMap<Long, Map<Long, List<Long>>> past = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"0, 8, 1, 0", "3, 30, 3, 0", "38, 39, 1, 0", "35, 37, 2, 0", "2, 25, 3, 20"})
  void pagesGiveEachChangedResultOnceAsItWas(int afterStep, int atStep, int parts, int forgotten) {
    List<Long> ends = fortySteps();
    history.forgetThrough(forgotten == 0 ? 0 : ends.get(forgotten));
    long after = ends.get(afterStep);
    long at = ends.get(atStep);

    Map<Long, List<Long>> found = new HashMap<>();
    for (int index = 0; index < parts; index++) {
      follow(new Part(index, parts), after, at, found);
    }

    Map<Long, List<Long>> expected = new HashMap<>(past.get(at));
    expected.values().removeIf(order -> order.stream().noneMatch(post -> post > after));
    assertThat(found).hasSizeGreaterThan(100).isEqualTo(expected);
    assertThat(history.knows(at)).isTrue();
    assertThat(history.knows(at - 1)).as("inside a step").isFalse();
    assertThat(history.knows(ends.get(5))).isEqualTo(forgotten == 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 8, 20", "3, 10, 39", "9, 10, 10"})
  void anAimThatIsHeldOutlastsTheStepsAfterIt(int afterStep, int atStep, int forgotten) {
    List<Long> ends = fortySteps();
    long after = ends.get(afterStep);
    long at = ends.get(atStep);
    history.hold(Set.of(at));
    history.forgetThrough(ends.get(forgotten));
    assertThat(history.knows(at)).isTrue();
    assertThat(history.copy(_ -> true).backTo(at)).hasSameSizeAs(history.backTo(at));

    Map<Long, List<Long>> found = new HashMap<>();
    follow(Part.WHOLE, after, at, found);

    Map<Long, List<Long>> expected = new HashMap<>(past.get(at));
    expected.values().removeIf(order -> order.stream().noneMatch(post -> post > after));
    assertThat(found).hasSizeGreaterThan(100).isEqualTo(expected);
    history.hold(Set.of());
    assertThat(history.heldBytes()).isZero();
  }

  @Test
  void aimsShareWhatLeadsBackToThemAndEachKeepsItsResults() {
    List<Long> ends = fortySteps();
    long whole = history.bytes();
    List<Long> aims = new ArrayList<>(ends.subList(1, 30));
    history.hold(Set.copyOf(aims));
    history.forgetThrough(ends.getLast());

    while (!aims.isEmpty()) {
      assertThat(history.bytes()).isLessThan(whole);
      long at = aims.get(random.nextInt(aims.size()));
      Map<Long, List<Long>> found = new HashMap<>();
      follow(Part.WHOLE, 0, at, found);
      Map<Long, List<Long>> expected = new HashMap<>(past.get(at));
      expected.values().removeIf(List::isEmpty);
      assertThat(found).isEqualTo(expected);
      history.release(aims.remove(random.nextInt(aims.size())));
    }
    assertThat(history.bytes()).isZero();
  }

  @Test
  void thoseThatHaveUnsubscribedSinceTakeManyPagesToo() {
    long at = fortySteps().getLast();
    step(0, live.size(), 0);

    var question = new PageQuestion(1, 0, 0, at, 0, Part.HASHES);
    assertThat(PageSearch.run(engine, history, question, 100, PageSearch.Recalling.NONE).changes())
        .hasSizeBetween(5, 40);
    Map<Long, List<Long>> found = new HashMap<>();
    follow(Part.WHOLE, 0, at, found);
    Map<Long, List<Long>> expected = new HashMap<>(past.get(at));
    expected.values().removeIf(List::isEmpty);
    assertThat(found).isEqualTo(expected);
  }

  /** The number of matches that a page is to have goes by the last page, whose posts were short. */
  @Test
  void aPageOfLongPostsGathersFewOfThem() {
    long at = fortySteps().getLast();
    var question = new PageQuestion(1, 0, 0, at, 0, Part.HASHES);
    PageSearch.Found found =
        PageSearch.run(engine, history, question, 1000, PageSearch.Recalling.NONE);
    List<Long> taken = new ArrayList<>();

    var _ =
        new PageDraft(
            question,
            found,
            post -> {
              taken.add(post);
              return new byte[16_000];
            },
            Integer.MAX_VALUE,
            1);

    assertThat(taken).hasSizeBetween(12, 32);
    assertThat(new PageDraft(question, found, _ -> null, 16, 1).missing()).hasSizeBetween(16, 35);
  }

  @Test
  void anAimThatIsHeldOutlastsRemovalsAndWaits() {
    var market = new Market(0, _ -> 1);
    var kind = new Trade.Kind(true, 60, List.of("a", "b"), () -> new int[] {place(), place()});
    var trade = new Trade(market, kind, random);
    var batch = new RecordBatch();
    engine.keepTrail(new Trail.Room(Long.MAX_VALUE));
    Map<Long, Set<Long>> whole = new TreeMap<>();
    for (int step = 0; step < 60; step++) {
      batch.clear();
      trade.tick().forEach(batch::add);
      batch.endTick(market.committed());
      engine.apply(batch);
      history.add(market.committed(), requireNonNull(engine.takeTrail()));
      if (step % 10 == 5) {
        Set<Long> changed = new HashSet<>();
        engine.forEachSubscription(
            view -> {
              if (!view.isShort() && view.result().changedAt() > 0) {
                changed.add(view.position());
              }
            });
        whole.put(market.committed(), changed);
      }
    }
    history.hold(whole.keySet());
    history.forgetThrough(market.committed());

    whole.forEach(
        (at, changed) -> {
          var question = new PageQuestion(1, 0, 0, at, 0, Part.HASHES);
          assertThat(
                  PageSearch.run(
                          engine, history, question, Integer.MAX_VALUE, PageSearch.Recalling.NONE)
                      .changes())
              .map(change -> entry(change.key(), Arrays.stream(change.order()).boxed().toList()))
              .isNotEmpty()
              .containsExactlyInAnyOrderElementsOf(
                  market.searchesAt(at).stream()
                      .filter(search -> changed.contains(search.key.position()))
                      .map(search -> entry(search.key, search.resultAt(at)))
                      .toList());
        });
  }

  @Test
  void aChangeNamesItsOwnerAfterASnapshotAndAfterAnUnsubscribe() {
    byte[] owner = "ann".getBytes(UTF_8);
    var facts =
        new SubscribeFacts(0, false, Double.POSITIVE_INFINITY, 1, new int[0], owner, new byte[0]);
    byte[] word = word();
    var batch = new RecordBatch();
    long gone = add(batch, Records.subscribe(0, 0, 1, word, facts, new byte[0]));
    add(batch, Records.subscribe(0, 0, 1, word, facts, new byte[0]));
    add(batch, Records.subscribe(0, 0, 1, word, new byte[0]));
    long at = add(batch, Records.post(0, 0, word, new byte[0]));
    engine.apply(batch);
    var snapshot = new WireWriter();
    engine.write(snapshot);
    Engine loaded = Engine.read(new WireReader(snapshot.toBytes()));
    loaded.keepTrail(new Trail.Room(Long.MAX_VALUE));
    var since = new CopyHistory(at);
    batch = new RecordBatch();
    long end = add(batch, Records.unsubscribe(Records.key(records.get(gone), 0, gone)));
    loaded.apply(batch);
    since.add(end, requireNonNull(loaded.takeTrail()));

    assertThat(
            PageSearch.run(
                    loaded,
                    since,
                    new PageQuestion(1, 0, 0, at, 0, Part.HASHES),
                    10,
                    PageSearch.Recalling.NONE)
                .changes())
        .map(change -> change.key().position() + new String(change.owner(), UTF_8))
        .containsExactlyInAnyOrder("1ann", "2ann", "3");
  }

  /** Returns their ends. */
  private List<Long> fortySteps() {
    engine.keepTrail(new Trail.Room(Long.MAX_VALUE));
    step(4000, 0, 0);
    for (int i = 1; i < 40; i++) {
      step(20, 20, 60);
    }
    return List.copyOf(past.keySet());
  }

  private void follow(Part part, long after, long at, Map<Long, List<Long>> found) {
    for (long cursor = part.fromHash(); cursor < part.toHash(); ) {
      var question = new PageQuestion(1, after, after, at, cursor, part.toHash());
      PageSearch.Found some =
          PageSearch.run(
              engine, history, question, 1 + random.nextInt(1000), PageSearch.Recalling.NONE);
      var out = new WireWriter();
      assertThat(new PageDraft(question, some, records::get, 1, 1).write(out, NONE_OVERDUE))
          .isTrue();
      Page page = Page.read(question, false, new WireReader(out.toBytes()));
      page.forEach(
          change -> {
            SubscriptionKey key = change.key();
            long[] order = change.order();
            assertThat(part.has(key.position())).isTrue();
            assertThat(found.put(key.position(), Arrays.stream(order).boxed().toList())).isNull();
            assertThat(change.added().stream().map(post -> post.record()))
                .containsExactlyElementsOf(
                    Arrays.stream(order).filter(p -> p > after).mapToObj(records::get).toList());
          });
      cursor = page.nextHash();
    }
  }

  private void step(int subscribes, int unsubscribes, int posts) {
    var batch = new RecordBatch();
    for (int i = 0; i < posts; i++) {
      add(batch, Records.post(place(), place(), word(), new byte[random.nextInt(900)]));
    }
    for (int i = 0; i < unsubscribes; i++) {
      long gone = live.remove(random.nextInt(live.size()));
      add(batch, Records.unsubscribe(Records.key(records.get(gone), 0, gone)));
    }
    for (int i = 0; i < subscribes; i++) {
      int k = 1 + random.nextInt(Records.MAX_K);
      live.add(add(batch, Records.subscribe(place(), place(), k, word(), new byte[0])));
    }
    engine.apply(batch);
    history.add(records.size(), requireNonNull(engine.takeTrail()));
    Map<Long, List<Long>> results = new HashMap<>();
    long[] order = new long[Records.MAX_K];
    for (long each : live) {
      results.put(each, Arrays.stream(order, 0, engine.result(each, order)).boxed().toList());
    }
    past.put((long) records.size(), results);
  }

  private long add(RecordBatch batch, byte[] record) {
    long position = records.size() + 1L;
    records.put(position, record);
    batch.add(position, record, 0, record.length);
    return position;
  }

  private int place() {
    return random.nextInt(10_000_000);
  }

  private byte[] word() {
    return ("w" + random.nextInt(20)).getBytes(UTF_8);
  }
}
