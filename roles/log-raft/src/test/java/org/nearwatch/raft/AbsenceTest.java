package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.log.FeedSpan;
import org.nearwatch.log.LogPoint;

class AbsenceTest {
  private static final ClusterId CLUSTER = new ClusterId(5);

  private final List<Peer> peers =
      LogHost.spec(7000, 0, 10).nodes().stream().map(Peer::founder).toList();
  private final Absence absence = new Absence();

  /** One of them may be an old image, and the other behind. */
  @Test
  void twoAtTheGateDoNotExcuseADiskThatIsSlowOrAway() {
    absence.hear(List.of(resting(1), resting(2)), true);
    assertThat(absence.isExcused(false)).as("slow").isFalse();
    assertThat(absence.isExcused(true)).as("still being read").isFalse();

    failReadsBetweenProbes();
    assertThat(absence.isExcused(false)).as("away").isFalse();
    assertThat(absence.isExcused(true)).as("damaged").isTrue();
    assertThat(absence.mayGiveUp(true)).isFalse();
  }

  @Test
  void aDiskIsDoneWithoutOnceBothOthersHaveWhatTheLeaderHad() {
    failReadsBetweenProbes();
    absence.hear(List.of(running(1, 50, true), running(2, 49, false)), true);
    assertThat(absence.isExcused(false)).isFalse();
    assertThat(absence.mayGiveUp(true)).isFalse();

    absence.hear(List.of(running(1, 60, true), running(2, 50, false)), true);
    assertThat(absence.mayGiveUp(true)).isTrue();
    assertThat(absence.mayGiveUp(false)).isFalse();

    absence.hear(List.of(resting(2)), false);
    assertThat(absence.isExcused(false)).isTrue();
    assertThat(absence.mayGiveUp(true)).isFalse();
  }

  @Test
  void norOneThatHasJustGoneOrJustComeBack() {
    absence.hear(List.of(resting(1), resting(2)), true);
    absence.noteProbe(true);
    failRead();
    absence.noteProbe(true);
    failRead();
    assertThat(absence.isExcused(true)).as("gone, and no probe has shown it yet").isFalse();

    absence.noteProbe(false);
    failRead();
    absence.noteReadBegun();
    absence.noteProbe(true);
    assertThat(absence.isExcused(true)).as("back, and not read yet").isFalse();
    absence.noteProbe(true);
    absence.noteFailedRead();
    assertThat(absence.isExcused(true)).as("back, and an old read has timed out").isFalse();
  }

  private void failReadsBetweenProbes() {
    failRead();
    absence.noteProbe(true);
    absence.noteProbe(true);
    failRead();
  }

  private void failRead() {
    absence.noteReadBegun();
    absence.noteFailedRead();
  }

  private Answer resting(int node) {
    return Answer.resting(standing(node, 10), LogPoint.NONE, CLUSTER, false);
  }

  private Answer running(int node, long end, boolean leads) {
    return new Answer(
        standing(node, end), LogPoint.NONE, leads, -1, end, 1, true, CLUSTER, false, FeedSpan.NONE);
  }

  private Standing standing(int node, long end) {
    return new Standing(peers.get(node), 1, new LogPoint(1, end), peers, Descent.FIRST);
  }
}
