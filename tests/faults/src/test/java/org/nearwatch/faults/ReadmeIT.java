package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.nearwatch.faults.record.ApiJson;

/**
 * Types the README's walk-through, and the guide to the API, into a shell in the unpacked package.
 * Only the port differs.
 */
class ReadmeIT {
  private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @Test
  void theWalkThroughWorksFromThePackageInAPathWithASpace() throws Exception {
    assertThat(Programs.HOME.toString()).contains(" ");
    String section = section("A first subscription");
    assertThat(section).contains("`bin/nearwatch up --single`");
    List<String> blocks = blocks(section);
    assertThat(blocks).as("subscribe; post and read; watch").hasSize(3);

    try (var cluster = Cluster.single(Programs.freshFolder("read me"), "")) {
      String printed = Programs.run(shell("exec 2>/dev/null\n" + blocks.get(0) + blocks.get(1)));
      List<JsonNode> reads =
          printed.lines().filter(line -> line.contains("\"since\"")).map(ApiJson::parse).toList();
      assertThat(reads)
          .map(read -> read.path("matches").findValuesAsText("text"))
          .containsExactly(
              List.of("Red BIKE.Call me!", "Oak coffee-table, must go"),
              List.of("Oak coffee-table, must go", "Racing bike, hardly used"));
      JsonNode result = reads.getFirst();
      assertThat(section).contains(result.at("/matches/0/distance_m").asText() + " m");

      for (String watch : blocks.get(2).lines().toList()) {
        Path output = cluster.dir.resolve("watch.log");
        ProcessBuilder command = shell("exec " + watch).redirectOutput(output.toFile());
        command.environment().put("ID", result.path("id").asText());
        Process watching = command.start();
        try {
          await(watch + " to start", () -> Files.readString(output).contains("Oak coffee"));
          String text = "bike " + watching.pid();
          double lat = watch.startsWith("curl") ? 52.52 : 52.524;
          cluster.insist(
              "POST",
              "/v1/posts",
              "{\"lat\": %s, \"lon\": 13.405, \"text\": \"%s\"}".formatted(lat, text));
          await(watch + " to show a change", () -> Files.readString(output).contains(text));
        } finally {
          watching.destroyForcibly();
        }
      }
      assertThat(Programs.run(shell("bin/nearwatch status"))).contains("there is one copy");
    }
  }

  @Test
  void theGuideToTheApiWorksAsTyped() throws Exception {
    String guide = Files.readString(Programs.HOME.resolve("docs/api.md"));
    // A stream stays open, so it is left once it has shown the guide's post.
    String script =
        String.join("", blocks(guide))
            .replaceAll(
                "(?m)^curl -sN (.*)$",
                "curl -sN -m %d $1 | grep -m1 'Two red bikes' | cut -c7-"
                    .formatted(Programs.PATIENCE.toSeconds()));

    try (var _ = Cluster.single(Programs.freshFolder("guide"), "")) {
      List<JsonNode> answers = Programs.run(shell(script)).lines().map(ApiJson::parse).toList();

      assertThat(answers)
          .as("put; batch of two; read; explain; watch; alerts; change; end; retry")
          .hasSize(10)
          .noneMatch(answer -> answer.has("detail") || answer.has("error"));
      for (JsonNode result : List.of(answers.get(3), answers.get(5))) {
        assertThat(result.path("matches").findValuesAsText("id")).containsExactly("p77");
        assertThat(guide).contains("\"distance_m\": " + result.at("/matches/0/distance_m"));
      }
      assertThat(guide).contains("\"failed\": " + answers.get(4).path("failed"));
      assertThat(answers.get(6).at("/alerts/0/cause").asText()).isEqualTo("new");
    }
  }

  private static String section(String title) throws IOException {
    String readme = Files.readString(Programs.HOME.resolve("README.md"));
    return readme.split("## " + title, -1)[1].split("\n## ", -1)[0];
  }

  private static List<String> blocks(String section) {
    return BLOCK.matcher(section).results().map(block -> block.group(1)).toList();
  }

  private static ProcessBuilder shell(String script) {
    ProcessBuilder shell =
        Programs.nearwatch(List.of())
            .command("sh", "-ec", script.replace(":7700", ":" + Cluster.PORT))
            .directory(Programs.HOME.toFile());
    shell.environment().put("NEARWATCH_URL", "http://127.0.0.1:" + Cluster.PORT);
    return shell;
  }
}
