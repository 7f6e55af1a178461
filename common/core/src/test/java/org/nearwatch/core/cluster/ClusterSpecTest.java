package org.nearwatch.core.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.io.Address;

class ClusterSpecTest {
  @Test
  void readersAreSpreadEvenlyOverTheLogNodesWithAnyOneOfThemOut() {
    List<NodeSpec> stores = nodes(Role.STORE, 12).toList();
    ClusterSpec spec =
        new ClusterSpec(
            Stream.concat(nodes(Role.LOG, 3), stores.stream()).toList(), Settings.DEFAULTS);
    List<List<Address>> orders = stores.stream().map(spec::logAddressesFor).toList();

    assertThat(orders.stream().collect(groupingBy(List::getFirst, counting())).values())
        .containsExactly(4L, 4L, 4L);
    for (Address out : spec.logAddresses()) {
      var sources = orders.stream().map(order -> order.get(order.getFirst().equals(out) ? 1 : 0));
      assertThat(sources.collect(groupingBy(source -> source, counting())).values())
          .containsExactly(6L, 6L);
    }
  }

  @Test
  void aReaderThatIsNotListedHasThemAllToo() {
    for (int logs : new int[] {1, 3, 5}) {
      ClusterSpec spec = new ClusterSpec(nodes(Role.LOG, logs).toList(), Settings.DEFAULTS);
      assertThat(nodes(Role.ROUTER, 8).map(spec::logAddressesFor))
          .allSatisfy(
              order -> assertThat(order).containsExactlyInAnyOrderElementsOf(spec.logAddresses()));
    }
  }

  private static Stream<NodeSpec> nodes(Role role, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> role + "-" + i)
        .map(name -> new NodeSpec(name, role, name, new Address(name, 7000), 0));
  }
}
