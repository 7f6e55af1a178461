package org.nearwatch.matcher.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.engine.Engine;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/**
 * Times a full matcher's storage on a real disk: 100 groups that name 8 million bodies of 130
 * bytes. The bodies are laid out as a matcher writes them while it follows the feed, or as it has
 * them after fetching every group.
 *
 * <pre>
 * mvn -q -Dquick -DskipTests package
 * java --add-modules jdk.incubator.vector -cp cli/target/nearwatch.jar:roles/matcher/target/test-classes \
 *     org.nearwatch.matcher.disk.StorageBench EMPTY_FOLDER followed|fetched
 * </pre>
 */
public final class StorageBench {
  private static final int GROUPS = 100;
  private static final int BODIES = 8_000_000;
  private static final int SPACING = 3;
  private static final byte[] RECORD = new byte[130];

  private final Env env;
  private final Storage storage;

  private StorageBench(Env env) {
    this.env = env;
    storage = await(done -> Storage.open(env, done));
  }

  public static void main(String[] args) throws IOException {
    timeOneGroup();
    try (NodeRuntime runtime =
        new NodeRuntime(Path.of(args[0]), null, Throwable::printStackTrace)) {
      Env env = runtime.start(given -> given);
      new StorageBench(env).run(args[1].equals("fetched"));
      time("restart", 1, () -> new StorageBench(env));
    }
  }

  private static void timeOneGroup() {
    WorkloadOptions options = new WorkloadOptions();
    options.cities = 2;
    Tidewell workload = new Tidewell(options);
    Engine engine = new Engine();
    RecordBatch batch = new RecordBatch();
    for (long position = 1; position <= 1_060_000; position++) {
      if (position <= 60_000) {
        GeneratedSubscription made = workload.subscription(position);
        byte[] words = String.join("\n", made.keywords()).getBytes(UTF_8);
        batch.add(position, Records.subscribe(made.latE7(), made.lonE7(), made.k(), words, RECORD));
      } else {
        GeneratedPost post = workload.post(position);
        byte[] words = post.text().getBytes(UTF_8);
        batch.add(position, Records.post(post.latE7(), post.lonE7(), words, RECORD));
      }
      if (position % 1000 == 0) {
        engine.apply(batch);
        batch.clear();
      }
    }
    WireWriter state = new WireWriter(Math.toIntExact(engine.bytes()));
    long[] named = time("group: write", 15, () -> engine.write(state.clear()));
    PositionList list = time("group: sort them", 15, () -> PositionList.of(named.clone()));
    time("group: read", 15, () -> Engine.read(new WireReader(state.array(), 0, state.size())));
    time("group: split", 15, () -> engine.partition(2, key -> (int) (key.position() % 2)));
    System.out.printf(
        "group: %d bytes, %d references to %d bodies%n", state.size(), named.length, list.size());
  }

  private void run(boolean fetched) {
    long heapBefore = heapBytes();
    time("store and sync", 1, () -> fill(fetched));
    List<GroupCheckpoint> checkpoints = new ArrayList<>();
    for (int group = 0; group < GROUPS; group++) {
      CopySnapshot snapshot =
          new CopySnapshot(group, (long) BODIES * SPACING, 0, null, RECORD, 1, named(group));
      checkpoints.add(await(done -> storage.save(snapshot, 1, done, () -> {})));
    }
    List<BodySegment> segments = storage.bodies().segments();
    System.out.printf(
        "%d files; a body takes %.1f bytes of heap and %.1f of disk%n",
        segments.size(),
        (heapBytes() - heapBefore) / (double) BODIES,
        storage.bodies().diskBytes() / (double) BODIES);
    time("census", 3, () -> Census.take(segments, checkpoints, Claims.NONE));
    SplittableRandom random = new SplittableRandom(1);
    long[] wanted = random.longs(100_000, 1, BODIES).map(n -> n * SPACING).toArray();
    time("100,000 reads", 5, () -> read(wanted));
    long[] results = new long[wanted.length];
    for (int i = 0; i < results.length; i++) {
      long group = wanted[i - i % 10] / SPACING % GROUPS;
      results[i] = (random.nextLong(1, BODIES / GROUPS) * GROUPS + group) * SPACING;
    }
    time("the same, by tens", 5, () -> read(results));
    time("export a group", 5, () -> export(named(7)));
  }

  private int fill(boolean fetched) {
    int parts = fetched ? GROUPS : 1;
    for (int part = 0; part < parts; part++) {
      long[] positions =
          fetched ? named(part) : LongStream.rangeClosed(1, BODIES).map(n -> n * SPACING).toArray();
      for (int from = 0; from < positions.length; from += 400_000) {
        long[] slice =
            Arrays.copyOfRange(positions, from, Math.min(positions.length, from + 400_000));
        this.<Boolean>await(
            done -> {
              for (long position : slice) {
                storage.bodies().put(position, RECORD, 0, RECORD.length);
              }
              storage.bodies().whenSynced(() -> done.accept(true), () -> {});
            });
      }
    }
    return parts;
  }

  private long read(long[] positions) {
    byte[][] records = await(done -> storage.bodies().fetch(positions, done));
    return Arrays.stream(records).filter(Objects::nonNull).count();
  }

  private int export(long[] positions) {
    int sent = 0;
    while (sent < positions.length) {
      int from = sent;
      List<byte[]> records =
          await(done -> storage.bodies().readInBulk(positions, from, 256 << 10, done));
      sent += records.size();
    }
    return sent;
  }

  private static long[] named(int group) {
    return LongStream.iterate(group + 1, n -> n <= BODIES, n -> n + GROUPS)
        .map(n -> n * SPACING)
        .toArray();
  }

  private <T> T await(Consumer<Consumer<T>> onLoop) {
    CompletableFuture<T> result = new CompletableFuture<>();
    env.loop().execute(() -> onLoop.accept(result::complete));
    return result.join();
  }

  private static <T> T time(String what, int runs, Supplier<T> work) {
    List<T> last = new ArrayList<>();
    double[] millis = new double[runs];
    for (int run = 0; run < runs; run++) {
      last.clear();
      long start = System.nanoTime();
      last.add(work.get());
      millis[run] = (System.nanoTime() - start) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-20s median %8.1f ms, most %8.1f ms%n", what, millis[runs / 2], millis[runs - 1]);
    return last.getFirst();
  }

  private static long heapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
