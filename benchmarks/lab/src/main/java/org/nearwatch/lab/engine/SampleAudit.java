package org.nearwatch.lab.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.engine.Engine;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;

/**
 * Brute force for a sample of subscriptions: each ranks every later post that has one of its words.
 */
final class SampleAudit {
  /** Reads results as {@link Engine#result} does. */
  interface Reader {
    int result(long subscription, long[] out);
  }

  private record Match(double rank, long position) {}

  private record Audited(
      GeneratedSubscription subscription, double[] vector, NavigableSet<Match> nearest) {}

  private static final Comparator<Match> NEAREST_FIRST =
      Comparator.comparingDouble(Match::rank).thenComparingLong(Match::position);

  private final Map<Long, Audited> live = new TreeMap<>();
  private final List<Long> gone = new ArrayList<>();
  private final Map<Integer, List<Audited>> byWord = new HashMap<>();

  void subscribe(long position, GeneratedSubscription subscription) {
    Audited audited = new Audited(subscription, new double[3], new TreeSet<>(NEAREST_FIRST));
    Sphere.unitVector(subscription.latE7(), subscription.lonE7(), audited.vector, 0);
    live.put(position, audited);
    for (int word : subscription.words()) {
      byWord.computeIfAbsent(word, _ -> new ArrayList<>()).add(audited);
    }
  }

  void unsubscribe(long position) {
    Audited audited = live.remove(position);
    if (audited != null) {
      gone.add(position);
      for (int word : audited.subscription.words()) {
        byWord.getOrDefault(word, new ArrayList<>()).remove(audited);
      }
    }
  }

  void post(long position, GeneratedPost post) {
    double[] at = new double[3];
    Sphere.unitVector(post.latE7(), post.lonE7(), at, 0);
    for (int word : post.words()) {
      for (Audited audited : byWord.getOrDefault(word, List.of())) {
        double[] pin = audited.vector;
        double rank = Sphere.rank(pin[0] - at[0], pin[1] - at[1], pin[2] - at[2]);
        if (audited.nearest.size() < audited.subscription.k()
            || rank < audited.nearest.last().rank) {
          audited.nearest.add(new Match(rank, position));
          if (audited.nearest.size() > audited.subscription.k()) {
            audited.nearest.pollLast();
          }
        }
      }
    }
  }

  /** Returns how many results it compared, or throws at the first wrong one. */
  int check(String contender, Reader reader) {
    long[] out = new long[Records.MAX_K];
    live.forEach(
        (position, audited) -> {
          long[] expected = audited.nearest.stream().mapToLong(Match::position).toArray();
          int count = reader.result(position, out);
          if (count != expected.length || !Arrays.equals(expected, 0, count, out, 0, count)) {
            throw new IllegalStateException(
                "%s is wrong for subscription %d: expected %s, got %d of %s"
                    .formatted(
                        contender,
                        position,
                        Arrays.toString(expected),
                        count,
                        Arrays.toString(out)));
          }
        });
    for (long position : gone) {
      if (reader.result(position, out) != Engine.UNKNOWN) {
        throw new IllegalStateException(contender + " still has subscription " + position);
      }
    }
    return live.size();
  }
}
