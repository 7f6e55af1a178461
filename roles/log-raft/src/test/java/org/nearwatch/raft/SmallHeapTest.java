package org.nearwatch.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.record.Records;
import org.nearwatch.feed.FeedWriter;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;

/** Log nodes of 128 MiB, and more gateways' worth of long posts at once than that would hold. */
class SmallHeapTest {
  private static final int WRITERS = 16;
  private static final int BATCHES_AT_ONCE = 8;
  private static final int FLOOD_POSTS = 4000;

  @TempDir Path root;

  private final Random random = new Random(1);
  private final AtomicLong stored = new AtomicLong();

  @Test
  void aFloodOfLongPostsEndsNoNode() throws IOException {
    try (RealLog log = new RealLog(root)) {
      for (int node = 0; node < 3; node++) {
        log.spawn(
            node,
            List.of(),
            List.of(
                "-Xmx128m",
                "-XX:+UseG1GC",
                "-XX:TieredStopAtLevel=1",
                "-XX:+ExitOnOutOfMemoryError"));
      }
      // So many that the table of retry keys takes its full size.
      for (int batch = 0; batch < 4; batch++) {
        log.write(10_000);
      }
      List<FeedWriter> writers =
          log.onClient(env -> Stream.generate(() -> flood(env, log)).limit(WRITERS).toList());
      log.await("the flood", () -> stored.get() >= FLOOD_POSTS || !allLive(log));
      log.onClient(
          _ -> {
            writers.forEach(FeedWriter::close);
            return writers;
          });

      assertThat(allLive(log)).as("all nodes live").isTrue();
      log.write(1);
      log.awaitReady(0, 1, 2);
    }
  }

  private static boolean allLive(RealLog log) {
    return IntStream.range(0, 3).allMatch(node -> log.process(node).isAlive());
  }

  /** Their bodies cannot be packed. */
  private List<Write> longPosts() {
    return Stream.generate(() -> new byte[15_000])
        .limit(35)
        .map(
            body -> {
              random.nextBytes(body);
              return new Write(
                  Records.post(0, 0, "word".getBytes(UTF_8), body), Arrays.copyOf(body, 16));
            })
        .toList();
  }

  private FeedWriter flood(Env env, RealLog log) {
    FeedWriter writer = new FeedWriter(env, log.spec.logAddresses());
    for (int batch = 0; batch < BATCHES_AT_ONCE; batch++) {
      send(writer);
    }
    return writer;
  }

  private void send(FeedWriter writer) {
    writer.appendAdmitted(
        longPosts(),
        null,
        outcomes -> {
          if (stored.addAndGet(outcomes.stream().filter(Outcome::isInFeed).count()) < FLOOD_POSTS) {
            send(writer);
          }
        });
  }
}
