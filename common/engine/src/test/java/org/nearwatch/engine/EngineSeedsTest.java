package org.nearwatch.engine;

import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/**
 * Gates, rare filters and the {@link Sieve} set in only after thousands of posts, and their bugs
 * need several at once. So each seed draws a whole workload, and holds two copies to brute force
 * after every tick. {@code -Dengine.seeds} runs more.
 */
class EngineSeedsTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("engine.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void bothCopiesAreExactAndHaveEqualReaches(long seed) {
    new Trial(new Random(Terms.mix(seed)), /* respells= */ false).run();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAreWithRespellsAmongThePosts(long seed) {
    new Trial(new Random(Terms.mix(-seed)), /* respells= */ true).run();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void theyAreWithBlindRemoves(long seed) {
    var trial = new Trial(new Random(Terms.mix(seed)), /* respells= */ false);
    trial.feed.blindPercent = 20;
    trial.run();
  }

  private static final class Trial {
    private final boolean respells;
    private final Random random;
    private final DrawnFeed feed;
    private final int subscriptions;
    private final int postsATick;
    private final int livePosts;
    private final int mostDepartures;
    private final int reloadPercent;
    private final Set<Long> wanting = new TreeSet<>();

    /** It gives the boxes and the wants. The other is reloaded at other times. */
    private Engine source;

    private Engine other = new Engine();

    Trial(Random random, boolean respells) {
      this.respells = respells;
      this.random = random;
      feed = new DrawnFeed(random, /* mayHaveStore= */ !respells);
      subscriptions = feed.oneOf(10, 60, 300, 1200);
      postsATick = feed.oneOf(5, 40, 300);
      livePosts = feed.oneOf(100, 600, 3000);
      mostDepartures = feed.oneOf(0, 1, 10, 60);
      reloadPercent = feed.oneOf(0, 2, 12);
      source = new Engine(feed.chance(50) ? new Tuning(false, 1, 0) : Tuning.DEFAULT);
    }

    void run() {
      int ticks = Math.clamp(1_000_000 / (postsATick * subscriptions), 10, 100);
      for (int tick = 0; tick < ticks; tick++) {
        source = feed.chance(reloadPercent) ? reloaded(source) : source;
        other = feed.chance(7) ? reloaded(other) : other;
        writeTick();
        source.apply(feed.batch, feed.route());
        other.apply(feed.batch, feed.route());
        source.drainNarrowings(feed.boxes::put);
        feed.subscriptions().forEach(this::check);
      }
    }

    private void writeTick() {
      feed.batch.clear();
      meetSomeWants();
      List<Long> all = new ArrayList<>(feed.subscriptions());
      Collections.shuffle(all, random);
      int leaving = feed.chance(2) ? all.size() * 9 / 10 : random.nextInt(mostDepartures + 1);
      all.stream().limit(leaving).map(source::key).forEach(feed::unsubscribe);
      feed.removeAllBut(feed.chance(3) ? livePosts / 10 : livePosts);

      int posts = 1 + random.nextInt(2 * postsATick);
      int coming = Math.min(subscriptions - feed.subscriptions().size(), subscriptions / 5);
      for (int left = posts + coming; left > 0; left--) {
        if (random.nextInt(left) < posts) {
          feed.post();
          posts--;
        } else {
          feed.subscribe();
        }
        if (respells && leaving < all.size() && feed.chance(10)) {
          feed.respell(source.key(all.get(random.nextInt(leaving, all.size()))));
        }
      }
    }

    private void meetSomeWants() {
      source.drainWants(Integer.MAX_VALUE, want -> wanting.add(want.subscription()));
      for (long subscription : wanting.stream().filter(_ -> feed.chance(50)).toList()) {
        wanting.remove(subscription);
        Want want = source.want(subscription);
        if (want != null) {
          feed.meet(want);
        }
      }
    }

    private Engine reloaded(Engine engine) {
      if (feed.chance(50)) {
        Engine.Halves halves = engine.split(key -> key.position() % 3 == 0);
        return Engine.merge(halves.matching(), halves.rest());
      }
      WireWriter out = new WireWriter();
      engine.write(out);
      return Engine.read(new WireReader(out.toBytes()));
    }

    private void check(long subscription) {
      if (exactView(source, subscription).bound() != exactView(other, subscription).bound()) {
        fail("the copies have different reaches for %d", subscription);
      }
    }

    private SubscriptionView exactView(Engine engine, long subscription) {
      SubscriptionView view = Objects.requireNonNull(engine.view(subscription));
      List<Long> shown = view.result().matches().stream().map(RankedMatch::post).toList();
      List<Long> exact = feed.result(subscription, view.isShort() ? view.filled() : view.k());
      if (!shown.equals(exact)) {
        fail("subscription %d shows %s, and should show %s", subscription, shown, exact);
      }
      return view;
    }
  }
}
