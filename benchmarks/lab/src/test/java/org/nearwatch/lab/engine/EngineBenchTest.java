package org.nearwatch.lab.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nearwatch.engine.Tuning;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine;

class EngineBenchTest {
  private final StringWriter text = new StringWriter();

  private int run(String arguments) {
    PrintWriter out = new PrintWriter(text);
    return new CommandLine(new EngineBench()).setOut(out).setErr(out).execute(arguments.split(" "));
  }

  @Test
  void everyContenderIsExactAndTheLastLineHasTheFigures() throws IOException {
    assertThat(run("--trials small,million,surge,groups,upkeep --scale 0.005 --rounds 1 --json"))
        .as("%s", text)
        .isZero();
    JsonNode figures = new ObjectMapper().readTree(text.toString().lines().toList().getLast());
    for (String name :
        List.of(
            "vs_flat_100k",
            "vs_flat_1m",
            "vs_lucene_1m",
            "bytes_per_subscription",
            "surge_seconds")) {
      assertThat(figures.path(name).isNumber()).as(name).isTrue();
    }
  }

  @Test
  void sparesRemovalsAndFiltersAreAuditedToo() {
    assertThat(
            run("--trials spares,filters --scale 0.003 --rounds 1 --tick-posts 50 --step-ticks 3"))
        .as("%s", text)
        .isZero();
    assertThat(text.toString().lines().filter(line -> line.matches(".* \\d{3} exact"))).hasSize(10);
  }

  @Test
  void theRivalThatAsksAgainIsExactToo() {
    assertThat(run("--trials removals --scale 0.002 --rounds 2 --tick-posts 50 --json"))
        .as("%s", text)
        .isZero();
    assertThat(text.toString())
        .containsPattern("Lucene.* \\d{3} exact")
        .contains("vs_lucene_with_removals");
  }

  @Test
  void theAuditCatchesAnEngineThatMissedATick() {
    Trials trials = new Trials(new WorkloadOptions(), 2000, 500, new PrintWriter(text));
    Trials.Warm warm = trials.warm(1000, Tuning.DEFAULT);
    SampleAudit audit = warm.traffic().audit;
    assertThat(audit.check("whole", warm.engine()::result)).isGreaterThan(900);
    warm.traffic().tick(20);
    assertThatIllegalStateException().isThrownBy(() -> audit.check("short", warm.engine()::result));
  }

  @Test
  void aBadOptionIsNamed() {
    assertThat(run("--rounds 0")).isEqualTo(2);
    assertThat(text.toString()).contains("--rounds must be between 1 and 1000, got 0");
  }
}
