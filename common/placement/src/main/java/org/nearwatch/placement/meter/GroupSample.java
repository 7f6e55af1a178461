package org.nearwatch.placement.meter;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.SubscriptionView;

/** Samples of a group's subscriptions and of its posts, joined by term: all that a price needs. */
final class GroupSample {
  /** Over a hundred for each piece of the finest split, and still quick to price. */
  private static final int SUBSCRIPTIONS = 4096;

  /**
   * A sampled subscription.
   *
   * @param places its k, and its spares
   * @param words those of its terms that some sampled post has, numbered from 0
   * @param hits how many sampled posts have one of them and fall inside its radius
   */
  record Subscription(SubscriptionKey key, int places, long box, int[] words, int hits) {}

  /** A sampled post, with its words numbered as the subscriptions' are. */
  record Post(int row, int column, int[] words) {}

  /** Sampled posts that pass a summary, and how many of their terms do after each one's first. */
  record Passed(int[] posts, int furtherTerms) {}

  final List<Subscription> subscriptions = new ArrayList<>();
  final List<Post> posts = new ArrayList<>();

  private final Int2IntOpenHashMap wordOfTerm = new Int2IntOpenHashMap();
  private final List<IntArrayList> postsOfWord = new ArrayList<>();
  private final double[] postVectors;
  private final long[] boxOfWord;

  GroupSample(Engine engine, List<PostSample.Post> sampled, RandomGenerator random) {
    wordOfTerm.defaultReturnValue(-1);
    postVectors = new double[3 * sampled.size()];
    sampled.forEach(this::addPost);
    boxOfWord = new long[postsOfWord.size()];
    Arrays.fill(boxOfWord, Box.EMPTY);
    engine.sample(SUBSCRIPTIONS, random, this::addSubscription);
  }

  private void addPost(PostSample.Post post) {
    int[] words = Arrays.stream(post.terms()).distinct().map(this::number).toArray();
    for (int word : words) {
      postsOfWord.get(word).add(posts.size());
    }
    Sphere.unitVector(post.latE7(), post.lonE7(), postVectors, 3 * posts.size());
    posts.add(new Post(Box.row(post.latE7()), Box.column(post.lonE7()), words));
  }

  private int number(int term) {
    if (wordOfTerm.putIfAbsent(term, postsOfWord.size()) < 0) {
      postsOfWord.add(new IntArrayList());
    }
    return wordOfTerm.get(term);
  }

  private void addSubscription(SubscriptionView view) {
    SubscriptionKey key = view.key();
    double bound = view.bound();
    double[] at = new double[3];
    Sphere.unitVector(view.latE7(), view.lonE7(), at, 0);
    IntArrayList words = new IntArrayList(view.termCount());
    int hits = 0;
    for (int t = 0; t < view.termCount(); t++) {
      int word = wordOfTerm.get(view.term(t));
      if (word >= 0) {
        words.add(word);
        IntArrayList having = postsOfWord.get(word);
        for (int i = 0; i < having.size(); i++) {
          int p = 3 * having.getInt(i);
          double rank =
              Sphere.rank(
                  postVectors[p] - at[0], postVectors[p + 1] - at[1], postVectors[p + 2] - at[2]);
          hits += rank < bound ? 1 : 0;
        }
      }
    }
    long box = words.isEmpty() ? Box.EMPTY : Box.ofCircle(view.latE7(), view.lonE7(), bound);
    subscriptions.add(new Subscription(key, view.places(), box, words.toIntArray(), hits));
  }

  /**
   * For each sampled subscription, its part of the load of the sampled posts. A post's load goes in
   * equal parts to the words for which it was sent, and a word's to those that have it.
   */
  double[] claims(double loadOfAPost, double loadOfATerm) {
    int[] having = new int[boxOfWord.length];
    subscriptions.forEach(each -> Arrays.stream(each.words()).forEach(word -> having[word]++));
    double[] loadOfWord = new double[boxOfWord.length];
    for (Post post : posts) {
      for (int word : post.words()) {
        loadOfWord[word] += loadOfATerm + (loadOfAPost - loadOfATerm) / post.words().length;
      }
    }
    return subscriptions.stream()
        .mapToDouble(
            each -> Arrays.stream(each.words()).mapToDouble(w -> loadOfWord[w] / having[w]).sum())
        .toArray();
  }

  /** Those of some posts that the summary of some subscriptions would let through. */
  Passed letThrough(int[] members, int[] candidates) {
    for (int member : members) {
      Subscription subscription = subscriptions.get(member);
      for (int word : subscription.words()) {
        boxOfWord[word] = Box.union(boxOfWord[word], subscription.box());
      }
    }
    IntArrayList passed = new IntArrayList();
    int furtherTerms = 0;
    for (int candidate : candidates) {
      Post post = posts.get(candidate);
      int terms = 0;
      for (int word : post.words()) {
        terms += Box.containsCell(boxOfWord[word], post.row(), post.column()) ? 1 : 0;
      }
      if (terms > 0) {
        passed.add(candidate);
        furtherTerms += terms - 1;
      }
    }
    Arrays.fill(boxOfWord, Box.EMPTY);
    return new Passed(passed.toIntArray(), furtherTerms);
  }
}
