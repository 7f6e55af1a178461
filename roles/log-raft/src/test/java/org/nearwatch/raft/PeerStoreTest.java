package org.nearwatch.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.nearwatch.testkit.SimDisk;

/** It takes over the standard error, to which the log goes. */
@Isolated
class PeerStoreTest {
  @TempDir Path folder;

  @Test
  void anOrderThatIsSpentIsIgnoredWithAWarningUntilAStartWithoutIt() throws IOException {
    PeerStore store = new PeerStore("log-0", new SimDisk(), folder, List.of());
    PrintStream real = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      assertThat(store.hasOrder(true)).isTrue();
      assertThat(output.toString(UTF_8)).doesNotContain("--without");
      store.spendOrder();

      assertThat(store.hasOrder(true)).isFalse();
      assertThat(output.toString(UTF_8)).contains("--without is ignored");
      assertThat(store.hasOrder(false)).isFalse();
      assertThat(store.hasOrder(true)).isTrue();
    } finally {
      System.setErr(real);
    }
  }
}
