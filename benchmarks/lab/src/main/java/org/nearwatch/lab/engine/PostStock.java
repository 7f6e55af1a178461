package org.nearwatch.lab.engine;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;

/** The live posts, searched by brute force. It stands in for the store, and audits the engine. */
final class PostStock {
  /** A live post. */
  record Item(long position, GeneratedPost post, byte[] record, double[] vector) {}

  record Hit(double rank, Item item) {}

  private static final Comparator<Hit> NEAREST_FIRST =
      Comparator.comparingDouble(Hit::rank).thenComparingLong(hit -> hit.item.position);

  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final Map<Integer, ArrayDeque<Item>> byWord = new HashMap<>();

  int size() {
    return items.size();
  }

  void add(long position, GeneratedPost post, byte[] record) {
    Item item = new Item(position, post, record, new double[3]);
    Sphere.unitVector(post.latE7(), post.lonE7(), item.vector, 0);
    items.add(item);
    for (int word : post.words()) {
      withWord(word).add(item);
    }
  }

  List<Item> items() {
    return List.copyOf(items);
  }

  Item removeOldest() {
    Item item = items.remove();
    for (int word : item.post.words()) {
      withWord(word).remove();
    }
    return item;
  }

  private ArrayDeque<Item> withWord(int word) {
    return byWord.computeIfAbsent(word, _ -> new ArrayDeque<>());
  }

  /** The nearest posts that have one of the subscription's words, lie within a rank, and pass. */
  List<Hit> nearest(
      GeneratedSubscription subscription, double most, int count, Predicate<GeneratedPost> passes) {
    double[] pin = new double[3];
    Sphere.unitVector(subscription.latE7(), subscription.lonE7(), pin, 0);
    TreeSet<Hit> hits = new TreeSet<>(NEAREST_FIRST);
    for (int word : Arrays.stream(subscription.words()).distinct().toArray()) {
      for (Item item : withWord(word)) {
        double[] at = item.vector;
        double rank = Sphere.rank(pin[0] - at[0], pin[1] - at[1], pin[2] - at[2]);
        if (rank <= (hits.size() < count ? most : hits.last().rank) && passes.test(item.post)) {
          hits.add(new Hit(rank, item));
          if (hits.size() > count) {
            hits.pollLast();
          }
        }
      }
    }
    return List.copyOf(hits);
  }
}
