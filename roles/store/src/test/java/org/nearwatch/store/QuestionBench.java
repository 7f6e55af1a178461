package org.nearwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.nearwatch.core.geo.Sphere;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.Reach;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;
import org.nearwatch.runtime.NodeRuntime;
import org.nearwatch.storage.Question;
import org.nearwatch.storage.StoredMatch;
import org.nearwatch.store.index.Contents;
import org.nearwatch.store.index.Image;
import org.nearwatch.store.index.Inquiry;
import org.nearwatch.store.index.Rewrite;
import org.nearwatch.store.index.View;
import org.nearwatch.workload.GeneratedPost;
import org.nearwatch.workload.GeneratedSubscription;
import org.nearwatch.workload.Spelling;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;

/**
 * The processor time of a whole question: all four shards of a node, each with five segments and a
 * half full tail. A seventh of the posts are removed. The segments stay in the folder for the next
 * run, and some answers are checked by brute force unless {@code -Dunchecked=true}.
 *
 * <pre>
 * mvn -q -Dquick -DskipTests package
 * java -Xmx10g -cp cli/target/nearwatch.jar:benchmarks/workload/target/classes:roles/store/target/test-classes \\
 *     org.nearwatch.store.QuestionBench FOLDER POSTS [ROUNDS]
 * </pre>
 */
public final class QuestionBench {
  static final Tidewell WORKLOAD = new Tidewell(WorkloadOptions.fullSize());

  private static final int SHARDS = 4;
  private static final int TAIL_POSTS = 30_000;
  private static final int[] SEGMENT_ENDS = {60, 76, 92, 96, 100};
  private static final int ASKS = 10_000;
  private static final int CHECKED = 20;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final StoreSizes sizes = StoreSizes.of(4L << 30, SHARDS);
  private final Disk disk;
  private final int saved;
  private final int posts;
  private final List<Contents> shards;

  private QuestionBench(Disk disk, int saved) {
    this.disk = disk;
    this.saved = saved;
    posts = saved + SHARDS * TAIL_POSTS;
    shards = IntStream.range(0, SHARDS).parallel().mapToObj(this::shard).toList();
  }

  public static void main(String[] args) throws IOException {
    try (NodeRuntime runtime =
        new NodeRuntime(Path.of(args[0]), null, Throwable::printStackTrace)) {
      var bench = new QuestionBench(runtime.start(Env::disk), Integer.parseInt(args[1]));
      bench.ask(args.length > 2 ? Integer.parseInt(args[2]) : 3);
    }
  }

  private Contents shard(int shard) {
    try {
      String name = "image-" + shard;
      if (!disk.list().contains(name)) {
        WireWriter out = new WireWriter();
        fill(shard).write(out);
        disk.writeAtomically(name, out.array(), out.size());
      }
      Contents contents =
          Contents.open(shard, Image.read(new WireReader(disk.readAll(name))), disk);
      for (long position = saved + 1L; position <= posts; position++) {
        if (position % SHARDS == shard) {
          contents.add(position, post(position));
        }
      }
      contents.keepPastFrom(posts, sizes.pastBytes());
      return contents;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Image fill(int shard) throws IOException {
    Contents contents = Contents.empty(shard);
    long position = 0;
    for (int percent : SEGMENT_ENDS) {
      while (position < (long) saved * percent / 100) {
        if (++position % SHARDS == shard) {
          contents.addBeside(position, post(position));
          if (isRemoved(position)) {
            contents.removePost(position, position);
          }
        }
      }
      Rewrite rewrite = contents.snapshot().rewrite();
      rewrite.write(disk, "segment-" + shard + "-" + percent, 0, 0);
      contents.replace(rewrite);
    }
    return contents.snapshot().image();
  }

  private boolean isRemoved(long position) {
    return position <= saved && position % 7 == 0;
  }

  private static int price(long position) {
    return new SplittableRandom(position).nextInt(1000);
  }

  static byte[] post(long position) {
    GeneratedPost post = WORKLOAD.post(position);
    byte[] words = String.join(" ", Spelling.of(post.words())).getBytes(UTF_8);
    WireWriter body =
        new WireWriter().u8(Records.BODY_HAS_ID).string("listing-" + position).string(post.text());
    var price = new PostFacts.Attribute("price", new Value("" + price(position)));
    var facts = new PostFacts(false, Long.MAX_VALUE / 2, "", List.of(price));
    return Records.post(post.latE7(), post.lonE7(), words, facts, body.toBytes());
  }

  private void ask(int rounds) throws IOException {
    for (int round = 0; round < rounds; round++) {
      int first = round * ASKS;
      List<View> apart = shards.stream().map(Contents::view).toList();
      List<View> joint = List.of(new View(apart));
      boolean checks = round == 0 && !Boolean.getBoolean("unchecked");
      time("anywhere", i -> WORKLOAD.subscription(first + i), joint, checks);
      time("a crowd", i -> WORKLOAD.surgeSubscription(first + i), joint, checks);
      if (round == rounds - 1) {
        time("anywhere, apart", i -> WORKLOAD.subscription(i), apart, /* checks= */ false);
        time("a crowd, apart", i -> WORKLOAD.surgeSubscription(i), apart, /* checks= */ false);
      }
      apart.forEach(View::close);
    }
  }

  /** A third have a filter, which three posts in ten pass. */
  static int mostPrice(int number) {
    return number % 3 == 0 ? 300 : 1000;
  }

  static Question question(GeneratedSubscription made, int mostPrice) {
    Where where = new Where();
    if (mostPrice < 1000) {
      where.between("price", null, new Value("" + mostPrice));
    }
    byte[] words = String.join("\n", made.keywords()).getBytes(UTF_8);
    var facts =
        new SubscribeFacts(
            1,
            true,
            Double.POSITIVE_INFINITY,
            made.keywords().size(),
            new int[0],
            new byte[0],
            where.toBytes());
    byte[] record =
        Records.subscribe(made.latE7(), made.lonE7(), made.k(), words, facts, new byte[0]);
    return new Question(record, 0, Reach.EVERYWHERE, made.k() + SubscribeFacts.sparesFor(made.k()));
  }

  private void time(
      String what, IntFunction<GeneratedSubscription> asker, List<View> views, boolean checks)
      throws IOException {
    List<Question> questions =
        IntStream.range(0, ASKS).mapToObj(i -> question(asker.apply(i), mostPrice(i))).toList();
    long[] nanos = new long[ASKS];
    List<List<StoredMatch>> answers = new ArrayList<>();
    for (int i = 0; i < ASKS; i++) {
      long began = THREADS.getCurrentThreadCpuTime();
      List<StoredMatch> found = nearest(questions.get(i), views);
      nanos[i] = THREADS.getCurrentThreadCpuTime() - began;
      if (checks && i < CHECKED) {
        answers.add(found);
      }
    }
    Arrays.sort(nanos);
    System.out.printf(
        Locale.ROOT,
        "%s: mean %.1f us, p50 %.1f, p99 %.1f%n",
        what,
        Arrays.stream(nanos).sum() / 1e3 / ASKS,
        nanos[ASKS / 2] / 1e3,
        nanos[ASKS * 99 / 100] / 1e3);
    if (checks) {
      check(asker, questions, answers);
    }
  }

  /** Apart, each shard is asked for its share. The second ask of one in 20 is left out. */
  private static List<StoredMatch> nearest(Question question, List<View> views) throws IOException {
    double mean = (double) question.count() / views.size();
    int share = Math.min(question.count(), (int) (mean + 2.2 * Math.sqrt(mean) + 1.6));
    Question part = new Question(question.subscribe(), 0, question.reach(), share);
    List<StoredMatch> all = new ArrayList<>();
    for (View view : views) {
      Inquiry inquiry = new Inquiry(part, view);
      var _ = inquiry.advance(view, Long.MAX_VALUE);
      all.addAll(inquiry.matches());
    }
    return all;
  }

  private void check(
      IntFunction<GeneratedSubscription> asker,
      List<Question> questions,
      List<List<StoredMatch>> answers) {
    record Hit(int question, double rank, long position) {}
    List<GeneratedSubscription> askers = IntStream.range(0, CHECKED).mapToObj(asker).toList();
    List<Hit> hits =
        IntStream.rangeClosed(1, posts)
            .parallel()
            .filter(position -> !isRemoved(position))
            .boxed()
            .<Hit>mapMulti(
                (position, out) -> {
                  GeneratedPost post = WORKLOAD.post(position);
                  for (int i = 0; i < CHECKED; i++) {
                    GeneratedSubscription made = askers.get(i);
                    if (mentions(post, made) && price(position) <= mostPrice(i)) {
                      double rank =
                          Sphere.rank(made.latE7(), made.lonE7(), post.latE7(), post.lonE7());
                      out.accept(new Hit(i, rank, position));
                    }
                  }
                })
            .sorted(Comparator.comparingDouble(Hit::rank).thenComparingLong(Hit::position))
            .toList();
    for (int i = 0; i < CHECKED; i++) {
      int number = i;
      List<Long> right =
          hits.stream()
              .filter(hit -> hit.question() == number)
              .limit(questions.get(i).count())
              .map(Hit::position)
              .toList();
      if (!answers.get(i).stream().map(StoredMatch::position).toList().equals(right)) {
        throw new AssertionError("question " + i + " got " + answers.get(i) + ", not " + right);
      }
    }
  }

  private static boolean mentions(GeneratedPost post, GeneratedSubscription made) {
    for (int[] keyword : made.phrases()) {
      for (int word : post.words()) {
        if (word == keyword[0]) {
          return true;
        }
      }
    }
    return false;
  }
}
