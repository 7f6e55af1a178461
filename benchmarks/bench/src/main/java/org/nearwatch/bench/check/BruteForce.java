package org.nearwatch.bench.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.report.Report.Op;
import org.nearwatch.bench.report.Report.Stored;
import org.nearwatch.workload.Attributes;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.Tidewell;

/**
 * Measures the distance from every post to every checked subscription whose keyword it mentions.
 * Nothing is pruned by location.
 *
 * <p>Posts are made again from their numbers, several chunks at a time and on all cores, and listed
 * under the keywords that they mention. Then each subscription goes through the lists of its own.
 * The chunks come shuffled: in order, the posts that leave first would give no bound for the rest.
 */
final class BruteForce {
  /** The locations of a chunk fit in a core's second cache. */
  private static final int CHUNK_POSTS = 8_192;

  /** Enough to keep a large machine busy, in some tens of megabytes. */
  private static final int CHUNKS_AT_ONCE = 64;

  private BruteForce() {}

  /** Fills in the histories. */
  static void replay(
      Tidewell tidewell,
      AckLedger ledger,
      Departures departures,
      List<TrueHistory> truths,
      Progress progress) {
    var keywords = new KeywordTree();
    int[][] wanted =
        truths.stream()
            .map(t -> Arrays.stream(t.subscription.phrases()).mapToInt(keywords::add).toArray())
            .toArray(int[][]::new);
    List<List<Stored>> chunks = chunks(ledger);
    progress.begin("measuring chunks of posts", chunks.size());
    for (List<List<Stored>> round :
        chunks.stream().gather(Gatherers.windowFixed(CHUNKS_AT_ONCE)).toList()) {
      List<Chunk> made =
          round.parallelStream().map(runs -> new Chunk(tidewell, runs, keywords)).toList();
      for (Chunk chunk : made) {
        IntStream.range(0, truths.size())
            .parallel()
            .forEach(i -> chunk.offerTo(truths.get(i), wanted[i], departures));
        progress.advance(1);
      }
    }
    truths.parallelStream().forEach(TrueHistory::replay);
  }

  private static List<List<Stored>> chunks(AckLedger ledger) {
    var chunks = new ArrayList<List<Stored>>();
    int size = CHUNK_POSTS;
    for (Stored run : ledger.runs()) {
      if (run.op() == Op.POST) {
        if (size >= CHUNK_POSTS) {
          chunks.add(new ArrayList<>());
          size = 0;
        }
        chunks.getLast().add(run);
        size += run.count();
      }
    }
    Collections.shuffle(chunks, new SplittableRandom(0));
    return chunks;
  }

  /** Posts in order of position, and for each keyword the indexes of those that mention it. */
  private static final class Chunk {
    private final long[] positions;
    private final long[] numbers;
    private final @Nullable Attributes[] attributes;
    private final double[] locations;

    /** The posts of keyword {@code i} are in {@code mentions} from {@code starts[i]}. */
    private final int[] starts;

    private final int[] mentions;

    Chunk(Tidewell tidewell, List<Stored> runs, KeywordTree keywords) {
      int count = runs.stream().mapToInt(Stored::count).sum();
      positions = new long[count];
      numbers = new long[count];
      attributes = new Attributes[count];
      locations = new double[3 * count];
      starts = new int[keywords.bound() + 1];
      var lastPost = new int[keywords.bound()];
      Arrays.fill(lastPost, -1);
      var pairs = new IntArrayList();
      int next = 0;
      for (Stored run : runs) {
        for (int i = 0; i < run.count(); i++) {
          int index = next++;
          GeneratedPost post = tidewell.post(run.number() + i);
          Point point = Point.at(post.latE7(), post.lonE7());
          positions[index] = run.positionOf(run.number() + i);
          numbers[index] = run.number() + i;
          attributes[index] = tidewell.attributes(numbers[index]);
          locations[3 * index] = point.x();
          locations[3 * index + 1] = point.y();
          locations[3 * index + 2] = point.z();
          keywords.find(
              post.words(),
              keyword -> {
                if (lastPost[keyword] != index) {
                  lastPost[keyword] = index;
                  starts[keyword]++;
                  pairs.add(keyword);
                  pairs.add(index);
                }
              });
        }
      }
      for (int i = 1; i < starts.length; i++) {
        starts[i] += starts[i - 1];
      }
      mentions = new int[pairs.size() / 2];
      for (int i = pairs.size() - 2; i >= 0; i -= 2) {
        mentions[--starts[pairs.getInt(i)]] = pairs.getInt(i + 1);
      }
    }

    void offerTo(TrueHistory truth, int[] keywords, Departures departures) {
      if (positions[positions.length - 1] <= truth.since()
          || positions[0] > truth.checked.droppedAt()) {
        return;
      }
      var near = new IntArrayList();
      double bound = truth.bound(positions[0]);
      for (int keyword : keywords) {
        for (int i = starts[keyword]; i < starts[keyword + 1]; i++) {
          if (squaredChord(truth, mentions[i]) <= bound && passes(truth, mentions[i])) {
            near.add(mentions[i]);
          }
        }
      }
      near.unstableSort(null);
      for (int i = 0; i < near.size(); i++) {
        int post = near.getInt(i);
        double squaredChord = squaredChord(truth, post);
        if ((i == 0 || post != near.getInt(i - 1))
            && squaredChord <= truth.bound(positions[post])) {
          truth.offer(
              new TrueHistory.Match(
                  squaredChord,
                  departures.arrivalOf(numbers[post]),
                  departures.of(numbers[post], positions[post])));
        }
      }
    }

    private boolean passes(TrueHistory truth, int post) {
      Attributes own = attributes[post];
      return own == null || truth.subscription.filter().passes(own);
    }

    private double squaredChord(TrueHistory truth, int post) {
      return truth.location.squaredChordTo(
          locations[3 * post], locations[3 * post + 1], locations[3 * post + 2]);
    }
  }
}
