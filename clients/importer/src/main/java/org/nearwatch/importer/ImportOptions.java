package org.nearwatch.importer;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.nearwatch.values.Notation;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how a file is read, from which its {@link Import} is made. */
public final class ImportOptions {
  @Option(
      names = "--runs",
      paramLabel = "DIR",
      defaultValue = "${env:NEARWATCH_RUNS:-/var/tmp}",
      description =
          "Where runs keep their records and a copy of their input, or set NEARWATCH_RUNS"
              + " (${DEFAULT-VALUE}).")
  Path runs;

  @Option(
      names = "--column",
      paramLabel = "FIELD=NAME",
      description = "Take a field from this column of FILE, as in lat=Y or text=Headline,Body.")
  List<String> columns = new ArrayList<>();

  @Mixin SyntaxMarks marks;
  @Mixin Notation notation;

  public boolean namesColumns() {
    return !columns.isEmpty();
  }

  /** Stores each row once, in a new run or in the one to {@code resume}. */
  public Import adding(
      WriteKind kind,
      @Nullable UUID resume,
      Destination destination,
      PrintWriter out,
      PrintWriter err)
      throws IOException {
    UUID run = resume == null ? RowNames.newRun() : resume;
    return new FileImport(destination, reader(kind, err), runs, run, resume != null, out, err);
  }

  /** Makes the live posts follow the file. */
  public Import replacing(
      LoadOptions load,
      @Nullable String token,
      Destination destination,
      PrintWriter out,
      PrintWriter err)
      throws IOException {
    return new ReplacingImport(
        destination, reader(WriteKind.PUT, err), runs, load, load.sourceFor(token), out, err);
  }

  private Rows reader(WriteKind kind, PrintWriter notes) {
    return new Rows(new ColumnMapping(kind, columns, notation, notes), marks);
  }
}
