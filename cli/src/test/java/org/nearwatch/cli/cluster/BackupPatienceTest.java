package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class BackupPatienceTest {
  private final BackupPatience patience = new BackupPatience(1000, 0);
  private long now;

  @Test
  void aShardMayTakeAnyTimeToArriveThoughItWasOftenRefused() {
    for (int refusal = 0; refusal < 100; refusal++) {
      patience.fetchEnded(0);
    }

    assertThat(isOverAfterALongFetch()).isFalse();
  }

  @Test
  void aShardThatAlwaysBreaksOffEndsTheBackup() {
    for (int fetch = 0; fetch < BackupPatience.ARRIVALS; fetch++) {
      assertThat(isOverAfterALongFetch()).isFalse();
    }

    assertThat(isOverAfterALongFetch()).isTrue();
  }

  private boolean isOverAfterALongFetch() {
    now += 60_000;
    patience.review(0, Set.of(0), now);
    patience.fetchEnded(0);
    return patience.isOver(now);
  }
}
