package org.nearwatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.RecordBatch;
import org.nearwatch.core.record.Records;

class DissolveTest {
  private static final int SUBSCRIPTIONS = 20_000;

  @Test
  void theHeirsHaveEveryResultAndTheParentHoldsNothing() {
    var batch = new RecordBatch();
    for (int i = 1; i <= SUBSCRIPTIONS; i++) {
      batch.add(i, Records.subscribe(i, 0, 20, word(i), new byte[0]));
    }
    for (int i = 1; i <= 100; i++) {
      batch.add(SUBSCRIPTIONS + i, Records.post(0, 0, word(i), new byte[0]));
    }
    var engine = new Engine();
    engine.apply(batch);

    List<Engine> heirs = engine.dissolve(3, key -> (int) (key.position() % 3));

    assertThat(engine.bytes()).isEqualTo(new Engine().bytes());
    long[] result = new long[Records.MAX_K];
    for (int i = 1; i <= SUBSCRIPTIONS; i++) {
      assertThat(heirs.get(i % 3).result(i, result)).isOne();
      assertThat(result[0] % 100).isEqualTo(i % 100);
    }
  }

  @Test
  void anArenaLetsGoOfThePagesBeforeAnAddress() {
    var arena = new Arena();
    int first = arena.allocate(100);
    int last = first;
    for (int i = 0; i < 1000; i++) {
      last = arena.allocate(100);
    }

    arena.dropPagesBefore(last);

    assertThat(arena.page(first)).isEmpty();
    assertThat(arena.page(last)).isNotEmpty();
  }

  private static byte[] word(int number) {
    return ("w" + number % 100).getBytes(UTF_8);
  }
}
