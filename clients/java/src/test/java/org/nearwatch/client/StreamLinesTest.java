package org.nearwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StreamLinesTest {
  private static final Duration SILENCE = Duration.ofSeconds(4);

  @Test
  void aLineMayTakeLongerThanTheSilenceWhileItsBytesKeepComing() throws InterruptedException {
    try (var link = new SubmissionPublisher<List<ByteBuffer>>(Runnable::run, 16);
        StreamLines lines = StreamLines.of(link, () -> {})) {
      long endNanos = System.nanoTime() + SILENCE.plusMillis(500).toNanos();
      new Thread(
              () -> {
                for (; System.nanoTime() < endNanos; LockSupport.parkNanos(10_000_000)) {
                  link.submit(List.of(ByteBuffer.wrap(new byte[] {'x'})));
                }
                link.submit(List.of(ByteBuffer.wrap(new byte[] {'\n'})));
              })
          .start();
      assertThat(lines.next(SILENCE)).matches("x+");
      assertThatThrownBy(() -> lines.next(Duration.ofMillis(10))).hasMessageContaining("silent");
    }
  }
}
