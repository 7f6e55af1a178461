package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;
import org.nearwatch.client.Known;
import org.nearwatch.client.Match;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Result;
import org.nearwatch.client.Watch;
import org.nearwatch.client.WatchListener;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nearwatch watch}. */
@Command(name = "watch", description = "Print the results of subscriptions as they change.")
public final class WatchCommand implements Callable<Integer>, WatchListener {
  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "ID", arity = "1..*")
  List<String> ids;

  @Option(names = "--once", description = "Print the present results, and stop.")
  boolean once;

  @Option(names = "--json", description = "Print each result as a line of JSON.")
  boolean json;

  @Option(
      names = "--known-at",
      paramLabel = "POSITION",
      description = "Skip the results that have not changed since this position.")
  long knownAt;

  @Option(
      names = "--run",
      paramLabel = "RUN",
      description =
          "The run that was printed with that position. If the cluster has lost that history,"
              + " nothing is skipped.")
  @Nullable String run;

  @Option(names = "--progress", description = "Print the positions that --known-at can go on from.")
  boolean progress;

  private volatile boolean failed;
  private boolean heldUp;
  private boolean shownSinceProgress = true;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (once && (knownAt != 0 || run != null || progress)) {
      throw new IllegalArgumentException(
          "--once reads every result, so it takes neither --known-at nor --progress, nor --run");
    }
    try (Nearwatch client = connection.open()) {
      if (once) {
        for (String id : ids) {
          onResult(client.read(id));
        }
        return 0;
      }
      try (Watch watch = client.watch(ids, Known.at(knownAt).inRun(run), this)) {
        watch.done().join();
      }
    }
    return failed ? 1 : 0;
  }

  @Override
  public void onResult(Result result) {
    PrintWriter out = spec.commandLine().getOut();
    shownSinceProgress = true;
    if (json) {
      out.println(asJson(result));
    } else {
      out.printf(
          "%sas of position %d%s%n",
          ids.size() > 1 ? result.id() + " " : "",
          result.position(),
          result.matches().isEmpty() ? ": no matches yet" : "");
      result.matches().forEach(match -> out.println(describe(match)));
    }
    if (out.checkError()) {
      throw new UncheckedIOException(new IOException("the output was closed"));
    }
  }

  private static String asJson(Result result) {
    try {
      return Json.escape(Json.MAPPER.writeValueAsString(result), Typed.UNPRINTABLE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describe(Match match) {
    double meters = match.distanceMeters();
    String distance =
        meters < 1000
            ? String.format(Locale.ROOT, "%.0f m ", meters)
            : String.format(Locale.ROOT, "%.1f km", meters / 1000);
    String text = match.text();
    String said = text == null || text.isEmpty() ? String.join(", ", match.keywords()) : text;
    return "%10s  %s".formatted(distance, Typed.printable(said));
  }

  @Override
  public void onHeldUp(long position) {
    heldUp = true;
    spec.commandLine()
        .getErr()
        .println("held up: results may be missing after position " + position);
  }

  @Override
  public void onProgress(long position, @Nullable String inRun) {
    if (progress && shownSinceProgress) {
      shownSinceProgress = false;
      spec.commandLine().getOut().println(knownAtLine(position, inRun));
    }
    if (heldUp) {
      heldUp = false;
      spec.commandLine().getErr().println("moving again, at position " + position);
    }
  }

  private String knownAtLine(long position, @Nullable String inRun) {
    if (!json) {
      return (inRun == null ? "" : "run " + Typed.printable(inRun) + "\n") + "known at " + position;
    }
    ObjectNode line = Json.MAPPER.createObjectNode().put("known_at", position);
    return (inRun == null ? line : line.put("run", inRun)).toString();
  }

  @Override
  public void onEnd(String id, String reason) {
    failed |= !reason.equals("unsubscribed") && !reason.equals("expired");
    String doubt = reason.equals("lost") ? ", unless it had been unsubscribed before" : "";
    spec.commandLine().getErr().println(Typed.printable(id + " ended: " + reason + doubt));
  }

  @Override
  public void onInterruption(NearwatchException cause) {
    spec.commandLine().getErr().println(Typed.printable("trying again: " + cause.getMessage()));
  }
}
