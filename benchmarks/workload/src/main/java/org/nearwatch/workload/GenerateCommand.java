package org.nearwatch.workload;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code nearwatch generate}: writes the workload as NDJSON. */
@Command(
    name = "generate",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = {
      "Write the seeded tidewell workload as NDJSON: the loading of the subscriptions, then some"
          + " seconds of traffic.",
      "The lines are those that POST /v1/batch takes. Unsubscribes are left out, since they need"
          + " the ids that a server issues; --refs keeps them."
    })
public final class GenerateCommand implements Callable<Integer> {
  private static final int FLUSH_BYTES = 64 * 1024;

  @Option(names = "--seconds", description = "Seconds of traffic after loading (${DEFAULT-VALUE}).")
  double seconds = 10;

  @Option(
      names = "--refs",
      description =
          "Write for a replaying tool instead: a subscribe has a \"ref\" that its unsubscribe"
              + " repeats, a plain post has its words as \"keywords\", and a line"
              + " {\"op\":\"mark\",\"name\":\"loaded\"} ends the loading.")
  boolean refs;

  @Option(names = "--id-prefix", description = "Starts every id and key, to tell runs apart.")
  String idPrefix = "";

  @Option(names = "--out", paramLabel = "FILE", description = "Where to write (standard output).")
  @Nullable Path out;

  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    Script script;
    BatchLines lines;
    try {
      WorkloadOptions.require("--seconds", seconds, 0, 1e9);
      script = new Script(new Tidewell(workload));
      lines = new BatchLines(idPrefix, 400);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    // System.out would swallow the error of a closed pipe, and generate on for nobody.
    try (OutputStream stream =
        out == null ? new FileOutputStream(FileDescriptor.out) : Files.newOutputStream(out)) {
      var sink = new LineSink(lines, stream);
      script.load(sink);
      if (refs) {
        lines.mark("loaded");
      }
      script.play(0, Math.round(seconds * 1e3), sink);
      sink.flush(0);
    } catch (UncheckedIOException e) {
      System.err.println("generate: stopped writing: " + e.getMessage());
      return 1;
    }
    return 0;
  }

  private final class LineSink implements Script.Sink {
    private final BatchLines lines;
    private final OutputStream stream;

    LineSink(BatchLines lines, OutputStream stream) {
      this.lines = lines;
      this.stream = stream;
    }

    @Override
    public void post(GeneratedPost post) {
      if (refs) {
        lines.postWithKeywords(post);
      } else {
        lines.post(post);
      }
      flush(FLUSH_BYTES);
    }

    @Override
    public void subscribe(GeneratedSubscription subscription) {
      if (refs) {
        lines.subscribeAsRef(subscription);
      } else {
        lines.subscribe(subscription);
      }
      flush(FLUSH_BYTES);
    }

    @Override
    public void unsubscribe(long number) {
      if (refs) {
        lines.unsubscribeRef(number);
        flush(FLUSH_BYTES);
      }
    }

    void flush(int atLeastBytes) {
      if (lines.size() >= atLeastBytes) {
        try {
          stream.write(lines.array(), 0, lines.size());
        } catch (IOException e) {
          throw new UncheckedIOException(e.getMessage(), e);
        }
        lines.clear();
      }
    }
  }
}
