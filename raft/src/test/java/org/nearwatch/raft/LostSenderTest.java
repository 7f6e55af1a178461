package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.ratis.server.leader.LogAppender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostSenderTest {
  @TempDir Path root;

  @Test
  void aMemberThatTheLeaderHasNoSenderForCatchesUp() throws Exception {
    try (RealLog log = new RealLog(root)) {
      log.start(0, 1, 2);
      int leader = log.awaitReady(0, 1, 2);
      long term = log.figure(leader, "raft_term");
      dropOneSender(log.host(leader));
      log.await("another term", () -> log.figure(leader, "raft_term") > term);
      log.awaitReady(0, 1, 2);
      assertThat(log.write(100)).isGreaterThanOrEqualTo(100);
      log.assertNothingLost(0, 0, 1, 2);
    }
  }

  /** Leaves Ratis as a sender's failure during a change of members does, which is a rare race. */
  private static void dropOneSender(LogHost leader) throws ReflectiveOperationException {
    Object state = leader;
    for (String name : "node consensus running ratis division role leaderState".split(" ", -1)) {
      Field field = state.getClass().getDeclaredField(name);
      field.setAccessible(true);
      state = field.get(state);
    }
    Object leaderState = ((AtomicReference<?>) state).get();
    Method drop = leaderState.getClass().getDeclaredMethod("stopAndRemoveSenders", Predicate.class);
    drop.setAccessible(true);
    int[] seen = {0};
    drop.invoke(leaderState, (Predicate<LogAppender>) _ -> seen[0]++ == 0);
  }
}
