package org.nearwatch.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;
import org.nearwatch.raft.RestartDeadline.Stage;

class RestartDeadlineTest {
  private final RestartDeadline restartDeadline = new RestartDeadline();
  private long nowMillis;

  @Test
  void aStartThatNeverEndsIsReportedAndThenEndsTheNode() {
    spend(Stage.START, true, Stage.START.limitMillis - 1000);

    assertThat(restartDeadline.trouble()).contains("its Raft log");
    assertThatIllegalStateException().isThrownBy(() -> spend(Stage.START, true, 1000));
  }

  @Test
  void aDiskThatHangsIsWaitedFor() {
    spend(Stage.STOP, false, 10 * Stage.STOP.limitMillis);
    spend(Stage.STOP, true, 1000);
    assertThat(restartDeadline.trouble()).contains("stopping");

    restartDeadline.noteStepEnded(nowMillis);
    assertThat(restartDeadline.trouble()).isNull();
  }

  @Test
  void aPauseOfTheProcessDoesNotCount() {
    spend(Stage.STOP, true, 1000);
    nowMillis += 10 * Stage.STOP.limitMillis;
    spend(Stage.STOP, true, 1000);

    assertThat(restartDeadline.trouble()).isNull();
  }

  private void spend(Stage stage, boolean isDiskSound, long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis += 50;
      restartDeadline.note(stage, isDiskSound, nowMillis);
    }
  }
}
