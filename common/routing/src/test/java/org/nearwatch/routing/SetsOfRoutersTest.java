package org.nearwatch.routing;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;

class SetsOfRoutersTest {
  @ParameterizedTest
  @CsvSource({"0, 3, 300, 1", "0, 11, 300, 1", "0, 20, 40, 1", "0, 20, 300, 5", "9, 6, 2, 3"})
  void onlyALargeClusterHasSetsAndNoneHasASingleRouter(
      int setting, int routers, int matchers, int sets) {
    assertThat(RouterSets.count(setting, nodes(Role.ROUTER, routers), matchers)).isEqualTo(sets);
  }

  @Test
  void eachOfThreeZonesHasAThirdOfEverySet() {
    List<NodeSpec> routers =
        nodes(Role.ROUTER, 24).stream()
            .map(router -> router.inZone("z" + router.address().port() % 3))
            .toList();

    RouterSets sets = new RouterSets(0, routers, nodes(Role.MATCHER, 300));

    assertThat(sets.count()).isEqualTo(4);
    for (int set = 0; set < sets.count(); set++) {
      assertThat(
              sets.routers(set).stream().collect(groupingBy(NodeSpec::zone, counting())).values())
          .containsExactly(2L, 2L, 2L);
    }
  }

  @Test
  void matchersAreSharedOutEvenlyAndFewMoveWhenOneLeaves() {
    List<NodeSpec> matchers = nodes(Role.MATCHER, 300);
    RouterSets sets = new RouterSets(0, nodes(Role.ROUTER, 32), matchers);
    RouterSets after = new RouterSets(0, nodes(Role.ROUTER, 32), matchers.subList(1, 300));

    List<String> names = matchers.stream().map(NodeSpec::name).toList();
    assertThat(names.stream().collect(groupingBy(sets::setOf, counting())).values())
        .hasSize(8)
        .allMatch(count -> count <= 38);
    assertThat(names.stream().filter(name -> sets.setOf(name) != after.setOf(name)))
        .hasSizeLessThan(8);
  }

  private static List<NodeSpec> nodes(Role role, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(i -> new NodeSpec(role + "-" + i, role, "h" + i, new Address("h" + i, i), 0))
        .toList();
  }
}
