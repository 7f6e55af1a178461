package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineTest {
  @Test
  void theListOfProcessesReplacesAnEarlierOneButNoClusterFile(@TempDir Path dir)
      throws IOException {
    Machine.list(dir, new Machine.Manifest(List.of("first"), List.of()));
    Machine.list(dir, new Machine.Manifest(List.of("second"), List.of()));
    assertThat(dir.resolve("cluster.json")).content().contains("second");

    String own = "{\"nodes\": [{\"name\": \"gateways\"}]}";
    Files.writeString(dir.resolve("cluster.json"), own);
    Machine.list(dir, new Machine.Manifest(List.of("third"), List.of()));
    assertThat(dir.resolve("cluster.json")).hasContent(own);
  }
}
