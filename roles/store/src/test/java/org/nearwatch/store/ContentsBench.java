package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.storage.Match;
import org.nearwatch.storage.Question;
import org.nearwatch.store.index.BlockCache;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.workload.Post;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Subscription;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WordingOptions;
import org.nearwatch.workload.WorkloadOptions;

/**
 * Times one shard on a real disk and one thread: it is filled, and then each post comes with the
 * removal of another. Checkpoints and merges are made in line, and timed apart.
 *
 * <pre>
 * mvn -q -Dquick -DskipTests package
 * java -Xmx4g -cp cli/target/nearwatch.jar:benchmarks/workload/target/classes:roles/store/target/test-classes \
 *     org.nearwatch.store.ContentsBench EMPTY_FOLDER short|listings POSTS CACHE_MIB
 * </pre>
 */
public final class ContentsBench {
  private static final int ASKS = 20_000;

  private interface Task {
    void run(int i) throws IOException;
  }

  private final StoreSizes sizes = StoreSizes.of(Runtime.getRuntime().maxMemory(), 8);
  private final Contents contents = Contents.empty(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Disk disk;
  private final BlockCache cache;
  private final Tidewell workload;
  private final long[] live;
  private long position;
  private long loopNanos;
  private long choreNanos;
  private int files;

  private ContentsBench(Disk disk, String[] args) {
    this.disk = disk;
    WorkloadOptions options = WorkloadOptions.fullSize();
    if (args[1].equals("listings")) {
      options.wording.shape = WordingOptions.Shape.LISTINGS;
    }
    workload = new Tidewell(options);
    live = new long[Integer.parseInt(args[2])];
    cache = new BlockCache(Long.parseLong(args[3]) << 20);
  }

  public static void main(String[] args) throws IOException {
    try (NodeRuntime runtime =
        new NodeRuntime(Path.of(args[0]), null, Throwable::printStackTrace)) {
      ContentsBench bench = new ContentsBench(runtime.start(Env::disk), args);
      bench.write("filling", /* removing= */ false);
      bench.write("churning", /* removing= */ true);
      bench.ask();
    }
  }

  private void write(String what, boolean removing) throws IOException {
    loopNanos = 0;
    choreNanos = 0;
    for (int i = 0; i < live.length; i++) {
      byte[] record = post(++position);
      int slot = removing ? random.nextInt(live.length) : i;
      long began = System.nanoTime();
      if (removing) {
        contents.removePost(live[slot]);
      }
      contents.add(position, record);
      live[slot] = position;
      loopNanos += System.nanoTime() - began;
      if (removing && i % (live.length / 4) == 0) {
        contents.age();
      }
      if (contents.unwrittenBytes() >= sizes.tailBytes()) {
        checkpoint();
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %.1f us a post on the loop, %.1f in chores; %d segments, %d bytes a live post%n",
        what,
        loopNanos / 1e3 / live.length,
        choreNanos / 1e3 / live.length,
        contents.files().size(),
        contents.files().stream().mapToLong(SegmentFile::diskBytes).sum() / live.length);
  }

  private void checkpoint() throws IOException {
    long began = System.nanoTime();
    for (Rewrite next = contents.snapshot().rewrite();
        next != null;
        next = contents.dueMerge(sizes.largestSegmentBytes(), 0)) {
      next.write(disk, "segment-" + files++, 0, 0, cache);
      contents.replace(next);
      for (SegmentFile source : next.sources()) {
        disk.delete(source.name());
      }
    }
    choreNanos += System.nanoTime() - began;
  }

  private void ask() throws IOException {
    Question[] open = new Question[ASKS];
    Arrays.setAll(open, this::question);
    Question[] bounded = new Question[ASKS];
    Task nearest =
        i -> {
          List<Match> found = contents.nearest(open[i]);
          // One of eight shards has an eighth of the posts in a circle.
          Reach reach =
              found.size() < open[i].count()
                  ? Reach.EVERYWHERE
                  : Reach.through(found.get(found.size() / 8).rank());
          bounded[i] = new Question(open[i].subscribe(), 0, reach, open[i].count());
        };
    for (int round = 0; round < 2; round++) {
      time("nearest, everywhere", nearest);
      time("nearest, an eighth of a circle", i -> contents.nearest(bounded[i]));
      time("body", _ -> contents.body(live[random.nextInt(live.length)]));
      time("id", _ -> contents.lookUp(id(live[random.nextInt(live.length)]).getBytes(UTF_8)));
    }
  }

  private static void time(String what, Task task) throws IOException {
    long[] nanos = new long[ASKS];
    for (int i = 0; i < ASKS; i++) {
      long began = System.nanoTime();
      task.run(i);
      nanos[i] = System.nanoTime() - began;
    }
    Arrays.sort(nanos);
    System.out.printf(
        Locale.ROOT,
        "%s: mean %.1f us, p99 %.1f%n",
        what,
        Arrays.stream(nanos).sum() / 1e3 / ASKS,
        nanos[ASKS * 99 / 100] / 1e3);
  }

  private static String id(long position) {
    return "listing-%012d".formatted(position);
  }

  private byte[] post(long number) {
    Post post = workload.post(number);
    byte[] words = String.join(" ", Spelling.of(post.words())).getBytes(UTF_8);
    WireWriter body =
        new WireWriter().u8(Records.BODY_HAS_ID).string(id(number)).string(post.text());
    return Records.post(post.latE7(), post.lonE7(), words, body.toBytes());
  }

  private Question question(int number) {
    Subscription made = workload.subscription(number);
    byte[] words = String.join("\n", made.keywords()).getBytes(UTF_8);
    byte[] record = Records.subscribe(made.latE7(), made.lonE7(), made.k(), words, new byte[0]);
    return new Question(record, 0, Reach.EVERYWHERE, made.k() + SubscribeFacts.sparesFor(made.k()));
  }
}
