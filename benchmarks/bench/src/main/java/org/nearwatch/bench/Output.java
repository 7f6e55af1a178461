package org.nearwatch.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nearwatch.bench.check.Progress;
import org.nearwatch.bench.figures.FigureFiles;
import org.nearwatch.bench.figures.Printout;
import org.nearwatch.bench.figures.RunFigures;
import org.nearwatch.bench.report.Report;
import picocli.CommandLine.Option;

/** Where and how the figures go; the options that a run and a merge share. */
final class Output {
  static final int GATE_PASSED = 0;
  static final int GATE_FAILED = 1;
  static final int NO_VERDICT = 2;

  private static final Duration PROGRESS_GAP = Duration.ofSeconds(10);

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Write reports, figures.json, timeline.csv and SVG charts here.")
  @Nullable Path directory;

  @Option(names = "--json", description = "Print the last line, the headline figures, as JSON.")
  boolean json;

  /** Makes the directory now, so that a bad path fails before a long run and not after it. */
  void prepare() throws IOException {
    if (directory != null) {
      try {
        Files.createDirectories(directory);
      } catch (IOException e) {
        throw new IOException("--out must be a directory that can be written: " + e, e);
      }
    }
  }

  /** Checks a whole run, publishes its figures, and returns the exit code. */
  int conclude(List<Report> reports, PrintWriter out) throws IOException {
    out.println("checking against brute force");
    out.flush();
    var progress = new Progress(line -> out.printf("%s%n", line).flush(), PROGRESS_GAP);
    RunFigures figures = RunFigures.of(reports, progress);
    new Printout(out).print(figures, json);
    if (directory != null) {
      FigureFiles.write(figures, directory);
    }
    return figures.passed() ? GATE_PASSED : GATE_FAILED;
  }
}
