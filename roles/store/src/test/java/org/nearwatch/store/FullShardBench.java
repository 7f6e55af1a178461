package org.nearwatch.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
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

/**
 * What a wake costs one of the four shards of the full {@code market}: 25 million posts in 16
 * segments and a tail. The segments take 7 GB, and stay in the folder for the next run. Each line
 * ends with a hash of its answers, which no change may alter.
 *
 * <pre>
 * mvn -q -Dquick -DskipTests package
 * java -Xmx24g -cp cli/target/nearwatch.jar:benchmarks/workload/target/classes:roles/store/target/test-classes \\
 *     org.nearwatch.store.FullShardBench FOLDER [ROUNDS]
 * </pre>
 */
public final class FullShardBench {
  private static final int SHARDS = 4;

  /** In thousands of posts. */
  private static final int[] SEGMENTS = {
    2400, 2400, 2400, 2400, 2000, 2000, 2000, 2000, 2000, 2000, 1300, 700, 700, 170, 170, 170
  };

  private static final int TAIL_POSTS = 85_000;
  private static final int ASKS = 20_000;
  private static final int SLEEPERS = 1_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Contents contents;
  private final long end;

  private FullShardBench(Disk disk) throws IOException {
    List<Image.Part> parts =
        IntStream.range(0, SEGMENTS.length).parallel().mapToObj(i -> part(disk, i)).toList();
    long saved = start(SEGMENTS.length);
    contents = Contents.open(0, new Image(saved, 0, new long[0], parts, 1), disk);
    end = saved + TAIL_POSTS;
    for (long position = saved + 1; position <= end; position++) {
      contents.add(position, QuestionBench.post(position));
    }
  }

  public static void main(String[] args) throws IOException {
    try (NodeRuntime runtime =
        new NodeRuntime(Path.of(args[0]), null, Throwable::printStackTrace)) {
      new FullShardBench(runtime.start(Env::disk))
          .ask(args.length > 1 ? Integer.parseInt(args[1]) : 3);
    }
  }

  private static long start(int segment) {
    return 1000L * Arrays.stream(SEGMENTS, 0, segment).sum();
  }

  private static Image.Part part(Disk disk, int segment) {
    try {
      String name = "image-" + segment;
      if (!disk.list().contains(name)) {
        Contents own = Contents.empty(0);
        for (long position = start(segment) + 1; position <= start(segment + 1); position++) {
          own.addBeside(position, QuestionBench.post(position));
          if (position % 7 == 0) {
            own.removePost(position, position);
          }
        }
        Rewrite rewrite = own.snapshot().rewrite();
        rewrite.write(disk, "segment-" + segment, 0, 0);
        own.replace(rewrite);
        WireWriter out = new WireWriter();
        own.snapshot().image().write(out);
        disk.writeAtomically(name, out.array(), out.size());
        own.close();
      }
      return Image.read(new WireReader(disk.readAll(name))).parts().getFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void ask(int rounds) throws IOException {
    List<Question> all = IntStream.range(0, SLEEPERS).mapToObj(FullShardBench::share).toList();
    List<Question> byPlace =
        all.stream().sorted(Comparator.comparingLong(FullShardBench::curve)).toList();
    for (int round = 0; round < rounds; round++) {
      int from = round * 7 * ASKS % (SLEEPERS - ASKS);
      List<Question> some = all.subList(from, from + ASKS);
      time("in any order", some);
      time("neighbours together", byPlace.subList(from, from + ASKS));
      time(
          "only the newest posts",
          some.stream()
              .map(each -> new Question(each.subscribe(), end - 2000, each.reach(), each.count()))
              .toList());
    }
  }

  private static long curve(Question question) {
    long lat = Records.latE7(question.subscribe(), 0) + 900_000_000L;
    long lon = Records.lonE7(question.subscribe(), 0) + 1_800_000_000L;
    return Long.expand(lat, 0x2aaaaaaaaaaaaaaaL) | Long.expand(lon, 0x5555555555555555L);
  }

  /** What one shard is asked, as {@code ShardAnswers} has it. */
  private static Question share(int sleeper) {
    Question whole =
        QuestionBench.question(
            QuestionBench.WORKLOAD.subscription(sleeper), QuestionBench.mostPrice(sleeper));
    double mean = (double) whole.count() / SHARDS;
    int share = Math.min(whole.count(), (int) (mean + 2.2 * Math.sqrt(mean) + 1.6));
    return new Question(whole.subscribe(), 0, whole.reach(), share);
  }

  private void time(String what, List<Question> questions) throws IOException {
    long hash = 0;
    long wall = System.nanoTime();
    long began = THREADS.getCurrentThreadCpuTime();
    try (View view = contents.view()) {
      for (Question question : questions) {
        Inquiry inquiry = new Inquiry(question, view);
        var _ = inquiry.advance(view, Long.MAX_VALUE);
        for (StoredMatch match : inquiry.matches()) {
          hash = 31 * hash + match.position();
        }
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %.1f us of processor, %.1f of the clock, %016x%n",
        what,
        (THREADS.getCurrentThreadCpuTime() - began) / 1e3 / questions.size(),
        (System.nanoTime() - wall) / 1e3 / questions.size(),
        hash);
  }
}
