package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;

/** The leader here takes one index a millisecond, and hears its followers every 250 ms. */
class HeirsTest {
  private static final long STEADY = 1000;

  private final List<Peer> peers =
      LogHost.spec(19_000, 0, 10).nodes().stream().map(Peer::founder).toList();
  private final Peer follower = peers.get(1);
  private final List<Answer> latest = new ArrayList<>();
  private long now = 10_000;
  private long acknowledged;
  private long run = 1;
  private boolean fit = true;
  private final Heirs heirs = new Heirs(_ -> acknowledged);

  @Test
  void aFollowerThatKeepsUpWillDoAtOnceInNeedAndOtherwiseAfterAWhile() {
    pass(250, 20, 40);
    assertThat(heirs.best(latest, 0)).isEqualTo(follower);
    assertThat(heirs.best(latest, STEADY)).isNull();
    pass(1000, 20, 40);
    assertThat(heirs.best(latest, STEADY)).isEqualTo(follower);
    assertThat(heirs.best(List.of(), 0)).as("one that is not wanted").isNull();
  }

  @Test
  void aFollowerWhoseLogOrStateLagsWillNotDo() {
    pass(2000, 450, 0);
    assertThat(heirs.best(latest, 0)).as("a slow disk").isNull();
    pass(2000, 0, 450);
    assertThat(heirs.best(latest, 0)).as("not applied").isNull();
  }

  @Test
  void aFollowerWhoseDiskIsFailingOrNearlyFullWillNotDoThoughItKeepsUp() {
    pass(2000, 0, 0);
    fit = false;
    pass(250, 0, 0);
    assertThat(heirs.best(latest, 0)).isNull();
  }

  @Test
  void aLapseOrARestartStartsTheWaitAgain() {
    pass(2000, 0, 0);
    pass(250, 0, 450);
    pass(750, 0, 0);
    assertThat(heirs.best(latest, STEADY)).isNull();
    pass(1000, 0, 0);
    run++;
    pass(750, 0, 0);
    assertThat(heirs.best(latest, STEADY)).isNull();
  }

  @Test
  void aFollowerThatHasJustDiedWillNotDoThoughItsLastAnswerIsRecent() {
    pass(2000, 0, 0);
    now += 300;
    heirs.mark(now, now, now);
    assertThat(heirs.best(latest, 0)).isNull();
  }

  private void pass(long millis, long logLag, long appliedLag) {
    for (long end = now + millis; now < end; ) {
      now += 50;
      heirs.mark(now, now, now);
      acknowledged = now - logLag;
      if (now % 250 == 0) {
        Standing standing =
            new Standing(follower, 1, new LogPoint(1, acknowledged), peers, Descent.FIRST);
        latest.clear();
        latest.add(
            new Answer(
                standing,
                LogPoint.NONE,
                false,
                -1,
                now - appliedLag,
                run,
                fit,
                ClusterId.UNKNOWN,
                false,
                FeedSpan.NONE));
        heirs.hear(latest.getFirst(), now);
      }
    }
  }
}
