package org.nearwatch.cli.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nearwatch.client.AlertQuery;

@Timeout(60)
class OutboxTest {
  private static final Duration WAIT = Duration.ofMillis(1);

  private final Outbox box = new Outbox(AlertQuery.after(1));

  @Test
  void thePlaceNeverPassesAnEventThatHasNotBeenTaken() throws Exception {
    box.reached(AlertQuery.after(2));
    box.add("a");
    assertThat(box.batch(WAIT)).containsExactly("a");
    box.reached(AlertQuery.after(3));
    box.add("b");
    box.add("c");
    box.reached(AlertQuery.after(4));
    box.reached(AlertQuery.after(5));
    assertThat(box.place()).isEqualTo(AlertQuery.after(2));
    box.taken(2);
    assertThat(box.place()).isEqualTo(AlertQuery.after(3));
    box.end();
    assertThat(box.isDone()).isFalse();
    box.taken(1);
    assertThat(box.place()).isEqualTo(AlertQuery.after(5));
    assertThat(box.isDone()).isTrue();
  }

  @Test
  void aBatchHasFiveHundredEventsAtMostAndOneAtLeast() throws Exception {
    box.add("x".repeat(Outbox.BATCH_CHARS + 1));
    for (int i = 0; i < 501; i++) {
      box.add("short");
    }
    assertThat(box.batch(WAIT)).hasSize(1);
    box.taken(1);
    assertThat(box.batch(WAIT)).hasSize(500);
  }

  @Test
  void theStreamWaitsWhileItIsFull() throws Exception {
    box.add("x".repeat(Outbox.MOST_CHARS));
    Thread reader = Thread.ofPlatform().start(() -> box.add("next"));
    while (reader.getState() != Thread.State.WAITING) {
      assertThat(reader.join(WAIT)).as("it went on").isFalse();
    }
    box.taken(1);
    reader.join();
    assertThat(box.batch(WAIT)).containsExactly("next");
  }
}
