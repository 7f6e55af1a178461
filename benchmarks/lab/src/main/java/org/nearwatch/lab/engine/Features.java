package org.nearwatch.lab.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.Widen;
import org.nearwatch.engine.Engine;
import org.nearwatch.engine.SubscriptionView;
import org.nearwatch.engine.Want;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Tidewell;

/**
 * What spares, removals and each filter cost. All subscriptions come first, and stay. With removals
 * the stock is steady from the end of the warming, and each want is met in the next step.
 */
final class Features {
  private static final int AUDITED = 300;

  private final Trials trials;
  private final Variant variant;
  private final int stepTicks;
  private final double spareScale;
  private final Tidewell tidewell;
  private final Engine engine = new Engine();
  private final PostStock stock = new PostStock();
  private long position;
  private long posts;
  private long fills;
  private double seconds;

  /** A step takes so many ticks. */
  Features(Trials trials, Variant variant, int stepTicks, double spareScale) {
    this.spareScale = spareScale;
    this.trials = trials;
    this.variant = variant;
    this.stepTicks = stepTicks;
    tidewell = new Tidewell(trials.workload());
  }

  /** Returns the median posts a second. */
  double run(int subscriptions, int rounds, int postsPerRound) {
    for (int first = 0; first < subscriptions; first += BatchTraffic.LOAD_BATCH) {
      RecordBatch batch = new RecordBatch();
      for (int i = first; i < Math.min(subscriptions, first + BatchTraffic.LOAD_BATCH); i++) {
        batch.add(++position, subscribe(i));
      }
      engine.apply(batch);
    }
    // With removals, half of the stock turns over first, so that the lists have thinned.
    play(trials.warmPosts() + (variant.removes() ? trials.warmPosts() / 2 : 0));
    long postsBefore = posts;
    long candidates = engine.candidates();
    long changes = engine.insertions() + engine.removals();
    fills = 0;
    double[] rates = new double[rounds];
    Arrays.setAll(rates, _ -> play(postsPerRound));
    double measured = (double) (posts - postsBefore);
    trials.print(
        "  %-34s %,9.0f posts/s %4.0f bytes; a post: %5.1f candidates, %4.1f changes, %.3f fills; %d exact"
            .formatted(
                variant.label,
                Trials.median(rates),
                (double) engine.bytes() / engine.size(),
                (double) (engine.candidates() - candidates) / measured,
                (double) (engine.insertions() + engine.removals() - changes) / measured,
                (double) fills / measured,
                audit(subscriptions, engine::result)));
    return Trials.median(rates);
  }

  /** Lets a rival go on from the end of a run, and returns its median posts a second. */
  double runLucene(int subscriptions, int ticks) {
    LuceneGrid rival = new LuceneGrid(subscriptions, /* postsLeave= */ true);
    while (engine.wantCount() > 0) {
      engine.apply(meetWants());
    }
    Map<Long, double[]> vectors = new HashMap<>();
    RecordBatch live = new RecordBatch();
    for (PostStock.Item item : stock.items()) {
      vectors.put(item.position(), item.vector());
      live.add(item.position(), item.record());
    }
    rival.adopt(
        sink -> IntStream.range(0, subscriptions).forEach(i -> sink.accept(subscribe(i), i + 1L)),
        (post, into) -> System.arraycopy(Objects.requireNonNull(vectors.get(post)), 0, into, 0, 3),
        engine);
    rival.stockUp(live);
    double[] rates = new double[ticks];
    for (int tick = -ticks; tick < ticks; tick++) {
      RecordBatch batch = new RecordBatch();
      addTick(batch);
      batch.vectors();
      rates[Math.max(0, tick)] = trials.tickPosts() / Trials.cpuSeconds(() -> rival.apply(batch));
    }
    trials.print(
        "  %-34s %,9.0f posts/s; %d exact"
            .formatted(
                "Lucene, asked again at each loss",
                Trials.median(rates),
                audit(subscriptions, rival::result)));
    return Trials.median(rates);
  }

  private byte[] subscribe(int number) {
    return variant.encode(tidewell.subscription(number), spareScale);
  }

  private RecordBatch meetWants() {
    List<Want> wants = new ArrayList<>();
    seconds += Trials.cpuSeconds(() -> engine.drainWants(Integer.MAX_VALUE, wants::add));
    RecordBatch batch = new RecordBatch();
    wants.forEach(want -> batch.add(++position, meet(want)));
    return batch;
  }

  /** Applies about so many posts, and returns how many that made a second. */
  private double play(int count) {
    long before = posts;
    seconds = 0;
    while (posts < before + count) {
      RecordBatch batch = meetWants();
      IntStream.range(0, stepTicks).forEach(_ -> addTick(batch));
      batch.vectors();
      seconds += Trials.cpuSeconds(() -> engine.apply(batch));
    }
    return (double) (posts - before) / seconds;
  }

  private void addTick(RecordBatch batch) {
    while (variant.removes() && stock.size() > trials.warmPosts()) {
      PostStock.Item old = stock.removeOldest();
      batch.add(++position, Removal.of(old.position(), old.record(), Removal.Reason.EXPIRED));
    }
    for (int i = 0; i < trials.tickPosts(); i++) {
      GeneratedPost post = tidewell.post(posts++);
      byte[] record = variant.encode(post);
      batch.add(++position, record);
      stock.add(position, post, record);
    }
    batch.endTick(position);
  }

  private byte[] meet(Want want) {
    if (want.needsWiden()) {
      return new Widen(0, List.of(want.widenEntry())).toRecord();
    }
    fills++;
    List<PostStock.Hit> hits = nearest(want.subscription(), want.rank(), want.places());
    Reach bound =
        hits.size() < want.places()
            ? Reach.through(want.rank())
            : new Reach(hits.getLast().rank(), hits.getLast().item().position());
    List<Fill.Post> found =
        hits.stream()
            .map(PostStock.Hit::item)
            .map(
                item -> new Fill.Post(item.position(), item.post().latE7(), item.post().lonE7(), 0))
            .toList();
    int[] all = IntStream.range(0, found.size()).toArray();
    var entry = new Fill.Entry(want.subscription(), want.widen(), bound, all);
    return new Fill(0, position, found, List.of(entry)).toRecord();
  }

  private List<PostStock.Hit> nearest(long subscription, double most, int count) {
    GeneratedSubscription asked = tidewell.subscription(subscription - 1);
    return stock.nearest(asked, most, count, post -> variant.passes(asked, post));
  }

  /** Returns how many results it compared, or throws at the first wrong one. */
  private int audit(int subscriptions, SampleAudit.Reader reader) {
    long[] out = new long[Records.MAX_K];
    int checked = 0;
    for (int at = 1; at <= subscriptions; at += Math.ceilDiv(subscriptions, AUDITED)) {
      SubscriptionView view = Objects.requireNonNull(engine.view(at));
      if (view.isShort()) {
        continue;
      }
      checked++;
      List<Long> own = Arrays.stream(out, 0, reader.result(at, out)).boxed().toList();
      List<PostStock.Hit> truth = nearest(at, variant.cap(), view.k());
      if (!own.equals(truth.stream().map(hit -> hit.item().position()).toList())) {
        throw new IllegalStateException(variant.label + ": subscription " + at + " is wrong");
      }
    }
    return checked;
  }
}
