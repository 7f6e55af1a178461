package org.nearwatch.bench.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.workload.Post;
import org.nearwatch.workload.Tidewell;

/**
 * Measures the distance from every post to every checked subscription that shares a word with it.
 * Nothing is pruned by place.
 *
 * <p>Posts are made again from their numbers, a chunk at a time and on all cores; then each core
 * offers the whole chunk to its own part of the subscriptions.
 */
final class BruteForce {
  private static final int CHUNK_POSTS = 200_000;
  private static final Truth[] NOBODY = {};

  /** The posts of one acknowledged run, with three coordinates for each in {@code places}. */
  private record Posts(Stored run, double[] places, int[] wordEnds, int[] words) {}

  private BruteForce() {}

  /** Fills in the histories. */
  static void replay(Tidewell tidewell, Ledger ledger, List<Truth> truths) {
    int parts = Runtime.getRuntime().availableProcessors();
    List<Truth[][]> indexes =
        IntStream.range(0, parts).mapToObj(part -> byWord(truths, part, parts)).toList();
    var chunk = new ArrayList<Stored>();
    int size = 0;
    for (Stored run : ledger.runs()) {
      if (run.op() == Op.POST) {
        chunk.add(run);
        size += run.count();
      }
      if (size >= CHUNK_POSTS) {
        replayChunk(tidewell, chunk, indexes);
        chunk.clear();
        size = 0;
      }
    }
    replayChunk(tidewell, chunk, indexes);
  }

  private static void replayChunk(Tidewell tidewell, List<Stored> chunk, List<Truth[][]> indexes) {
    List<Posts> made = chunk.parallelStream().map(run -> make(tidewell, run)).toList();
    indexes.parallelStream().forEach(index -> made.forEach(posts -> offer(posts, index)));
  }

  private static Truth[][] byWord(List<Truth> truths, int part, int parts) {
    int lastWord =
        truths.stream().flatMapToInt(t -> Arrays.stream(t.subscription.words())).max().orElse(0);
    var index = new Truth[lastWord + 1][];
    Arrays.fill(index, NOBODY);
    for (int i = part; i < truths.size(); i += parts) {
      for (int word : truths.get(i).subscription.words()) {
        index[word] = Arrays.copyOf(index[word], index[word].length + 1);
        index[word][index[word].length - 1] = truths.get(i);
      }
    }
    return index;
  }

  private static Posts make(Tidewell tidewell, Stored run) {
    var places = new double[3 * run.count()];
    var wordEnds = new int[run.count()];
    var words = new int[run.count() * tidewell.options().maxPostWords];
    int end = 0;
    for (int i = 0; i < run.count(); i++) {
      Post post = tidewell.post(run.number() + i);
      Point point = Point.at(post.latE7(), post.lonE7());
      places[3 * i] = point.x();
      places[3 * i + 1] = point.y();
      places[3 * i + 2] = point.z();
      System.arraycopy(post.words(), 0, words, end, post.words().length);
      end += post.words().length;
      wordEnds[i] = end;
    }
    return new Posts(run, places, wordEnds, words);
  }

  private static void offer(Posts posts, Truth[][] index) {
    double[] places = posts.places();
    Stored run = posts.run();
    int next = 0;
    for (int i = 0; i < run.count(); i++) {
      for (; next < posts.wordEnds()[i]; next++) {
        int word = posts.words()[next];
        for (Truth truth : word < index.length ? index[word] : NOBODY) {
          truth.offer(
              run.position() + i,
              places[3 * i],
              places[3 * i + 1],
              places[3 * i + 2],
              run.dueMillis());
        }
      }
    }
  }
}
