package org.nearwatch.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.cluster.Clocks.Reading;
import org.nearwatch.core.cluster.Clocks.Time;
import org.nearwatch.core.io.Address;

class ClocksTest {
  @Test
  void aHostHasOneVoteHoweverManyNodesItHas() {
    var clocks =
        new Clocks(List.of(at("a", 9000), at("a", 9000), at("a", 9000), at("b", 5), at("c", 7)));

    assertThat(clocks.time()).isEqualTo(new Time(7, 7));
  }

  @Test
  void aTieCorrectsNeitherSide() {
    Time time = new Clocks(List.of(at("a", 9000), at("b", 5))).time();

    assertThat(time.isTied()).isTrue();
    assertThat(List.of(time.correct(5), time.correct(9000), time.correct(20_000)))
        .containsExactly(5L, 9000L, 9000L);
  }

  @Test
  void oneHostTellsTheTimeOnlyIfTheClusterHasNoOther() {
    var clocks = new Clocks(List.of(at("a", 1), at("a", 2), at("a", 9000)));

    assertThat(clocks.timeOf(List.of(on("a")))).isEqualTo(new Time(2, 2));
    assertThat(clocks.timeOf(List.of(on("a"), on("b")))).isNull();
  }

  @Test
  void theBoundsOverruleOneHostIfTheOthersAreHalfOfAll() {
    var clocks = new Clocks(List.of(at("a", 1), at("b", 2), at("c", 3), at("d", 4)));

    assertThat(clocks.bounds(unheard(2))).isEqualTo(new Time(2, 3));
    assertThat(clocks.bounds(unheard(4))).isEqualTo(new Time(1, 4));
    assertThat(clocks.bounds(unheard(5))).isEqualTo(new Time(Clocks.LONG_AGO, 4));
    assertThat(new Clocks(List.of(at("a", 1), at("b", 2))).bounds(unheard(0)))
        .isEqualTo(new Time(1, 2));
  }

  private static List<NodeSpec> unheard(int hosts) {
    return IntStream.range(0, hosts).mapToObj(host -> on("down-" + host)).toList();
  }

  private static Reading at(String host, long millis) {
    return new Reading(on(host), millis);
  }

  private static NodeSpec on(String host) {
    return new NodeSpec("node", Role.MATCHER, host, Address.NOWHERE, 0);
  }
}
