package org.nearwatch.gateway.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.gateway.share.Pipeline.Poster;

/** An overload ends soon after its cause, also in a client that queues for its connections. */
class BurstSharesTest {
  private static final int CAPACITY = 50_000;
  private static final int CONNECTIONS = 256;

  private record Batch(long dueMillis, int count) {}

  private final Pipeline pipeline = new Pipeline(2);
  private final Poster posts = pipeline.poster(60, 1000.0 / CAPACITY);
  private final ArrayDeque<Batch> queued = new ArrayDeque<>();
  private int aSecond = CAPACITY / 5;
  private int open;
  private long worstMillis;

  @ParameterizedTest
  @CsvSource({
    "true, 1.8",
    "false, 1.8",
    "true, 3",
    "false, 3",
    "true, 1.5",
    "false, 1.5",
    "true, 1.2",
    "false, 1.2"
  })
  void postsAreFreshFourSecondsAfterABurstThatKeptTheNodesBusy(boolean hasKey, double capacities) {
    if (!hasKey) {
      posts.withoutKey();
    }
    pipeline.loop.every(
        10,
        () -> {
          queued.add(new Batch(pipeline.loop.nowMillis(), aSecond / 100));
          sendQueued();
        });
    pipeline.run(10);
    posts.forget();

    aSecond = (int) (capacities * CAPACITY);
    pipeline.run(30);
    double usedMillis = posts.usedMillis;
    aSecond = CAPACITY / 5;
    pipeline.run(4);
    worstMillis = 0;
    posts.refused = 0;
    pipeline.run(5);

    assertThat(usedMillis).as("of the burst's 30 s").isGreaterThan(0.98 * 30_000);
    assertThat(worstMillis).isLessThan(1000);
    assertThat(posts.refused).isZero();
  }

  /** A batch that is refused is dropped. */
  private void sendQueued() {
    for (; open < CONNECTIONS && !queued.isEmpty(); open++) {
      Batch batch = queued.remove();
      posts.send(
          batch.count(),
          _ -> {
            worstMillis = Math.max(worstMillis, pipeline.loop.nowMillis() - batch.dueMillis());
            open--;
            pipeline.loop.execute(this::sendQueued);
          });
    }
  }
}
