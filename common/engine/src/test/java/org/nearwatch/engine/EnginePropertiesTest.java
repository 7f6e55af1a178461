package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Event.Post;
import org.nearwatch.engine.Event.Subscribe;

class EnginePropertiesTest {
  @Property(tries = 120)
  void pushPullAndTheScalarTwinAllGiveTheBruteForcesResults(
      @ForAll(supplier = World.Awkward.class) World world) {
    checkEveryPath(world.batches(), world.maxBatch());
  }

  @Property(tries = 100)
  void phrasesInLongPostsGiveTheBruteForcesResults(
      @ForAll(supplier = Prose.Wordy.class) Prose prose) {
    checkEveryPath(prose.batches(), prose.world().maxBatch());
  }

  private static void checkEveryPath(List<List<Event>> batches, int maxBatch) {
    Engine push = new Engine(Tuning.PUSH_ONLY);
    Engine pull = new Engine(new Tuning(false, 1, 0));
    Engine mixed = new Engine(new Tuning(true, 3, 4));
    Event.Decoder decoder = new Event.Decoder();
    BruteForce truth = new BruteForce();
    boolean tie = false;
    for (List<Event> events : batches) {
      truth.apply(events);
      for (Engine engine : List.of(push, pull, mixed)) {
        engine.apply(decoder.batch(events));
        if (maxBatch > 10 || events.getFirst().position() % 64 == 0) {
          truth.check(engine);
          tie = tie || truth.live.keySet().stream().anyMatch(s -> hasTie(truth.matches(s)));
        }
      }
    }
    List.of(push, pull, mixed).forEach(truth::check);
    cover("a tie in a result", tie);
    cover("pulling spared work", mixed.candidates() < push.candidates());
  }

  private static boolean hasTie(List<BruteForce.Match> matches) {
    return matches.stream().map(BruteForce.Match::rank).distinct().count() < matches.size();
  }

  static void cover(String label, boolean seen) {
    Statistics.label(label).collect(seen).coverage(c -> c.check(true).count(n -> n >= 5));
  }

  @Property(tries = 60)
  void resultsSurviveSnapshotsSplitsAndMerges(@ForAll(supplier = World.Awkward.class) World world) {
    checkSplitsAndMerges(world.batches());
  }

  @Property(tries = 30)
  void phrasesSurviveSnapshotsSplitsAndMerges(@ForAll(supplier = Prose.Wordy.class) Prose prose) {
    checkSplitsAndMerges(prose.batches());
  }

  private static void checkSplitsAndMerges(List<List<Event>> batches) {
    Predicate<SubscriptionKey> left = key -> (key.lonE7() + key.lane()) % 2 == 0;
    Engine engine = new Engine();
    Event.Decoder decoder = new Event.Decoder();
    BruteForce truth = new BruteForce();
    int run = Math.ceilDiv(batches.size(), 8);
    for (int from = 0; from < batches.size(); from += run) {
      Engine.Halves halves = engine.split(left);
      truth.check(engine);
      Engine one = reread(halves.matching());
      Engine other = halves.rest();
      for (List<Event> events : batches.subList(from, Math.min(batches.size(), from + run))) {
        truth.apply(events);
        applyPicked(one, decoder, events, left);
        applyPicked(other, decoder, events, left.negate());
      }
      truth.check(one, other);
      engine = reread(Engine.merge(one, other));
      engine.forEachSubscription(
          view -> {
            Subscribe subscribe = truth.live.get(view.position());
            assertThat(view.key()).isEqualTo(subscribe.key());
            assertThat(view.bound()).isEqualTo(truth.bound(view.position()));
          });
    }
    truth.check(engine);
  }

  private static void applyPicked(
      Engine engine, Event.Decoder decoder, List<Event> events, Predicate<SubscriptionKey> own) {
    int[] picks = new int[events.size()];
    int count = 0;
    for (int i = 0; i < events.size(); i++) {
      if (!(events.get(i) instanceof Subscribe subscribe) || own.test(subscribe.key())) {
        picks[count++] = i;
      }
    }
    engine.apply(decoder.batch(events), picks, count);
  }

  private static Engine reread(Engine engine) {
    WireWriter out = new WireWriter();
    engine.write(out);
    WireReader in = new WireReader(out.toBytes());
    Engine copy = Engine.read(in);
    assertThat(in.hasMore()).isFalse();
    return copy;
  }

  @Property(tries = 500)
  void summariesNeverMiss(@ForAll(supplier = World.Awkward.class) World world) {
    checkSummaries(world.batches());
  }

  @Property(tries = 100)
  void summariesNeverMissAPhrase(@ForAll(supplier = Prose.Wordy.class) Prose prose) {
    checkSummaries(prose.batches());
  }

  /** A router in small: it widens for subscribes, narrows when told, and forwards by box. */
  private static void checkSummaries(List<List<Event>> batches) {
    Engine engine = new Engine();
    Event.Decoder decoder = new Event.Decoder();
    BruteForce truth = new BruteForce();
    Map<Integer, Long> boxes = new HashMap<>();
    engine.summarize(boxes::put);
    boolean heldBack = false;
    for (List<Event> events : batches) {
      List<Event> forwarded = new ArrayList<>();
      Set<Integer> widened = new HashSet<>();
      for (Event event : events) {
        if (event instanceof Subscribe subscribe) {
          subscribe.keywords().forEach(keyword -> widened.add(Terms.of(keyword)));
          widened.forEach(term -> boxes.put(term, Box.EVERYWHERE));
          decoder.learnPhrases(subscribe);
        }
        if (!(event instanceof Post post) || passes(decoder, post, boxes)) {
          forwarded.add(event);
        } else {
          heldBack |= !widened.isEmpty();
        }
      }
      truth.apply(events);
      engine.apply(decoder.batch(forwarded));
      engine.drainNarrowings(boxes::put);
      if (events.getFirst().position() % 16 == 0) {
        truth.check(engine);
        boxes.clear();
        engine.summarize(boxes::put);
      }
    }
    truth.check(engine);
    cover("a post held back", heldBack);
  }

  /**
   * In an awkward world some result is nearly always unfilled, and its term's box is everywhere. So
   * here all have one word and a small k, and the last post of each marks the edge of its circle.
   */
  @Property(tries = 150)
  void aNarrowedBoxHoldsEveryCircleOutToItsEdge(
      @ForAll(supplier = World.Awkward.class) World world) {
    Engine engine = new Engine();
    engine.summarize((_, _) -> {});
    Event.Decoder decoder = new Event.Decoder();
    Map<Long, Event.Place> places = new HashMap<>();
    int[] narrow = {0};
    for (List<Event> events : world.batches()) {
      List<Event> plain = new ArrayList<>();
      for (Event event : events) {
        long position = event.position();
        if (event instanceof Subscribe subscribe) {
          places.put(position, subscribe.place());
          plain.add(
              new Subscribe(position, subscribe.place(), 1 + subscribe.k() % 2, List.of("a")));
        } else if (event instanceof Post post) {
          places.put(position, post.place());
          plain.add(new Post(position, post.place(), List.of("a")));
        } else {
          plain.add(event);
        }
      }
      engine.apply(decoder.batch(plain));
      engine.drainNarrowings(
          (_, box) -> {
            narrow[0] += box != Box.EVERYWHERE && engine.size() > 2 * TermIndex.LEAF ? 1 : 0;
            assertThat(
                    Arrays.stream(engine.referencedPositions())
                        .mapToObj(places::get)
                        .filter(place -> !Disc.contains(box, place.latE7(), place.lonE7()))
                        .findAny())
                .isEmpty();
          });
    }
    cover("a narrow box for a long list", narrow[0] > 0);
  }

  private static boolean passes(Event.Decoder decoder, Post post, Map<Integer, Long> boxes) {
    RecordBatch batch = decoder.batch(List.of(post));
    return IntStream.range(0, batch.firstTerm(1))
        .mapToObj(term -> boxes.getOrDefault(batch.term(term), Box.EMPTY))
        .anyMatch(box -> Disc.contains(box, post.place().latE7(), post.place().lonE7()));
  }

  @Property(tries = 60)
  void everyChangeIsReportedAndEveryPostInAResultIsKept(
      @ForAll(supplier = World.Awkward.class) World world) {
    Engine engine = new Engine();
    Event.Decoder decoder = new Event.Decoder();
    BruteForce truth = new BruteForce();
    Map<Long, List<Long>> watched = new HashMap<>();
    Set<Long> stored = new HashSet<>();
    for (List<Event> events : world.batches()) {
      RecordBatch batch = decoder.batch(events);
      engine.apply(batch);
      truth.apply(events);

      Set<Long> expected = new TreeSet<>(watched.keySet());
      expected.removeIf(s -> truth.live.containsKey(s) && truth.result(s).equals(watched.get(s)));
      List<Long> reported = new ArrayList<>();
      engine.drainChanged(reported::add);
      assertThat(reported.stream().sorted().toList()).isEqualTo(List.copyOf(expected));
      watched.keySet().retainAll(truth.live.keySet());
      watched.replaceAll((s, _) -> truth.result(s));

      for (int i = 0; i < batch.size(); i++) {
        long position = batch.position(i);
        if (batch.isKept(i)) {
          stored.add(position);
        }
        if (position % 5 == 0 && engine.setWatched(position, true)) {
          watched.put(position, truth.result(position));
        }
      }
    }
    List<Long> referenced = new ArrayList<>(truth.live.keySet());
    truth.live.keySet().forEach(s -> referenced.addAll(truth.result(s)));
    assertThat(Arrays.stream(engine.referencedPositions()).sorted().boxed().toList())
        .isEqualTo(referenced.stream().sorted().toList());
    assertThat(stored.containsAll(referenced)).isTrue();
  }
}
