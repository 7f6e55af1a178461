package org.nearwatch.lab.routing;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nearwatch.core.geo.Box;
import org.nearwatch.core.geo.Disc;
import org.nearwatch.core.record.Phrases;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Terms;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;

/**
 * The summaries that the workload's subscriptions would have after some posts. A subscription that
 * has seen {@code m} matches reaches as far as the nearest {@code k / m} of all posts. Samples of
 * posts give both the rate of each term, and those distances from the middle of each group.
 */
final class Model {
  private static final int SAMPLED_PLACES = 20_000;

  /** About 50 for each word of the vocabulary, since most of its words are rare. */
  private static final int SAMPLED_TERMS_A_WORD = 50;

  private static final double E7_A_ROW = 180e7 / 0xffff;

  /** A column's width over a row's height, in the middle of the default map. */
  private static final double COLUMN_IN_ROWS = 1.6;

  /** Brings a short post to about the 120 bytes that it has in a real feed. */
  private static final byte[] BODY = new byte[70];

  final Tidewell workload;
  final GroupMap groups;

  /** Each phrase by its term. */
  final Map<Integer, byte[]> phrases = new ConcurrentHashMap<>();

  private final Int2IntOpenHashMap mentions = new Int2IntOpenHashMap();
  private long sampledPosts;

  /** By group, from 1: the rising distances in rows from its middle to the sampled places. */
  private final List<float[]> distances;

  private final List<Int2LongMap> summaries;

  /** The subscriptions have seen from {@code age} to twice as many posts. */
  Model(Tidewell workload, int groupCount, double age) {
    this.workload = workload;
    groups = new GroupMap(workload, groupCount);
    List<GeneratedPost> places = LongStream.range(0, SAMPLED_PLACES).mapToObj(this::post).toList();
    distances = eachGroup().mapToObj(group -> distances(groups.middles[group], places)).toList();
    int[] homes =
        LongStream.range(0, workload.options().subscriptions)
            .parallel()
            .mapToInt(number -> enrol(workload.subscription(number)))
            .toArray();
    countMentions();
    List<IntArrayList> members = Stream.generate(IntArrayList::new).limit(groupCount).toList();
    for (int number = 0; number < homes.length; number++) {
      members.get(homes[number] - 1).add(number);
    }
    summaries = eachGroup().mapToObj(g -> summarize(g, members.get(g - 1), age)).toList();
  }

  private IntStream eachGroup() {
    return IntStream.rangeClosed(1, groups.count).parallel();
  }

  /** Notes a subscription's phrases, and returns its group. */
  private int enrol(GeneratedSubscription subscription) {
    for (int[] keyword : subscription.phrases()) {
      if (keyword.length > 1) {
        phrases.computeIfAbsent(term(keyword), _ -> Spelling.join(keyword, Terms.WORD_GAP));
      }
    }
    return groups.groupOf(subscription);
  }

  static int term(int[] keyword) {
    byte[] bytes = Spelling.join(keyword, Terms.WORD_GAP);
    return Terms.of(bytes, 0, bytes.length);
  }

  private static float[] distances(GeneratedSubscription from, List<GeneratedPost> places) {
    float[] rows = new float[places.size()];
    for (int i = 0; i < rows.length; i++) {
      double north = (double) places.get(i).latE7() - from.latE7();
      double east = ((double) places.get(i).lonE7() - from.lonE7()) * COLUMN_IN_ROWS / 2;
      rows[i] = (float) (Math.sqrt(north * north + east * east) / E7_A_ROW);
    }
    Arrays.sort(rows);
    return rows;
  }

  private void countMentions() {
    RecordBatch batch = batch();
    for (long terms = 0; terms < (long) SAMPLED_TERMS_A_WORD * workload.options().words; ) {
      batch.clear();
      batch.add(1, record(sampledPosts++));
      for (int t = 0; t < batch.firstTerm(1); t++, terms++) {
        mentions.addTo(batch.term(t), 1);
      }
    }
  }

  /** An empty batch that knows the phrases. */
  RecordBatch batch() {
    Phrases known = new Phrases();
    phrases.values().forEach(known::add);
    return new RecordBatch(known);
  }

  private GeneratedPost post(long number) {
    return workload.post(number, 0);
  }

  byte[] record(long number) {
    GeneratedPost post = post(number);
    byte[] words = Spelling.join(post.words(), Terms.WORD_GAP);
    return Records.post(post.latE7(), post.lonE7(), words, post.isPlain() ? BODY : words);
  }

  private Int2LongMap summarize(int group, IntArrayList members, double age) {
    Int2LongMap boxes = new Int2LongOpenHashMap();
    boxes.defaultReturnValue(Box.EMPTY);
    for (int i = 0; i < members.size(); i++) {
      GeneratedSubscription member = workload.subscription(members.getInt(i));
      int[] terms = terms(member);
      long box = box(member, terms, group, age * (1 + (double) i / members.size()));
      for (int term : terms) {
        boxes.put(term, Box.union(boxes.get(term), box));
      }
    }
    return boxes;
  }

  static int[] terms(GeneratedSubscription subscription) {
    int[] terms = new int[subscription.phrases().length];
    Arrays.setAll(terms, i -> term(subscription.phrases()[i]));
    return terms;
  }

  /** The box round a subscription's circle, once it has seen so many posts. */
  long box(GeneratedSubscription subscription, int[] terms, int group, double posts) {
    double rate = 0;
    for (int term : terms) {
      rate += (mentions.get(term) + 0.5) / sampledPosts;
    }
    double place = SAMPLED_PLACES * subscription.k() / (rate * posts);
    if (place >= SAMPLED_PLACES) {
      return Box.EVERYWHERE;
    }
    float[] sorted = distances.get(group - 1);
    int rows = 1 + (int) (sorted[(int) place] * Math.sqrt(Math.min(1, place)));
    int columns = (int) (rows / COLUMN_IN_ROWS);
    int south = Math.max(0, Box.row(subscription.latE7()) - rows);
    int west = (Box.column(subscription.lonE7()) - columns) & 0xffff;
    int height = Math.min(2 * rows, Box.height(Box.EVERYWHERE) - south);
    return Disc.plain(Box.of(south, height, west, Math.min(2 * columns, 0xffff)));
  }

  /** A group's box for each term; {@link Box#EMPTY} for any other. */
  Int2LongMap summary(int group) {
    return summaries.get(group - 1);
  }
}
