package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Foresight;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/**
 * The processor time of one of the market's four shards, tick by tick on one thread, from empty to
 * its steady state. Half of the posts are withdrawn early, and the others expire within ten
 * minutes, which leaves 2.5 million. Each line is for two minutes, in microseconds for one post.
 *
 * <pre>
 * mvn -q -Dquick -DskipTests package
 * java -Xmx3200m -XX:+UseTransparentHugePages \
 *     -cp cli/target/nearwatch.jar:benchmarks/workload/target/classes:roles/store/target/test-classes \
 *     org.nearwatch.store.ChurnBench EMPTY_FOLDER MINUTES
 * </pre>
 */
public final class ChurnBench {
  private static final int TICK_MILLIS = 20;
  private static final int TICKS_A_MINUTE = 60_000 / TICK_MILLIS;
  private static final int POSTS_A_TICK = 300;
  private static final int LONGEST_LIFE_TICKS = 10 * TICKS_A_MINUTE;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private enum Part {
    ADDS,
    LOOKUPS,
    SWEEPS,
    REMOVES,
    CHECKPOINTS,
    MERGES,
    /** It is given for one question. */
    QUESTIONS
  }

  private interface Task {
    void run() throws IOException;
  }

  private final StoreSizes sizes = StoreSizes.of(Runtime.getRuntime().maxMemory(), 4);
  private final Tidewell workload = new Tidewell(WorkloadOptions.fullSize());
  private final Contents contents = Contents.empty(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Long2ObjectMap<LongList> withdrawals = new Long2ObjectOpenHashMap<>();
  private final long[] nanos = new long[Part.values().length];
  private final Disk disk;
  private long position;
  private long longestOnLoopNanos;
  private long segments;
  private long bytes;
  private int files;

  private ChurnBench(Disk disk) {
    this.disk = disk;
    contents.keepPastFrom(0, sizes.pastBytes());
  }

  public static void main(String[] args) throws IOException {
    try (NodeRuntime runtime =
        new NodeRuntime(Path.of(args[0]), null, Throwable::printStackTrace)) {
      var bench = new ChurnBench(runtime.start(Env::disk));
      for (int tick = 1; tick <= Integer.parseInt(args[1]) * TICKS_A_MINUTE; tick++) {
        bench.play(tick);
        if (tick % (2 * TICKS_A_MINUTE) == 0) {
          bench.report(2 * TICKS_A_MINUTE);
        }
      }
    }
  }

  private void play(int tick) throws IOException {
    add(tick);
    remove(tick);
    if (contents.unwrittenBytes() >= sizes.tailBytes(/* copies= */ 2)) {
      rewrite(Part.CHECKPOINTS, contents.snapshot().rewrite());
    }
    for (Rewrite merge;
        (merge = contents.dueMerge(sizes.largestSegmentBytes(), _ -> false)) != null; ) {
      rewrite(Part.MERGES, merge);
    }
    var question =
        QuestionBench.question(workload.subscription(tick), QuestionBench.mostPrice(tick));
    time(Part.QUESTIONS, () -> new Steps(contents, question).advance(Long.MAX_VALUE));
    segments += contents.files().size();
    bytes += contents.files().stream().mapToLong(SegmentFile::diskBytes).sum();
  }

  private void add(int tick) throws IOException {
    List<byte[]> posts = new ArrayList<>();
    for (long number = position + 1; number <= position + POSTS_A_TICK; number++) {
      int life = 1 + random.nextInt(LONGEST_LIFE_TICKS);
      posts.add(post(number, (long) TICK_MILLIS * (tick + life)));
      if (random.nextBoolean()) {
        long at = (long) tick + random.nextInt(1 + life / 4);
        withdrawals.computeIfAbsent(at, _ -> new LongArrayList()).add(number);
      }
    }
    time(
        Part.ADDS,
        () -> {
          foresee(
              each ->
                  posts.forEach(
                      post -> each.add(Records.idHash(Records.id(post, 0, post.length)))));
          for (byte[] post : posts) {
            contents.add(++position, post);
          }
        });
  }

  private void remove(int tick) throws IOException {
    LongList leaving = new LongArrayList(withdrawals.getOrDefault(tick, LongList.of()));
    withdrawals.remove(tick);
    List<byte[]> ids = leaving.longStream().mapToObj(each -> id(each).getBytes(UTF_8)).toList();
    time(
        Part.LOOKUPS,
        () -> {
          foresee(each -> ids.forEach(each::lookUp));
          for (byte[] id : ids) {
            var _ = contents.lookUpToEdit(id);
          }
        });
    time(
        Part.SWEEPS,
        () -> contents.visitExpired((tick - 1L) * TICK_MILLIS, due -> leaving.add(due.position())));
    time(
        Part.REMOVES,
        () -> {
          foresee(each -> leaving.forEach(each::remove));
          for (long post : leaving) {
            contents.removePost(post, position);
          }
          if (tick % TICKS_A_MINUTE == 0) {
            contents.age();
          }
        });
  }

  private void foresee(Consumer<Foresight> announce) {
    Foresight foresight = contents.foresight();
    announce.accept(foresight);
    foresight.fetch();
  }

  private void rewrite(Part part, Rewrite rewrite) throws IOException {
    time(part, () -> rewrite.write(disk, "segment-" + files++, 0, 0));
    time(Part.REMOVES, () -> contents.replace(rewrite));
    for (SegmentFile source : rewrite.sources()) {
      disk.delete(source.name());
    }
  }

  private void time(Part part, Task task) throws IOException {
    long began = THREADS.getCurrentThreadCpuTime();
    task.run();
    long took = THREADS.getCurrentThreadCpuTime() - began;
    nanos[part.ordinal()] += took;
    if (part.compareTo(Part.CHECKPOINTS) < 0) {
      longestOnLoopNanos = Math.max(longestOnLoopNanos, took);
    }
  }

  private void report(int ticks) {
    for (Part part : Part.values()) {
      double each =
          nanos[part.ordinal()] / 1e3 / ticks / (part == Part.QUESTIONS ? 1 : POSTS_A_TICK);
      System.out.printf(Locale.ROOT, "%s %.2f, ", part.name().toLowerCase(Locale.ROOT), each);
    }
    System.out.printf(
        Locale.ROOT,
        "longest on the loop %d ms; %,d posts, %.1f segments, %d MB%n",
        longestOnLoopNanos / 1_000_000,
        contents.posts(),
        (double) segments / ticks,
        bytes / ticks / 1_000_000);
    Arrays.fill(nanos, 0);
    longestOnLoopNanos = 0;
    segments = 0;
    bytes = 0;
  }

  private static String id(long number) {
    return "listing-" + number;
  }

  private byte[] post(long number, long expiresAtMillis) {
    GeneratedPost post = workload.post(number);
    byte[] words = String.join(" ", Spelling.of(post.words())).getBytes(UTF_8);
    WireWriter body =
        new WireWriter().u8(Records.BODY_HAS_ID).string(id(number)).string(post.text());
    var attributes =
        List.of(
            new PostFacts.Attribute("price", new Value("" + random.nextInt(1000))),
            new PostFacts.Attribute("condition", new Value("\"c" + random.nextInt(4) + "\"")));
    var facts = new PostFacts(false, expiresAtMillis, "2027-01-01T00:00:00.000Z", attributes);
    return Records.post(post.latE7(), post.lonE7(), words, facts, body.toBytes());
  }
}
