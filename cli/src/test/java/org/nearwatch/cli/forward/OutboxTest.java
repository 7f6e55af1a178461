package org.nearwatch.cli.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nearwatch.client.AlertQuery;

@Timeout(60)
class OutboxTest {
  private final Outbox box = new Outbox(AlertQuery.after(1), 1);

  @Test
  void thePlaceNeverPassesAnEventThatHasNotBeenTaken() throws Exception {
    box.reached(AlertQuery.after(2));
    add(1, "a", 3);
    EventBatch first = box.next();
    box.reached(AlertQuery.after(3));
    add(500, "b", 4);
    box.reached(AlertQuery.after(4));
    add(1, "c", 5);
    box.reached(AlertQuery.after(5));
    box.end();

    box.taken(box.next());
    assertThat(box.place()).isEqualTo(AlertQuery.after(2));
    box.taken(first);
    assertThat(box.place()).isEqualTo(AlertQuery.after(4));
    box.taken(box.next());
    assertThat(box.place()).isEqualTo(AlertQuery.after(5));
    assertThat(box.next()).isNull();
  }

  @Test
  void onlyAFullBatchGoesBesideAnother() throws Exception {
    add(1, "a", 2);
    box.next();
    add(499, "a", 2);
    assertThat(box.nextNow()).isNull();
    add(2, "b", 3);
    assertThat(box.next().events).hasSize(500);
    assertThat(box.nextNow()).isNull();
  }

  @Test
  void aLaterVersionOfAPostWaitsForTheEarlier() throws Exception {
    add(1, "a", 2);
    add(499, "a", 3);
    add(500, "a", 3);
    add(501, "a", 4);
    for (int i = 0; i < 3; i++) {
      EventBatch batch = box.next();
      assertThat(box.nextNow()).isNull();
      box.taken(batch);
    }
  }

  @Test
  void theStreamWaitsWhileItIsFull() throws Exception {
    box.add("{\"other\":[\"" + "x".repeat(3 * EventBatch.MOST_CHARS) + "\"],\"post\":{}}");
    Thread reader = Thread.ofPlatform().start(() -> add(1, "a", 2));
    while (reader.getState() != Thread.State.WAITING) {
      assertThat(reader.join(Duration.ofMillis(1))).as("it went on").isFalse();
    }
    box.taken(box.next());
    reader.join();
    assertThat(box.next().events).hasSize(1);
  }

  private void add(int events, String id, long position) {
    for (int i = 0; i < events; i++) {
      box.add(
          "{\"post\":{\"data\":{\"id\":0},\"id\":\"%s\",\"position\":%d}}".formatted(id, position));
    }
  }
}
