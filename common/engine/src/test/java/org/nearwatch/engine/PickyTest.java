package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;

class PickyTest {
  private static final int BRANDS = 60;

  /** A brand below 0 is none, and at -2 it has no price either. */
  private record Post(long position, int lat, String word, int brand, int price, byte[] record) {}

  private record Search(long position, int lat, Predicate<Post> wants) {}

  private final Random random = new Random(1);
  private final List<Post> live = new ArrayList<>();
  private final List<Search> searches = new ArrayList<>();
  private final RecordBatch batch = new RecordBatch();
  private long position;

  @ParameterizedTest
  @CsvSource({"20, false", "600, false", "600, true"})
  void rareFiltersGiveExactResultsAndMakeFewCandidates(int count, boolean pulls) {
    Engine engine = new Engine(pulls ? new Tuning(false, 1, 0) : Tuning.DEFAULT);
    for (int tick = 0; tick < 100; tick++) {
      if (tick == 40 || tick == 70) {
        Engine.Halves halves = engine.split(key -> key.position() % 3 == 0);
        engine = Engine.merge(halves.matching(), halves.rest());
      }
      batch.clear();
      if (tick % 10 == 1 && tick < 60) {
        long leaving = searches.remove(random.nextInt(count)).position;
        batch.add(++position, Records.unsubscribe(engine.key(leaving)));
      }
      while (searches.size() < count) {
        subscribe();
      }
      for (int i = 0; i < 10 && tick > 0; i++) {
        Post gone = live.remove(random.nextInt(live.size()));
        batch.add(++position, Removal.of(gone.position, gone.record, Removal.Reason.EXPIRED));
      }
      for (int i = 0; i < 40; i++) {
        post();
      }
      engine.apply(batch);
      check(engine);
    }
    if (!pulls) {
      assertThat(engine.candidates()).isLessThan(engine.gated() / 4);
    }
  }

  private void check(Engine engine) {
    int checked = 0;
    for (Search search : searches) {
      SubscriptionView view = Objects.requireNonNull(engine.view(search.position));
      List<Long> result = view.result().matches().stream().map(RankedMatch::post).toList();
      checked += view.isShort() ? 0 : 1;
      assertThat(result)
          .isEqualTo(
              live.stream()
                  .filter(post -> post.position > search.position && search.wants.test(post))
                  .sorted(
                      Comparator.comparingDouble(post -> Sphere.rank(search.lat, 0, post.lat, 0)))
                  .limit(view.isShort() ? result.size() : view.k())
                  .map(Post::position)
                  .toList());
    }
    assertThat(checked).isGreaterThan(searches.size() / 2);
  }

  private void subscribe() {
    var where = new Where();
    List<String> words = Stream.of(word(), word()).distinct().toList();
    Predicate<Post> wants = post -> words.contains(post.word);
    int form = random.nextInt(20);
    if (form > 0 && form < 12) {
      int least = random.nextInt(-50, 50);
      int most = least + (form < 6 ? 1 : 40);
      where.between("price", new Value(least + ".0"), new Value(Integer.toString(most)));
      wants = wants.and(post -> post.brand > -2 && post.price >= least && post.price <= most);
    }
    if (form >= 6) {
      List<Integer> brands = random.ints(1 + form % 3, 0, BRANDS).boxed().toList();
      where.anyOf("brand", brands.stream().map(PickyTest::brand).toList());
      wants = wants.and(post -> brands.contains(post.brand));
    }
    var facts =
        new SubscribeFacts(
            3,
            false,
            Double.POSITIVE_INFINITY,
            words.size(),
            new int[0],
            new byte[0],
            where.toBytes());
    int lat = random.nextInt(100_000_000);
    byte[] keywords = String.join("\n", words).getBytes(UTF_8);
    batch.add(++position, Records.subscribe(lat, 0, 2, keywords, facts, new byte[0]));
    searches.add(new Search(position, lat, wants));
  }

  private void post() {
    int brand = random.nextInt(-2, BRANDS);
    int price = random.nextInt(-50, 50);
    List<PostFacts.Attribute> attributes =
        List.of(
                new PostFacts.Attribute("price", new Value(Integer.toString(price))),
                new PostFacts.Attribute("brand", brand(brand)))
            .subList(0, Math.min(2, brand + 2));
    int lat = random.nextInt(100_000_000);
    String word = word();
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    byte[] record = Records.post(lat, 0, word.getBytes(UTF_8), facts, new byte[0]);
    batch.add(++position, record);
    live.add(new Post(position, lat, word, brand, price, record));
  }

  private static Value brand(int brand) {
    return new Value(
        brand % 2 == 0 ? Integer.toString(brand) : "\"" + "b".repeat(3 * brand + 3) + "\"");
  }

  private String word() {
    return "w" + random.nextInt(1 + random.nextInt(4));
  }
}
