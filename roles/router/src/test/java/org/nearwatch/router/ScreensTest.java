package org.nearwatch.router;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.record.Terms;
import org.nearwatch.core.record.Tick;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.routing.Boxes;

/** What a group gets beyond the circles that it needs: for newcomers, and in boxes' corners. */
class ScreensTest {
  private static final int DEGREE = 10_000_000;
  private static final int GROUP = 1;

  private final FeedBuilder feed = new FeedBuilder();
  private final SummaryTable table = new SummaryTable();

  ScreensTest() {
    install(lamps(Box.ofCircle(0, 50 * DEGREE, 1e-6)), 0);
  }

  @Test
  void aNewcomerDrawsOnlyTheNearestOfEachTickAndOlderCirclesKeepTheirs() {
    feed.post(0, 0, "lamp");
    feed.subscribe(GROUP, 0, 0, 2, "lamp");
    postAt(9, 3, 50, 7, 5, 5);
    assertThat(routeNext()).as("the subscribe, 3, 50 and the tie").containsExactly(1, 3, 4, 6, 7);

    postAt(6, 4, 50);
    assertThat(routeNext()).containsExactly(1, 2);
  }

  @Test
  void aPostWithTwoKeywordsCountsOnce() {
    feed.subscribe(GROUP, 0, 0, 2, "lamp\nsofa");
    feed.post(0, DEGREE, "lamp sofa");
    postAt(8, 9);

    assertThat(routeNext()).containsExactly(0, 1, 2);
  }

  @Test
  void aWordThatOnlySharesTheTermDoesNotCount() {
    feed.subscribe(GROUP, 0, 0, 1, ShiftingFeed.WORDS.get(3));
    feed.post(0, DEGREE, ShiftingFeed.WORDS.get(4));
    feed.post(0, 9 * DEGREE, ShiftingFeed.WORDS.get(3));

    assertThat(routeNext()).contains(2);
  }

  @Test
  void anOlderTickIsNotJudgedByLaterPosts() {
    feed.subscribe(GROUP, 0, 0, 1, "lamp");
    routeNext();
    postAt(9);
    Tick older = read(feed.tick());
    postAt(1);
    routeNext();

    assertThat(route(older)).containsExactly(0);
  }

  @Test
  void aSubscribeThatABoxHasOvertakenEndsTheScreen() {
    feed.subscribe(GROUP, 0, 0, 1, "lamp");
    postAt(1);
    routeNext();
    feed.subscribe(GROUP, 0, 20 * DEGREE, 1, "lamp");
    postAt(21);
    table.narrow(GROUP, feed.position(), lamps(Box.ofCircle(0, 0, 1)));

    assertThat(routeNext()).containsExactly(0, 1);
  }

  @Test
  void aSlotThatIsUsedAgainHasNoScreens() {
    feed.subscribe(GROUP, 0, 0, 1, "lamp");
    postAt(1);
    routeNext();
    table.forget(_ -> true);
    while (table.sweep()) {}
    install(lamps(Box.EVERYWHERE), feed.position());
    postAt(20);

    assertThat(routeNext()).containsExactly(0);
  }

  @Test
  void aWideCircleDrawsNothingFromItsBoxsCornersUnlessAnOlderReleaseSentIt() {
    Engine engine = new Engine();
    engine.summarize(new Boxes());
    feed.subscribe(GROUP, 0, 0, 1, "sofa");
    feed.post(0, 10 * DEGREE, "sofa");
    Tick first = read(feed.tick());
    var _ =
        PoolModel.deliver(
            new TickMessageWriter(), table.route(first, IntList.of(GROUP)), GROUP, engine);
    Boxes boxes = new Boxes();
    engine.drainNarrowings(boxes);
    WireWriter sent = new WireWriter();
    boxes.write(sent, 0, boxes.size());

    for (int version : List.of(9, 8)) {
      table.forget(_ -> true);
      install(new Boxes().read(new WireReader(sent.toBytes()), version), feed.position());
      feed.post(9 * DEGREE, 9 * DEGREE, "sofa");
      feed.post(7 * DEGREE, 7 * DEGREE, "sofa");

      assertThat(routeNext()).isEqualTo(version == 9 ? List.of(1) : List.of(0, 1));
    }
  }

  private static Boxes lamps(long box) {
    Boxes boxes = new Boxes();
    boxes.accept(Terms.of("lamp"), box);
    return boxes;
  }

  private void install(Boxes boxes, long stamp) {
    SummaryTable.Draft draft = table.draft();
    draft.add(boxes);
    table.install(GROUP, stamp, draft);
  }

  private void postAt(int... degreesEast) {
    Arrays.stream(degreesEast).forEach(east -> feed.post(0, east * DEGREE, "lamp"));
  }

  private Tick read(Tick tick) {
    table.read(tick.startPosition(), tick.outline());
    return tick;
  }

  private List<Integer> routeNext() {
    return route(read(feed.tick()));
  }

  /** The places in the tick of the records that the group gets. */
  private List<Integer> route(Tick tick) {
    RoutedTick routed = table.route(tick, IntList.of(GROUP));
    RoutedTick.Share share = routed.share(GROUP);
    return Arrays.stream(share.items(), share.from(), share.to())
        .mapToObj(routed::record)
        .distinct()
        .toList();
  }
}
