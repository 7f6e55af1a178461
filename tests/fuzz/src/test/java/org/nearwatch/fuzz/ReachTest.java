package org.nearwatch.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.wire.Format;

/**
 * That the seeds of whole nodes still get to the parsers, and that the checks which searches asked
 * for still refuse. A saved input cannot show that: once any link changes, it ends at the door.
 */
class ReachTest {
  private static final Pattern BREAK =
      Pattern.compile("tick (\\d+) .* checksum (\\w+), follows tick (\\d+) .* with \\2");

  @Test
  void aGatewayThatHearsItsSeedShowsPostsInEveryWay() {
    LinksTarget gateway = new LinksTarget(Role.GATEWAY);

    assertThat(gateway.tally(gateway.seeds().getLast()).shown())
        .containsExactlyInAnyOrder("read", "result", "change");
  }

  @Test
  void withAStoreItShowsWhatThatHasToo() {
    LinksTarget gateway = new LinksTarget(Stage.WITH_STORE, Role.GATEWAY);

    assertThat(gateway.tally(gateway.seeds().getLast()).shown()).contains("post", "list", "result");
  }

  @ParameterizedTest
  @CsvSource({
    "STORE, nearwatch-store, names no kind of value",
    "STORE, nearwatch-copies, out of turn",
    "STORE, feed-read, breaks its layout",
    "GATEWAY, nearwatch-store, before the position that was asked for"
  })
  void oneChangedByteIsRefusedInAClusterWithAStore(Role role, String service, String words) {
    var target = new LinksTarget(Stage.WITH_STORE, role);
    assertThat(provokes(target, service, refusal -> refusal.contains(words))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "ROUTER, feed-tick, breaks its layout",
    "ROUTER, feed-outline, unknown kind of plan step",
    "ROUTER, routes, names no Request",
    "MATCHER, plan, before the whole plan",
    "MATCHER, routes, breaks its layout",
    "MATCHER, nearwatch-delivery, no kind of delivery request",
    "MATCHER, nearwatch-changes, nearwatch-changes: ",
    "GATEWAY, nearwatch-delivery, breaks its layout",
    "GATEWAY, nearwatch-changes, a page that ends at"
  })
  void oneChangedByteIsRefusedOnArrival(Role role, String service, String words) {
    assertThat(provokes(role, service, refusal -> refusal.contains(words))).isTrue();
  }

  @Test
  void aTickThatOverlapsTheLastStopsARouter() {
    assertThat(provokes(Role.ROUTER, "feed-outline", ReachTest::isOnlyAnOverlap)).isTrue();
  }

  private static boolean isOnlyAnOverlap(String refusal) {
    Matcher ticks = BREAK.matcher(refusal);
    return ticks.find()
        && Long.parseLong(ticks.group(1)) == Long.parseLong(ticks.group(3)) + 1
        && !refusal.contains("checksum 00000000");
  }

  private static boolean provokes(Role role, String service, Predicate<String> wanted) {
    return provokes(new LinksTarget(role), service, wanted);
  }

  private static boolean provokes(LinksTarget target, String service, Predicate<String> wanted) {
    return target.seeds().reversed().stream()
        .map(seed -> withoutRefused(target, Parts.split(seed, 1), service))
        .anyMatch(parts -> provokes(target, parts, service, wanted));
  }

  /**
   * A replay drifts, and so refuses some answers to questions that it has not asked. Each closes
   * its link, and it would be luck whether a later message is heard at all. So they are left out.
   */
  private static List<byte[]> withoutRefused(
      LinksTarget target, List<byte[]> parts, String service) {
    List<byte[]> kept = new ArrayList<>(parts.subList(0, 1));
    for (byte[] part : parts.subList(1, parts.size())) {
      kept.add(part);
      if (Cue.read(part).service().equals(service)
          && target.tally(Parts.join(kept)).refusals().stream()
              .anyMatch(refusal -> refusal.startsWith(service + ": "))) {
        kept.removeLast();
      }
    }
    return kept;
  }

  /** Tries each byte of one message of each length, one higher and one lower, as the last heard. */
  private static boolean provokes(
      LinksTarget target, List<byte[]> parts, String service, Predicate<String> wanted) {
    Set<Integer> lengths = new HashSet<>();
    for (int part = 1; part < parts.size(); part++) {
      Cue cue = Cue.read(parts.get(part));
      if (!cue.service().equals(service) || !lengths.add(cue.message().length)) {
        continue;
      }
      for (int change = 0; change < 2 * cue.message().length; change++) {
        byte[] message = cue.message().clone();
        message[change / 2] += (byte) (change % 2 == 0 ? 1 : -1);
        List<byte[]> input = new ArrayList<>(parts.subList(0, part));
        input.add(new Cue(cue.waitMillis(), service, cue.peer(), message).toBytes());
        try {
          if (target.tally(Parts.join(input)).refusals().stream().anyMatch(wanted)) {
            return true;
          }
        } catch (Format.UnknownVersionException _) {
          // The byte named a later format level, which stops a node as it should.
        }
      }
    }
    return false;
  }
}
