package org.nearwatch.faults.aim;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineProcessesTest {
  @Test
  void aListedPidThatNowRunsSomethingElseIsRefused(@TempDir Path dir) throws IOException {
    long pid = ProcessHandle.current().pid();
    Files.writeString(
        dir.resolve("cluster.json"),
        """
        {"nodes": [{"name": "matcher-1", "role": "matcher", "pid": %d, "dir": "data/matcher-1",
                    "command": ["java", "-jar", "nearwatch.jar", "node", "--name", "matcher-1"]}]}
        """
            .formatted(pid));
    assertThatIOException()
        .isThrownBy(() -> MachineProcesses.read(dir))
        .withMessage("process %d is not the node matcher-1", pid);
  }
}
