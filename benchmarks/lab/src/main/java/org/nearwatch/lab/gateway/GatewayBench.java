package org.nearwatch.lab.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.feed.Outcome;
import org.nearwatch.gateway.Seal;
import org.nearwatch.gateway.json.Answers;
import org.nearwatch.gateway.json.BatchParser;
import org.nearwatch.gateway.json.Events;
import org.nearwatch.gateway.json.JsonOut;
import org.nearwatch.gateway.json.Line;
import org.nearwatch.gateway.json.Op;
import org.nearwatch.gateway.json.Results;
import org.nearwatch.gateway.json.WatchRequest;
import org.nearwatch.gateway.json.WriteParser;
import org.nearwatch.words.Words;
import org.nearwatch.workload.BatchLines;
import org.nearwatch.workload.Tidewell;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch bench gateway}. Rates are for the thread's own processor time. */
@Command(
    name = "gateway",
    description = "Time parsing, word splitting and rendering on one core, without sockets.")
public final class GatewayBench implements Callable<Integer> {
  /** As many as the largest batch has lines. */
  private static final int ITEMS = 10_000;

  /** An odd number, so that one of them is the median. */
  private static final int ROUNDS = 5;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Handles its items, and returns how many bytes it made. */
  private interface Pass {
    long run() throws IOException;
  }

  @Mixin WorkloadOptions workload;
  @Spec CommandSpec spec;

  @Option(names = "--round-ms", description = "The length of each of a stage's five rounds (400).")
  long roundMillis = 400;

  private final Seal seal = new Seal(new byte[32]);
  private final WriteParser parser = new WriteParser(new SplittableRandom(1), () -> seal);
  private final JsonOut out = new JsonOut();

  @Override
  public Integer call() throws IOException {
    var tidewell = new Tidewell(workload);
    var posts = new BatchLines("bench-", ITEMS);
    var subscribes = new BatchLines("bench-", ITEMS);
    for (int n = 0; n < ITEMS; n++) {
      posts.post(tidewell.post(n));
      subscribes.subscribe(tidewell.subscription(n));
    }
    print("%-44s %11s %23s %11s%n", "stage", "median /s", "range of five", "bytes each");
    time("post lines: parse, encode, answer", () -> answerAll(parse(posts)));
    time("subscribe lines: parse, encode, seal, answer", () -> answerAll(parse(subscribes)));
    List<String> lines = posts.toString().lines().toList();
    List<byte[]> typed = lines.stream().map(GatewayBench::asSellersType).toList();
    time("the same posts with models and hyphens", () -> answerAll(parse(typed)));
    timeTrees(lines.stream().map(line -> line.getBytes(UTF_8)).toList());
    timeWords(lines);
    timeStreams(parse(posts), parse(subscribes));
    timeSurge(tidewell, 100);
    timeSurge(tidewell, 1000);
    return 0;
  }

  private void timeSurge(Tidewell tidewell, int width) throws IOException {
    var surge =
        new SurgeForms(tidewell, width, seal, line -> parse(line).getFirst().write().record());
    Events deltas = surge.events(false);
    Events compact = surge.events(true);
    String stream = "a surge's results, " + width + " a stream: ";
    time(stream + "deltas", surge.results(), () -> surge.render(deltas, null));
    try (var gzip = new Deflater(Deflater.BEST_SPEED)) {
      time(stream + "gzip", surge.results(), () -> surge.render(deltas, gzip));
    }
    time(stream + "compact", surge.results(), () -> surge.render(compact, null));
  }

  private List<Line.Good> parse(BatchLines lines) {
    var batch = new BatchParser(parser, _ -> {});
    batch.accept(lines.array(), 0, lines.size());
    return batch.finish().stream().map(Line.Good.class::cast).toList();
  }

  private List<Line.Good> parse(List<byte[]> lines) {
    return lines.stream().map(line -> parser.parse(null, line, 0, line.length)).toList();
  }

  /** The generated words are all plain. This adds two that are not to each post, and each forty. */
  private static byte[] asSellersType(String line) {
    return line.replaceAll("\"text\":\"", "$0Pixel8 e-bike ")
        .replaceAll("(?:[^ ]++ ){40}", "$0Wi-Fi 256GB ")
        .getBytes(UTF_8);
  }

  /** Returns the bytes of the records. */
  private long answerAll(List<Line.Good> lines) {
    long bytes = 0;
    out.clear();
    for (Line.Good line : lines) {
      byte[] record = line.write().record();
      bytes += record.length;
      SubscriptionKey key = line.op() == Op.SUBSCRIBE ? Records.key(record, 0, bytes) : null;
      var outcome = new Outcome(Outcome.Status.STORED, bytes, key);
      Answers.receipt(out, line.op(), Answers.id(line, outcome, seal), outcome);
    }
    return bytes;
  }

  /** The plain rival: only into a tree and out again, with no checks, words or hashes. */
  private void timeTrees(List<byte[]> lines) throws IOException {
    var mapper = new ObjectMapper();
    time(
        "post lines: to a JSON tree and back, no more",
        () -> {
          long bytes = 0;
          for (byte[] line : lines) {
            bytes += mapper.writeValueAsBytes(mapper.readTree(line)).length;
          }
          return bytes;
        });
  }

  private void timeWords(List<String> lines) throws IOException {
    var mapper = new ObjectMapper();
    List<String> texts = new ArrayList<>();
    for (String line : lines) {
      texts.add(mapper.readTree(line).get("text").asText());
    }
    timeWords("texts: ASCII", texts, false);
    timeWords("texts: the same through ICU", texts, true);
    timeWords("texts: French", List.of("Vélo d’enfant à vendre, très bon état"), false);
    timeWords("texts: Russian", List.of("Продам детский велосипед в хорошем состоянии"), false);
    timeWords("texts: Japanese", List.of("子供用の中古自転車です。状態は良好です"), false);
    timeWords("texts: Thai", List.of("ขายจักรยานเด็กมือสองสภาพดี"), false);
  }

  private void timeWords(String stage, List<String> texts, boolean throughIcu) throws IOException {
    var words = new Words();
    time(
        stage,
        () -> {
          long bytes = 0;
          for (int n = 0; n < ITEMS; n++) {
            String text = texts.get(n % texts.size());
            words.clear();
            boolean any = throughIcu ? words.addFieldThroughIcu(text) : words.addField(text);
            bytes += any ? words.length() : 0;
          }
          return bytes;
        });
  }

  private void timeStreams(List<Line.Good> posts, List<Line.Good> subscribes) throws IOException {
    List<String> ids =
        IntStream.range(0, ITEMS)
            .mapToObj(n -> seal.idOf(Records.key(subscribes.get(n).write().record(), 0, n + 1)))
            .toList();
    var request = new WatchRequest(ids, 0, true);
    time("ids opened for a watch", () -> 44L * new Events(request, seal).keys().size());
    var deltas = new Events(request, seal);
    var wholes = new Events(new WatchRequest(ids, 0, false), seal);
    time("delta events: each post new", () -> render(deltas, posts, 1, 1));
    time("delta events: each post in ten results", () -> render(deltas, posts, 1, 10));
    time("whole events of ten matches, one new", () -> render(wholes, posts, 10, 1));
  }

  /** Each event ranks ten posts and shows some; every so many events, a new post arrives. */
  private long render(Events events, List<Line.Good> records, int shown, int eventsPerPost) {
    var results = new Results();
    var order = new long[10];
    List<SharedPost> posts = new ArrayList<>();
    long bytes = 0;
    for (int n = 0; n < ITEMS; n++) {
      long position = 1_000_000_000L + n;
      if (n % eventsPerPost == 0) {
        posts.add(new SharedPost(position, records.get(n).write().record()));
        Arrays.fill(order, position);
      }
      List<SharedPost> matches = posts.subList(Math.max(0, posts.size() - shown), posts.size());
      events.result(out.clear(), results, n, position, order, matches);
      bytes += out.size();
    }
    return bytes;
  }

  private void time(String stage, Pass pass) throws IOException {
    time(stage, ITEMS, pass);
  }

  /** Two rounds before the five that count warm the compiler. */
  private void time(String stage, int itemsAPass, Pass pass) throws IOException {
    var rates = new double[ROUNDS];
    long bytes = 0;
    for (int round = -2; round < ROUNDS; round++) {
      long start = THREADS.getCurrentThreadCpuTime();
      long items = 0;
      long nanos;
      do {
        bytes = pass.run();
        items += itemsAPass;
        nanos = THREADS.getCurrentThreadCpuTime() - start;
      } while (nanos < roundMillis * 1_000_000);
      rates[Math.max(0, round)] = items * 1e9 / nanos;
    }
    Arrays.sort(rates);
    print(
        "%-44s %,11.0f %,11.0f %,11.0f %11d%n",
        stage, rates[ROUNDS / 2], rates[0], rates[ROUNDS - 1], bytes / itemsAPass);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void print(String format, Object... values) {
    PrintWriter console = spec.commandLine().getOut();
    console.printf(format, values).flush();
  }
}
