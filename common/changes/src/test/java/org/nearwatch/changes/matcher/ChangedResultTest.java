package org.nearwatch.changes.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.engine.RankedMatch;

class ChangedResultTest {
  /**
   * It entered when it was posted, at 5. The reader is at 6, inside a wait, and a fill dated it 7.
   */
  @Test
  void aMatchThatNeverLeftHasNotMovedUp() {
    var match = new RankedMatch(5, 0, 7, /* waited= */ true, RankedMatch.NO_SHARD);
    var key = new SubscriptionKey(1, 0, 0, 0, 0);

    var result =
        ChangedResult.ofMatches(
            key, 1, 1, new byte[0], /* takesExisting= */ false, List.of(match), 6, 6, () -> false);

    assertThat(result.hasMovedUp(0)).as("moved up").isFalse();
  }
}
