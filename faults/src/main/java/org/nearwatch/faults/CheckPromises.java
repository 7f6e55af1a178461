package org.nearwatch.faults;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.faults.check.Promises;
import org.nearwatch.faults.check.Verdict;
import org.nearwatch.faults.history.History;
import org.nearwatch.faults.record.Gateways;
import org.nearwatch.faults.record.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Uses a running cluster for a while, and says which promises it kept. */
@Command(
    name = "check-promises",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Write, read and watch while someone else causes faults, then judge every answer.",
      "Other writers do no harm. What it writes stays in the cluster.",
      "Exits with 1 if a promise was broken."
    })
public final class CheckPromises implements Callable<Integer> {
  @Option(names = "--url", required = true, split = ",", description = "Each gateway.")
  List<URI> urls;

  @Option(names = "--token", description = "An operator's token.")
  @Nullable String token;

  @Option(names = "--ca", paramLabel = "FILE", description = "The cluster's ca.crt.")
  @Nullable Path authority;

  @Option(names = "--seconds", description = "How long to write.")
  int seconds = 60;

  @Option(names = "--rate", description = "Posts a second.")
  int rate = 500;

  @Option(names = "--surge", description = "How many subscribe at one spot, every 20 s.")
  int surge = 2000;

  @Option(names = "--settle", description = "Seconds that the cluster may then take to recover.")
  int settleSeconds = 180;

  @Option(names = "--healthy", description = "Also demand 2 s freshness and no failed call.")
  boolean healthy;

  @Option(names = "--seed", description = "Shapes the writes.")
  long seed = 1;

  public static void main(String[] args) {
    System.exit(new CommandLine(new CheckPromises()).execute(args));
  }

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    History history;
    try (var gateways = new Gateways(urls, token, authority);
        var recorder = new Recorder(gateways, seed)) {
      var greeting = gateways.call("GET", "/v1/cluster", "");
      if (greeting.statusCode() != 200) {
        System.err.println("the cluster answered " + greeting.body());
        return CommandLine.ExitCode.USAGE;
      }
      recorder.start(rate, surge);
      Thread.sleep(Duration.ofSeconds(seconds));
      history = recorder.finish(Duration.ofSeconds(settleSeconds));
    }
    List<Verdict> verdicts =
        Promises.judge(history, healthy ? List.of(Promises.values()) : Promises.ALWAYS);
    System.out.println(Promises.summary(history));
    verdicts.forEach(System.out::println);
    return verdicts.stream().anyMatch(Verdict::broken) ? 1 : 0;
  }
}
