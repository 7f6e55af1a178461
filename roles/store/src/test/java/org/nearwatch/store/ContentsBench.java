package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.SegmentFile;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WordingOptions;
import org.nearwatch.workload.WorkloadOptions;

/**
 * The processor time of one shard, on a real disk and one thread: it is filled, and then each post
 * comes with the removal of another. Checkpoints and merges are made in line, and timed apart.
 *
 * <pre>
 * mvn -q -Dquick -DskipTests package
 * java -Xmx4g -cp cli/target/nearwatch.jar:benchmarks/workload/target/classes:roles/store/target/test-classes \
 *     org.nearwatch.store.ContentsBench EMPTY_FOLDER short|listings POSTS
 * </pre>
 */
public final class ContentsBench {
  private static final int ASKS = 20_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private interface Task {
    void run(int i) throws IOException;
  }

  private final StoreSizes sizes = StoreSizes.of(Runtime.getRuntime().maxMemory(), 8);
  private final Contents contents = Contents.empty(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Disk disk;
  private final Tidewell workload;
  private final long[] live;
  private long position;
  private long loopNanos;
  private long choreNanos;
  private int files;
  private long pauses;

  private ContentsBench(Disk disk, String[] args) {
    this.disk = disk;
    WorkloadOptions options = WorkloadOptions.fullSize();
    if (args[1].equals("listings")) {
      options.wording.shape = WordingOptions.Shape.LISTINGS;
    }
    workload = new Tidewell(options);
    live = new long[Integer.parseInt(args[2])];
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
      long began = cpuNanos();
      if (removing) {
        contents.removePost(live[slot], position);
      }
      contents.add(position, record);
      live[slot] = position;
      loopNanos += cpuNanos() - began;
      if (removing && i % (live.length / 4) == 0) {
        contents.age();
      }
      if (contents.unwrittenBytes() >= sizes.tailBytes(/* copies= */ 2)) {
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
    long began = cpuNanos();
    for (Rewrite next = contents.snapshot().rewrite();
        next != null;
        next = contents.dueMerge(sizes.largestSegmentBytes(), _ -> false)) {
      next.write(disk, "segment-" + files++, 0, 0);
      contents.replace(next);
      for (SegmentFile source : next.sources()) {
        disk.delete(source.name());
      }
    }
    choreNanos += cpuNanos() - began;
  }

  private void ask() throws IOException {
    Question[] open = new Question[ASKS];
    Arrays.setAll(open, i -> question(i, new Where(), /* forbidden= */ false));
    Question[] bounded = new Question[ASKS];
    Task nearest =
        i -> {
          List<StoredMatch> found = nearest(open[i]);
          // One of eight shards has an eighth of the posts in a circle.
          Reach reach =
              found.size() < open[i].count()
                  ? Reach.EVERYWHERE
                  : Reach.through(found.get(found.size() / 8).rank());
          bounded[i] = new Question(open[i].subscribe(), 0, reach, open[i].count());
        };
    for (int round = 0; round < 2; round++) {
      time("nearest, everywhere", nearest);
      time("nearest, an eighth of a circle", i -> nearest(bounded[i]));
      for (int passing : new int[] {2000, 10, 1}) {
        Where where = new Where().between("price", null, new Value("" + (passing - 1)));
        time(passing + " in 10,000 pass", where, /* forbidden= */ false);
      }
      time(
          "a rare name",
          new Where().anyOf("size-1", List.of(new Value("1"))),
          /* forbidden= */ false);
      time("none passes", new Where(), /* forbidden= */ true);
      time("body", _ -> contents.body(live[random.nextInt(live.length)]));
      time("id", _ -> contents.lookUp(id(live[random.nextInt(live.length)]).getBytes(UTF_8)));
    }
  }

  private void time(String what, Where where, boolean forbidden) throws IOException {
    Question[] questions = new Question[ASKS / 100];
    Arrays.setAll(questions, i -> question(i, where, forbidden));
    time("nearest, " + what, questions.length, i -> nearest(questions[i]));
  }

  private void time(String what, Task task) throws IOException {
    time(what, ASKS, task);
  }

  private void time(String what, int asks, Task task) throws IOException {
    long[] nanos = new long[asks];
    int costly = 0;
    pauses = 0;
    for (int i = 0; i < asks; i++) {
      long paused = pauses;
      long began = cpuNanos();
      task.run(i);
      nanos[i] = cpuNanos() - began;
      costly += pauses > paused ? 1 : 0;
    }
    Arrays.sort(nanos);
    System.out.printf(
        Locale.ROOT,
        "%s: mean %.1f us, p99 %.1f; %.1f%% take over one step, %.2f on average%n",
        what,
        Arrays.stream(nanos).sum() / 1e3 / asks,
        nanos[asks * 99 / 100] / 1e3,
        100.0 * costly / asks,
        1 + (double) pauses / asks);
  }

  private static long cpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  private static String id(long position) {
    return "listing-%012d".formatted(position);
  }

  private byte[] post(long number) {
    GeneratedPost post = workload.post(number);
    byte[] words = String.join(" ", Spelling.of(post.words())).getBytes(UTF_8);
    WireWriter body =
        new WireWriter().u8(Records.BODY_HAS_ID).string(id(number)).string(post.text());
    var attributes =
        List.of(
            new PostFacts.Attribute("price", new Value("" + random.nextInt(10_000))),
            new PostFacts.Attribute("condition", new Value("\"c" + random.nextInt(4) + "\"")),
            new PostFacts.Attribute(
                "size-" + random.nextInt(40), new Value("" + random.nextInt(10))));
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    return Records.post(post.latE7(), post.lonE7(), words, facts, body.toBytes());
  }

  private Question question(int number, Where where, boolean forbidden) {
    GeneratedSubscription made = workload.subscription(number);
    String keywords = String.join("\n", made.keywords());
    byte[] words = (forbidden ? keywords + "\n" + keywords : keywords).getBytes(UTF_8);
    var facts =
        new SubscribeFacts(
            1,
            false,
            Double.POSITIVE_INFINITY,
            made.keywords().size(),
            new int[0],
            new byte[0],
            where.toBytes());
    byte[] record =
        Records.subscribe(made.latE7(), made.lonE7(), made.k(), words, facts, new byte[0]);
    return new Question(record, 0, Reach.EVERYWHERE, made.k() + SubscribeFacts.sparesFor(made.k()));
  }

  private List<StoredMatch> nearest(Question question) throws IOException {
    Steps inquiry = new Steps(contents, question);
    for (long effort = 1 << 20; !inquiry.advance(effort); ) {
      pauses++;
    }
    return inquiry.matches();
  }
}
