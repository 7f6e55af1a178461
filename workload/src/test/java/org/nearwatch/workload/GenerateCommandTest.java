package org.nearwatch.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class GenerateCommandTest {
  private static List<JsonNode> generate(Path dir, String options) throws IOException {
    Path file = dir.resolve("out.ndjson");
    var arguments = new ArrayList<>(List.of(options.split(" ")));
    arguments.add("--out=" + file);
    assertThat(new CommandLine(new GenerateCommand()).execute(arguments.toArray(String[]::new)))
        .isZero();
    var lines = new ArrayList<JsonNode>();
    var json = new ObjectMapper();
    for (String line : Files.readAllLines(file)) {
      lines.add(json.readTree(line));
    }
    return lines;
  }

  @Test
  void aPostIsAbout200BytesOfJsonThatHoldsTheGeneratedValues(@TempDir Path dir) throws IOException {
    List<JsonNode> lines =
        generate(dir, "--subscriptions=0 --churn=0 --post-rate=1000 --seconds=1");
    var options = new WorkloadOptions();
    options.postRate = 1000;
    var tidewell = new Tidewell(options);
    assertThat(lines).hasSize(1000);
    for (int n = 0; n < lines.size(); n++) {
      JsonNode line = lines.get(n);
      assertThat(line.get("id").asText()).isEqualTo("p" + n);
      assertThat(line.get("lon").asDouble()).isEqualTo(tidewell.post(n).lonE7() / 1e7);
      assertThat(line.get("text").asText()).isEqualTo(tidewell.post(n).text());
      assertThat(line.get("data").toString()).isEqualTo(BatchLines.dataOf(n));
    }
    assertThat(Files.size(dir.resolve("out.ndjson")) / 1000).isBetween(175L, 215L);
  }

  @Test
  void everyUnsubscribeNamesALiveRef(@TempDir Path dir) throws IOException {
    var live = new HashSet<String>();
    int marks = 0;
    for (JsonNode line :
        generate(
            dir,
            "--refs --subscriptions=100 --churn=100 --post-rate=10 --seconds=5 --surge=50"
                + " --surge-at=1 --surge-seconds=1 --surge-stays=1")) {
      switch (line.get("op").asText()) {
        case "subscribe" -> assertThat(live.add(line.get("ref").asText())).isTrue();
        case "unsubscribe" -> assertThat(live.remove(line.get("ref").asText())).isTrue();
        case "mark" -> marks++;
        default -> assertThat(line.get("keywords").size()).isBetween(3, 8);
      }
    }
    assertThat(live).hasSize(100);
    assertThat(marks).isOne();
  }
}
