package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;

class OwnAddressTest {
  private static final Map<String, String> HOSTS =
      Map.of(
          "debian",
          "127.0.1.1",
          "localhost",
          "127.0.0.1",
          // A multicast address is no machine's own.
          "stale",
          "233.252.0.1",
          "sound",
          "192.0.2.1",
          "far",
          "192.0.2.2");

  @Test
  void aNameThatMeansLoopbackIsRefusedInAClusterOfSeveralMachines() {
    assertThatThrownBy(() -> check("debian", "gone", "far"))
        .hasMessageContainingAll("on debian:7000", "means 127.0.1.1", "far:7000", "/etc/hosts");
  }

  @Test
  void aNameWithoutAnAddressIsRefusedWithThatCause() {
    assertThatThrownBy(() -> check("gone", "far"))
        .hasMessage(
            "on-gone cannot listen on gone:7000: this machine finds no address for that name");
  }

  @Test
  void aNameThatStillMeansAnotherMachineIsRefusedOrAwaited() throws Exception {
    var node = new NodeSpec("m", Role.MATCHER, "pod", new Address("pod", 7000), 0);
    var answers = new ArrayDeque<>(List.of("stale", "stale", "gone", "localhost"));
    var own = new OwnAddress(_ -> find(answers.remove()));

    assertThatThrownBy(() -> own.await(node, Duration.ZERO))
        .hasMessageStartingWith(
            "m cannot listen on pod:7000: 233.252.0.1 is not an address of this machine");
    own.await(node, Duration.ofMinutes(3));
    assertThat(answers).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"debian, localhost", "debian, gone", "localhost, far", "sound, far", "sound, gone"})
  void otherNamesAreTaken(String own, String other) {
    assertThatNoException().isThrownBy(() -> check(own, other));
  }

  /** The first host is the node's own. */
  private static void check(String... hosts) {
    List<NodeSpec> nodes =
        Stream.of(hosts)
            .map(host -> new NodeSpec("on-" + host, Role.MATCHER, host, new Address(host, 7000), 0))
            .toList();
    new OwnAddress(OwnAddressTest::find).check(nodes.getFirst(), nodes);
  }

  private static InetAddress find(String host) throws UnknownHostException {
    if (!HOSTS.containsKey(host)) {
      throw new UnknownHostException(host);
    }
    return InetAddress.ofLiteral(HOSTS.get(host));
  }
}
