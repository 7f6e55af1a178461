package org.nearwatch.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.record.Terms;

/**
 * Divides the routers into <em>sets</em>, each of which routes every tick for a part of the
 * matchers. A router then has only the summaries of those matchers' groups, and only their
 * narrowings to apply. Routers know nothing of this: they serve whoever asks. Matchers that
 * disagree only cause some work to be done twice. See journal/routing-sets.md.
 */
public final class RouterSets {
  /** The loss of one then adds a third to the work of the others. */
  private static final int ROUTERS_A_SET = 4;

  /** With fewer, a router has time for all their narrowings. */
  private static final int MATCHERS_A_SET = 16;

  /** A group has two copies, so each of two sets would have three groups in four. */
  private static final int FEWEST_SETS = 3;

  private static final Comparator<NodeSpec> BY_DOMAIN =
      Comparator.comparing(NodeSpec::zone)
          .thenComparing(NodeSpec::host)
          .thenComparing(NodeSpec::name);

  private final List<List<NodeSpec>> sets;

  private final Map<String, Integer> setOfMatcher = new HashMap<>();

  /**
   * Routers are dealt out zone by zone and host by host, so each set spans as many as it can. Each
   * matcher takes the first set in its own order that has room, so few move when one comes or goes.
   */
  RouterSets(int setting, List<NodeSpec> routers, List<NodeSpec> matchers) {
    int count = count(setting, routers, matchers.size());
    sets = Stream.<List<NodeSpec>>generate(ArrayList::new).limit(count).toList();
    List<NodeSpec> sorted = routers.stream().sorted(BY_DOMAIN).toList();
    for (int i = 0; i < sorted.size(); i++) {
      sets.get(i % count).add(sorted.get(i));
    }
    sets.forEach(set -> set.sort(Comparator.comparing(NodeSpec::name)));
    int[] taken = new int[count];
    for (String matcher : matchers.stream().map(NodeSpec::name).sorted().toList()) {
      int own =
          liked(matcher)
              .filter(set -> taken[set] * routers.size() <= matchers.size() * sets.get(set).size())
              .findFirst()
              .orElseThrow();
      taken[own]++;
      setOfMatcher.put(matcher, own);
    }
  }

  /** How many sets there are, given the setting, of which 0 goes by the cluster's size. */
  public static int count(int setting, List<NodeSpec> routers, int matchers) {
    if (setting > 0) {
      return Math.clamp(routers.size() / 2, 1, setting);
    }
    // A set of four in three zones would lose half of its routers with one of them.
    int domains = Math.clamp(Domain.toSurvive(routers).of(routers).size(), 1, ROUTERS_A_SET);
    int size = Math.ceilDiv(ROUTERS_A_SET, domains) * domains;
    int count = Math.min(routers.size() / size, matchers / MATCHERS_A_SET);
    return count < FEWEST_SETS ? 1 : count;
  }

  int count() {
    return sets.size();
  }

  /** In the order of their turns. */
  List<NodeSpec> routers(int set) {
    return sets.get(set);
  }

  /** A matcher's own set, and then the others in the order in which it would turn to them. */
  List<Integer> orderFor(String matcher) {
    return Stream.concat(Stream.of(setOf(matcher)), liked(matcher)).distinct().toList();
  }

  int setOf(String matcher) {
    Integer set = setOfMatcher.get(matcher);
    return set != null ? set : liked(matcher).findFirst().orElseThrow();
  }

  private Stream<Integer> liked(String matcher) {
    byte[] name = matcher.getBytes(UTF_8);
    long hash = Terms.of(name, 0, name.length);
    return IntStream.range(0, sets.size())
        .boxed()
        .sorted(Comparator.comparingLong(set -> Terms.mix(hash + set)));
  }
}
