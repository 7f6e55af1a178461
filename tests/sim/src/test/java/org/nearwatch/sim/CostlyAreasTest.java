package org.nearwatch.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.geo.Area;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Where;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.testkit.KnownBug;

/** An area that every post is near, and none is in, costs its matcher a test for each. */
class CostlyAreasTest {
  private static final int POSTS_A_SECOND = 500;

  /** At 4.6 µs a test, so many keep over four cores busy. See journal/areas-and-lists.md. */
  private static final int TOO_MANY = 2000;

  private static final int BATCH = 50;

  private final Bazaar bazaar = new Bazaar();
  private int lamps;

  @Test
  @KnownBug(
      value = "admission counts a search's bytes, and not what each post will cost it",
      failsWith = "[the worst areas that were taken]")
  void oneCallerCannotStoreAreasWithoutEnd() {
    postLamps();
    bazaar.world.runFor(3000);
    List<Write> batch = Collections.nCopies(BATCH, searchInAComb());
    int taken = 0;
    while (taken < TOO_MANY && isTaken(batch)) {
      taken += BATCH;
    }

    assertThat(taken).as("the worst areas that were taken").isLessThan(TOO_MANY);
  }

  private boolean isTaken(List<Write> writes) {
    List<Outcome> outcomes = new ArrayList<>();
    boolean[] isRefused = {false};
    bazaar.cluster.call(
        bazaar.gateway, node -> isRefused[0] = node.write(writes, outcomes::addAll) != null);
    bazaar.await("the answers", () -> isRefused[0] || !outcomes.isEmpty());
    return !isRefused[0] && outcomes.stream().allMatch(Outcome::isInFeed);
  }

  /** They lie between its first two teeth. */
  private void postLamps() {
    byte[] body = Traffic.bodyWithId("l" + lamps++, new byte[4]);
    var lamp = new Write(Records.post(0, 1900, "lamp".getBytes(UTF_8), body), null);
    bazaar.cluster.call(
        bazaar.gateway, node -> assertThat(node.write(List.of(lamp), _ -> {})).isNull());
    bazaar.world.after(1000 / POSTS_A_SECOND, this::postLamps);
  }

  /** Every edge spans the equator, but for the comb's back. */
  private static Write searchInAComb() {
    List<Area.Point> ring =
        IntStream.range(0, Area.MAX_POINTS - 1)
            .mapToObj(i -> new Area.Point(1000 * i, i % 2 == 0 ? -1000 : 1000))
            .toList();
    byte[] where = new Where().inside(new Area(List.of(new Area.Polygon(List.of(ring))))).toBytes();
    var facts =
        new SubscribeFacts(1, false, Double.POSITIVE_INFINITY, 1, new int[0], new byte[0], where);
    return new Write(Records.subscribe(0, 0, 1, "lamp".getBytes(UTF_8), facts, new byte[8]), null);
  }
}
