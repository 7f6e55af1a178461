package org.nearwatch.lab.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.record.Records;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Results;
import org.nearwatch.gateway.json.WatchRequest;
import org.nearwatch.workload.BatchLines;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Tidewell;

/** The first seconds of one of a surge's streams, found by brute force, to render in each form. */
final class SurgeForms {
  private static final int POSTS_A_CUT = 1200;
  private static final int CUTS = 150;

  private record Change(int index, long position, long[] order, List<SharedPost> added) {}

  private record Match(SharedPost post, double rank) {}

  private final List<List<Change>> cuts = new ArrayList<>();
  private final List<String> ids = new ArrayList<>();
  private final Seal seal;

  /** {@code record} makes the record of a batch's one line. */
  SurgeForms(Tidewell tidewell, int width, Seal seal, Function<BatchLines, byte[]> record) {
    this.seal = seal;
    List<GeneratedSubscription> crowd =
        IntStream.range(0, width).mapToObj(tidewell::surgeSubscription).toList();
    List<List<Match>> results = new ArrayList<>();
    for (GeneratedSubscription each : crowd) {
      byte[] subscribe = record.apply(new BatchLines("bench-", 1).subscribe(each));
      ids.add(seal.idOf(Records.key(subscribe, 0, ids.size() + 1)));
      results.add(new ArrayList<>());
    }
    long position = 100_000_000;
    for (int cut = 0; cut < CUTS; cut++) {
      long before = position;
      for (int n = 0; n < POSTS_A_CUT; n++) {
        var made = tidewell.post(++position, 0);
        var post = new SharedPost(position, record.apply(new BatchLines("bench-", 1).post(made)));
        for (int i = 0; i < width; i++) {
          offer(crowd.get(i), results.get(i), made.words(), post);
        }
      }
      cuts.add(changes(results, before, position));
    }
  }

  private static void offer(
      GeneratedSubscription to, List<Match> result, int[] words, SharedPost post) {
    for (int[] keyword : to.phrases()) {
      if (Arrays.stream(words).anyMatch(word -> word == keyword[0])) {
        int lat = Records.latE7(post.record(), 0);
        int lon = Records.lonE7(post.record(), 0);
        result.add(new Match(post, Sphere.rank(to.latE7(), to.lonE7(), lat, lon)));
        result.sort(Comparator.comparingDouble(Match::rank));
        result.subList(Math.min(to.k(), result.size()), result.size()).clear();
        return;
      }
    }
  }

  private static List<Change> changes(List<List<Match>> results, long after, long position) {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < results.size(); i++) {
      List<SharedPost> posts = results.get(i).stream().map(Match::post).toList();
      List<SharedPost> added = posts.stream().filter(post -> post.position() > after).toList();
      if (!added.isEmpty()) {
        changes.add(
            new Change(
                i, position, posts.stream().mapToLong(SharedPost::position).toArray(), added));
      }
    }
    return changes;
  }

  int results() {
    return cuts.stream().mapToInt(List::size).sum();
  }

  /**
   * Returns the bytes that the stream would carry. Posts stay rendered between calls, as they do
   * for all of a surge's streams but the first.
   *
   * @param gzip deflates each flush, as {@code Content-Encoding} would
   */
  long render(Events events, @Nullable Deflater gzip) {
    var out = new JsonOut();
    var results = new Results();
    var packed = new byte[64 << 10];
    long bytes = 0;
    for (List<Change> cut : cuts) {
      for (Change change : cut) {
        events.result(
            out, results, change.index(), change.position(), change.order(), change.added());
      }
      events.flush(out);
      if (gzip == null) {
        bytes += out.size();
      } else if (out.size() > 0) {
        gzip.setInput(out.array(), 0, out.size());
        for (int made = packed.length; made == packed.length; bytes += made) {
          made = gzip.deflate(packed, 0, packed.length, Deflater.SYNC_FLUSH);
        }
      }
      out.clear();
    }
    return bytes;
  }

  Events events(boolean compact) {
    return new Events(new WatchRequest(ids, 0, true, compact, 0, null), seal);
  }
}
