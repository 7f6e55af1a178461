package org.nearwatch.matcher.refill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class LongPostsRingTest {
  @Test
  void itGivesTheLatestPostsAndNeverOneThatWasOverwritten() {
    Random random = new Random(1);
    byte[][] records = new byte[40][];
    for (int i = 0; i < records.length; i++) {
      records[i] = new byte[1 + random.nextInt(300)];
      random.nextBytes(records[i]);
    }
    LongPosts ring = new LongPosts(1000);
    ring.put(0, records[0], 0, records[0].length);
    for (int turn = 0, previous = 0; turn < 500; turn++) {
      int latest = random.nextInt(records.length);
      ring.put(latest, records[latest], 0, records[latest].length);
      for (int i = 0; i < records.length; i++) {
        if (i == latest || i == previous || ring.peek(i) != null) {
          assertThat(ring.peek(i)).isEqualTo(records[i]);
        }
      }
      previous = latest;
    }
    ring.put(99, new byte[1000], 0, 1000);
    assertThat(ring.peek(99)).isNull();
  }
}
