package org.nearwatch.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nearwatch.core.cluster.Room;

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

  @Test
  void aStartDoesNotWaitForRoomButDoesForAllElse() {
    String full = "gateway-1: " + Room.NONE_LEFT + ": the heap of router-1 is full";

    assertThat(Machine.hasOnlyLastingProblems(cluster(true, full))).isTrue();
    assertThat(Machine.hasOnlyLastingProblems(cluster(false, full))).isFalse();
    assertThat(Machine.hasOnlyLastingProblems(cluster(true, full, "results are late"))).isFalse();
  }

  private static JsonNode cluster(boolean ready, String... problems) {
    return new ObjectMapper()
        .valueToTree(Map.of("nodes", List.of(Map.of("ready", ready)), "problems", problems));
  }
}
