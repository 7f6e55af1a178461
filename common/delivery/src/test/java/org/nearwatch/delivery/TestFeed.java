package org.nearwatch.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.PlanChange;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;

/** A feed in memory, and the brute force that says what each result is. */
class TestFeed {
  /** The end of a tick, and the plan in force after it. */
  record TickEnd(long position, Plan plan) {}

  private record Asked(String word, int k) {}

  private record Posted(long position, int latE7, int lonE7) {}

  /** By tick number; tick 0 is the empty start. */
  final List<TickEnd> ticks = new ArrayList<>(List.of(new TickEnd(0, Plan.EMPTY)));

  final List<byte[]> records = new ArrayList<>();
  private final Map<String, List<Posted>> postsByWord = new HashMap<>();
  private final Map<Long, Asked> subscriptions = new HashMap<>();
  private final Map<Long, Long> endedAt = new HashMap<>();

  long position() {
    return records.size();
  }

  Plan plan() {
    return ticks.getLast().plan();
  }

  byte[] record(long position) {
    return records.get((int) position - 1);
  }

  long post(int latE7, int lonE7, String word, int bodyBytes) {
    records.add(Records.post(latE7, lonE7, word.getBytes(UTF_8), new byte[bodyBytes]));
    postsByWord
        .computeIfAbsent(word, _ -> new ArrayList<>())
        .add(new Posted(position(), latE7, lonE7));
    return position();
  }

  SubscriptionKey subscribe(int latE7, int lonE7, String word, int k) {
    records.add(Records.subscribe(latE7, lonE7, k, word.getBytes(UTF_8), new byte[4]));
    subscriptions.put(position(), new Asked(word, k));
    return new SubscriptionKey(position(), latE7, lonE7, 0, 0);
  }

  long unsubscribe(SubscriptionKey key) {
    records.add(Records.unsubscribe(key));
    endedAt.putIfAbsent(key.position(), position());
    return position();
  }

  void endTick() {
    if (position() > ticks.getLast().position()) {
      ticks.add(new TickEnd(position(), plan()));
    }
  }

  void change(List<Step> steps) {
    endTick();
    PlanChange change = new PlanChange(plan().version(), steps);
    addAlone(change.toRecord());
    try {
      ticks.add(new TickEnd(position(), plan().apply(change, position())));
    } catch (Plan.RejectedException e) {
      throw new AssertionError(e);
    }
  }

  /** Adds the only record of a tick. */
  void addAlone(byte[] record) {
    records.add(record);
  }

  /** The steps that the first plan needs besides those for the matchers. */
  List<Step> founding() {
    return List.of();
  }

  /** Whether a position lies between an edit's remove and its post. */
  boolean isInsideEdit(long position) {
    return false;
  }

  boolean isGone(SubscriptionKey key, long position) {
    return position >= endedAt.getOrDefault(key.position(), Long.MAX_VALUE);
  }

  List<Long> result(SubscriptionKey key, long position) {
    Asked asked = subscriptions.get(key.position());
    record Ranked(double rank, long position) {}
    return postsByWord.getOrDefault(asked.word(), List.of()).stream()
        .filter(post -> post.position() > key.position() && post.position() <= position)
        .map(
            post ->
                new Ranked(
                    Sphere.rank(key.latE7(), key.lonE7(), post.latE7(), post.lonE7()),
                    post.position()))
        .sorted(Comparator.comparingDouble(Ranked::rank))
        .limit(asked.k())
        .map(Ranked::position)
        .toList();
  }
}
