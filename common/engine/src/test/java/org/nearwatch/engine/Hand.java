package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Plays records to an engine by hand, each as a tick. All lie on one meridian. */
final class Hand {
  static final int DEGREE = 10_000_000;

  Engine engine = new Engine();
  private long position;

  /** One that stands at 0, with k = 1 and one spare. */
  static byte[] search(String keywords) {
    var facts = SubscribeFacts.plain(1, false, (int) keywords.lines().count());
    return Records.subscribe(0, 0, 1, keywords.getBytes(UTF_8), facts, new byte[0]);
  }

  long play(byte[] record) {
    var batch = new RecordBatch();
    batch.add(++position, record);
    engine.apply(batch);
    return position;
  }

  long post(int degrees, String words) {
    return play(Records.post(degrees * DEGREE, 0, words.getBytes(UTF_8), new byte[0]));
  }

  /** Answers a widen with one post, and nothing further out. */
  void fill(long subscription, long widen, long post, int degrees) {
    var entry = new Fill.Entry(subscription, widen, Reach.EVERYWHERE, new int[] {0});
    var posts = List.of(new Fill.Post(post, degrees * DEGREE, 0, 0));
    play(new Fill(0, position, posts, List.of(entry)).toRecord());
  }

  SubscriptionView view(long subscription) {
    return Objects.requireNonNull(engine.view(subscription));
  }

  long[] result(long subscription) {
    long[] posts = new long[Records.MAX_K];
    return Arrays.copyOf(posts, engine.result(subscription, posts));
  }

  /** Puts the engine through a split, a merge and a snapshot. */
  void reload() {
    Engine.Halves halves = engine.split(key -> key.position() % 2 == 0);
    var out = new WireWriter();
    Engine.merge(halves.matching(), halves.rest()).write(out);
    engine = Engine.read(new WireReader(out.toBytes()));
  }
}
