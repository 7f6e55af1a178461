package org.nearwatch.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
  @Test
  void theNamedFailureIsExcused() {
    assertThatThrownBy(() -> run("marked", new AssertionError("expected: 4\n but was: 5")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessage("known bug: sums are off");
  }

  @Test
  void anotherFailureIsNot() {
    var other = new IllegalStateException("expected: 4 but was: 6");
    assertThatThrownBy(() -> run("marked", other))
        .isInstanceOf(AssertionError.class)
        .hasCause(other);
    assertThatThrownBy(() -> run("marked", new NullPointerException()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aPassFails() {
    assertThatThrownBy(() -> run("marked", null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the bug is gone");
  }

  @Test
  void aMarkThatNamesNoFailureExcusesNone() {
    assertThatThrownBy(() -> run("vague", new AssertionError("any thing")))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("failsWith");
  }

  @KnownBug(value = "sums are off", failsWith = "4 but was: 5")
  void marked() {}

  @KnownBug(value = "something is off", failsWith = " ")
  void vague() {}

  private void run(String method, Throwable failure) throws NoSuchMethodException {
    KnownBug.Excuse.expect(
        getClass().getDeclaredMethod(method).getAnnotation(KnownBug.class),
        () -> {
          if (failure != null) {
            throw failure;
          }
          return null;
        });
  }
}
