package org.nearwatch.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nearwatch.changes.protocol.ChangeProtocol;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.testkit.SimNetwork;

/**
 * The ordinary seeds, with backends that follow all changes. {@code -Dsim.first} and {@code
 * -Dsim.seeds} choose others.
 */
class ChangesTest {
  /** A notifier that is away returns within 3 s, and a round comes at least once a second. */
  private static final int RETURN_MILLIS = 4500;

  /** The second between rounds, the promised 2 s, and one round that a merge cuts short. */
  private static final int FRESH_MILLIS = 4000;

  static LongStream seeds() {
    long first = Long.getLong("sim.first", 1);
    return LongStream.range(first, first + Long.getLong("sim.seeds", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noMatchIsMissedThroughStormsAndAllCatchUpAfterwards(long seed) {
    follow(seed, Offering.PLAIN);
  }

  /** Runs a seed with notifiers, and gives the counts of what happened. */
  static Map<String, Long> follow(long seed, Offering offering) {
    Simulation simulation = new Simulation(seed, offering);
    return follow(simulation, seed, simulation::run);
  }

  /** The same for any story. */
  static Map<String, Long> follow(Simulation simulation, long seed, Runnable story) {
    List<Notifier> notifiers = notifiers(simulation, seed);

    story.run();

    settle(simulation, notifiers);
    requireFresh(simulation, notifiers);
    assertThat(simulation.trace.counts().get("changes: match")).isGreaterThan(100);
    return simulation.trace.counts();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void progressGoesOnWhileGroupsMoveSplitAndMergeWithoutPause(long seed) {
    Simulation simulation = new Simulation(seed);
    List<Notifier> notifiers = notifiers(simulation, seed);
    simulation.calm();
    settle(simulation, notifiers);
    simulation.operator.setRestless(true);

    for (int millis = 0; millis < 90_000; millis += FRESH_MILLIS) {
      requireFresh(simulation, notifiers);
    }

    Map<String, Long> counts = simulation.trace.counts();
    assertThat(simulation.feed.plan().moves()).isGreaterThan(50);
    assertThat(counts.get("plan: SplitGroup")).isGreaterThan(10);
    assertThat(counts.get("plan: MergeGroups")).isGreaterThan(10);
    assertThat(counts.getOrDefault("changes: match again", 0L))
        .isLessThan(counts.get("changes: match") / 10);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2})
  void anInexactCopyShowsNoChange(long seed) {
    Simulation simulation = new Simulation(seed);
    List<Notifier> notifiers = notifiers(simulation, seed);

    InexactCopyTest.lagEachMatcher(simulation);

    settle(simulation, notifiers);
    requireFresh(simulation, notifiers);
    assertThat(simulation.cluster.total("copies_withdrawn_total")).isPositive();
  }

  /** As if a matcher's history had lost a step: now and then it finds nothing, and says so. */
  @Test
  void aPageThatLacksItsChangesIsCaught() {
    assertCaught(
        Promise.PROGRESS_IS_TRUE,
        (in, out) -> {
          long id = in.varlong();
          out.varint(id).i64(in.i64()).i64(in.i64()).i64(in.i64());
          return id % 50 == 0 ? out : out.raw(in.array(), in.offset(), in.remaining());
        });
  }

  /** As if a matcher had not undone a later step: a result's first match is another post. */
  @Test
  void aResultOfAnotherPositionIsCaught() {
    assertCaught(
        Promise.RESULTS_ARE_EXACT,
        (in, out) -> {
          out.varint(in.varlong()).i64(in.i64()).i64(in.i64()).i64(in.i64());
          if (in.hasMore()) {
            SubscriptionKey.read(in).write(out);
            out.bytes(in.bytes()).varint(in.varint());
            long ageAndFlags = in.varlong();
            out.varint(ageAndFlags >>> 2 == 1 ? ageAndFlags & 3 : ageAndFlags);
          }
          return out.raw(in.array(), in.offset(), in.remaining());
        });
  }

  /** The bug rewrites each page on its link, after the first byte. */
  private static void assertCaught(Promise by, BiFunction<WireReader, WireWriter, WireWriter> bug) {
    Simulation simulation = new Simulation(1);
    notifiers(simulation, 1);
    int page = ChangeProtocol.Reply.PAGE.ordinal();
    SimNetwork.Tap tap =
        (from, _, message) ->
            from.host().startsWith(Role.MATCHER.label()) && message[0] == page
                ? bug.apply(
                        new WireReader(message, 1, message.length - 1), new WireWriter().u8(page))
                    .toBytes()
                : message;
    simulation.world.network().tap(ChangeProtocol.SERVICE.name(), () -> tap);

    assertThat(catchThrowableOfType(Promise.Broken.class, simulation::run).promise).isEqualTo(by);
  }

  private static List<Notifier> notifiers(Simulation simulation, long seed) {
    Dice dice = new Dice(new SplittableRandom(~seed));
    return Stream.of(Part.WHOLE, new Part(0, 3), new Part(1, 3), new Part(2, 3))
        .map(part -> new Notifier(simulation, dice.split(), part))
        .toList();
  }

  private static void settle(Simulation simulation, List<Notifier> notifiers) {
    notifiers.forEach(notifier -> notifier.setFickle(false));
    simulation.world.runFor(RETURN_MILLIS);
  }

  private static void requireFresh(Simulation simulation, List<Notifier> notifiers) {
    long end = simulation.feed.end();
    simulation.world.runFor(FRESH_MILLIS);
    assertThat(notifiers.stream().map(Notifier::progress)).allMatch(at -> at >= end, "at " + end);
  }
}
