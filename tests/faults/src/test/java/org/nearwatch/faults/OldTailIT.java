package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.run;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The fixture is the folder of a log node that 0.1.0 left just after it had answered retries. */
class OldTailIT {
  private static final String FIXTURE = "src/test/fixtures/retried-log-0.1.0.tar.gz";

  @Test
  void aFolderThatOnlyTheOldReleaseCanReplayIsRefusedAndLeftAsItWas() throws Exception {
    Path dir = Programs.freshFolder("old-tail");
    Path untouched = Programs.freshFolder("old-tail-untouched");
    run("tar", "-xzf", FIXTURE, "-C", dir);
    run("tar", "-xzf", FIXTURE, "-C", untouched);
    // It ends before it listens.
    List<String> node =
        List.of(
            "node",
            "--name=log-1",
            "--dir=" + dir.resolve("log-1"),
            "--log=log-1=127.0.0.1:%d,log-2=127.0.0.1:%d,log-3=127.0.0.1:%d"
                .formatted(Cluster.PORT + 20, Cluster.PORT + 40, Cluster.PORT + 60));
    Path output = untouched.resolveSibling("old-tail.log");
    Process process = Programs.nearwatch(node).redirectOutput(output.toFile()).start();
    try {
      Programs.await("the refusal", () -> !process.isAlive());
    } finally {
      process.destroyForcibly();
    }

    assertThat(process.exitValue()).isOne();
    assertThat(output).content().contains("Start the cluster under 0.1.0");
    run("diff", "-r", dir, untouched);
  }
}
