package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.nearwatch.core.record.Fill;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.PostFacts.Attribute;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Removal;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.record.Widen;

/**
 * Applies a made-up feed to an engine that is then thrown away. The first thousands of records load
 * classes and are interpreted, which would put a new matcher seconds behind on shared cores.
 */
public final class EngineRehearsal {
  /** Enough for what runs once a tick to be compiled. */
  private static final int TICKS = 300;

  private static final int SUBSCRIBES_A_TICK = 4;
  private static final int POSTS_A_TICK = 4;
  private static final int LIVE_POSTS = 150;
  private static final int WORDS = 40;
  private static final byte[] NOTHING = {};
  private static final byte[] BODY = {Records.BODY_HAS_ID, 1, 'p'};

  private record Live(long position, byte[] record) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final Engine engine = new Engine();
  private final RecordBatch batch = new RecordBatch();
  private final ArrayDeque<Live> live = new ArrayDeque<>();
  private final boolean hasStore;
  private long position;

  private EngineRehearsal(boolean hasStore) {
    this.hasStore = hasStore;
  }

  /** Blocks for about half a second. Call it after {@link WarmUp}, or its scans are slow. */
  public static Engine run(boolean hasStore) {
    EngineRehearsal rehearsal = new EngineRehearsal(hasStore);
    rehearsal.engine.summarize((_, _) -> {});
    for (int tick = 0; tick < TICKS; tick++) {
      rehearsal.tick();
    }
    return rehearsal.engine;
  }

  private void tick() {
    batch.clear();
    List<Want> wants = new ArrayList<>();
    engine.drainWants(SUBSCRIBES_A_TICK, wants::add);
    wants.forEach(want -> add(answer(want)));
    while (hasStore && live.size() > LIVE_POSTS) {
      Live oldest = live.remove();
      add(Removal.of(oldest.position(), oldest.record(), Removal.Reason.WITHDRAWN));
    }
    for (int i = 0; i < SUBSCRIBES_A_TICK; i++) {
      add(subscribe());
    }
    for (int i = 0; i < POSTS_A_TICK; i++) {
      byte[] post = post();
      live.add(new Live(add(post), post));
    }
    batch.endTick(position);
    engine.apply(batch);
    engine.drainNarrowings((_, _) -> {});
  }

  private long add(byte[] record) {
    Records.check(record, 0, record.length);
    batch.add(++position, record);
    return position;
  }

  private byte[] answer(Want want) {
    if (want.needsWiden()) {
      return new Widen(0, List.of(want.widenEntry())).toRecord();
    }
    Reach bound = Reach.through(want.rank());
    var entry = new Fill.Entry(want.subscription(), want.widen(), bound, new int[0]);
    return new Fill(0, position, List.of(), List.of(entry)).toRecord();
  }

  private byte[] subscribe() {
    int k = 1 + random.nextInt(Records.MAX_K);
    Where where = new Where();
    if (random.nextInt(4) == 0) {
      where.anyOf("kind", List.of(kind())).between("price", null, price());
    }
    var facts =
        new SubscribeFacts(
            hasStore ? SubscribeFacts.sparesFor(k) : 0,
            hasStore && random.nextInt(4) == 0,
            random.nextInt(4) == 0 ? 1e-4 : Double.POSITIVE_INFINITY,
            2,
            new int[0],
            NOTHING,
            where.toBytes());
    byte[] words = (word() + "\nrare" + random.nextInt(TICKS)).getBytes(UTF_8);
    return Records.subscribe(degrees(), degrees(), k, words, facts, NOTHING);
  }

  private byte[] post() {
    var attributes = List.of(new Attribute("kind", kind()), new Attribute("price", price()));
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    byte[] words = (word() + " and rare" + random.nextInt(TICKS)).getBytes(UTF_8);
    return Records.post(
        degrees(), degrees(), words, random.nextBoolean() ? facts : PostFacts.NONE, BODY);
  }

  /** A few are far more common than the rest. */
  private String word() {
    return "word" + random.nextInt(1 + random.nextInt(WORDS));
  }

  private int degrees() {
    return random.nextInt(20_000_000);
  }

  private Value kind() {
    return new Value("\"kind" + random.nextInt(WORDS) + '"');
  }

  private Value price() {
    return new Value(Integer.toString(random.nextInt(100)));
  }
}
