package org.nearwatch.cli.user;

import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.nearwatch.client.Explanation;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nearwatch explain}. */
@Command(
    name = "explain",
    description = "Say why a post is or is not a match. The cluster needs a store.")
public final class ExplainCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Parameters(index = "0", paramLabel = "ID", description = "The subscription.")
  String id = "";

  @Parameters(index = "1", paramLabel = "POST", description = "The id of a live post.")
  String post = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Nearwatch client = connection.open()) {
      Explanation told = client.explain(id, post);
      String line = String.format(Locale.ROOT, "%.1f m away: %s", told.distanceMeters(), say(told));
      spec.commandLine().getOut().println(Typed.printable(line));
    }
    return 0;
  }

  private static String say(Explanation told) {
    if (!told.matches()) {
      return "no match, since it fails " + String.join(", ", told.failed());
    }
    Integer rank = told.rank();
    return rank == null
        ? "a match, but not among the k nearest"
        : "a match, and number " + (rank + 1) + " in the result";
  }
}
