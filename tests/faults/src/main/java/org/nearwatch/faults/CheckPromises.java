package org.nearwatch.faults;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.faults.aim.Aim;
import org.nearwatch.faults.aim.MachineProcesses;
import org.nearwatch.faults.aim.Striker;
import org.nearwatch.faults.check.Promises;
import org.nearwatch.faults.check.Verdict;
import org.nearwatch.faults.history.RunHistory;
import org.nearwatch.faults.record.ApiJson;
import org.nearwatch.faults.record.ClientWarmUp;
import org.nearwatch.faults.record.RandomGateways;
import org.nearwatch.faults.record.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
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
      "Exits with 1 if a promise was broken, or else with 3 if a kill was not made."
    })
public final class CheckPromises implements Callable<Integer> {
  private static final int BROKEN = 1;
  private static final int MISSED = 3;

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

  @Option(
      names = "--changes",
      paramLabel = "PARTS",
      description = "Follow /v1/changes, and so read other users' changes too. 0 leaves it out.")
  int parts = 2;

  @Option(names = "--settle", description = "Seconds that the cluster may then take to recover.")
  int settleSeconds = 180;

  @Option(
      names = "--healthy",
      description = "Warm up first, and also demand 2 s freshness and no failed call.")
  boolean healthy;

  @Option(names = "--seed", description = "Shapes the writes.")
  long seed = 1;

  @ArgGroup(exclusive = false, heading = "%nKilling nodes of this machine:%n")
  @Nullable Kills kills;

  /** The options of aimed kills. */
  static final class Kills {
    @Option(names = "--dir", required = true, description = "As given to `nearwatch up` here.")
    Path dir;

    @Option(
        names = "--kill",
        required = true,
        split = ",",
        paramLabel = "DURING:WHOM",
        description = {
          "In turn: move, split or surge, and source, target, router or planner.",
          "Each is brought about, and the node is started again. Writing lasts until all are done."
        })
    List<Aim> aims;

    @Option(names = "--after", defaultValue = "10", description = "Seconds before the first.")
    int afterSeconds;

    @Option(names = "--window", defaultValue = "180", description = "Seconds to try for each.")
    int windowSeconds;

    @Option(names = "--down", defaultValue = "5", description = "Seconds away, once missed.")
    int downSeconds;

    @Option(
        names = "--arrivals",
        defaultValue = "5000",
        description = "Subscribes a second, to cause a split or a surge.")
    int arrivals;

    /** Returns the aims that were not hit. */
    List<Aim> carryOut(MachineProcesses machine, RandomGateways gateways, Recorder recorder)
        throws InterruptedException {
      var pace =
          new Striker.Pace(
              Duration.ofSeconds(windowSeconds), Duration.ofSeconds(downSeconds), arrivals);
      var striker = new Striker(machine, gateways, recorder, pace, System.out::println);
      Thread.sleep(Duration.ofSeconds(afterSeconds));
      List<Aim> missed = new ArrayList<>(aims);
      try {
        for (Aim aim : aims) {
          if (striker.strike(aim)) {
            missed.remove(aim);
          }
        }
      } catch (IOException e) {
        System.out.println("no more kills: " + e.getMessage());
      }
      return missed;
    }
  }

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new CheckPromises())
            .registerConverter(Aim.class, Aim::parse)
            .execute(args));
  }

  @Override
  public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
    MachineProcesses machine = kills == null ? null : MachineProcesses.read(kills.dir);
    List<Aim> missed = List.of();
    RunHistory history;
    try (var gateways = new RandomGateways(urls, token, authority);
        var recorder = new Recorder(gateways, seed)) {
      var greeting = gateways.call("GET", "/v1/cluster", "");
      if (greeting.statusCode() != 200) {
        System.err.println("the cluster answered " + greeting.body());
        return CommandLine.ExitCode.USAGE;
      }
      if (healthy) {
        ClientWarmUp.run(gateways);
        recorder.subscribeFirst(Duration.ofSeconds(settleSeconds));
      }
      System.out.println("load begins at " + recorder.history().timeOfDay(System.nanoTime()));
      var _ =
          recorder.followChanges(parts, ApiJson.parse(greeting.body()).path("position").asLong());
      urls.forEach(recorder::askHealth);
      recorder.start(rate, surge);
      long start = System.nanoTime();
      if (kills != null && machine != null) {
        missed = kills.carryOut(machine, gateways, recorder);
      }
      Thread.sleep(Duration.ofSeconds(seconds).minusNanos(System.nanoTime() - start));
      history = recorder.finish(Duration.ofSeconds(settleSeconds));
    }
    List<Verdict> verdicts =
        Promises.judge(history, healthy ? List.of(Promises.values()) : Promises.ALWAYS);
    System.out.println(Promises.summary(history));
    verdicts.forEach(System.out::println);
    if (kills != null) {
      System.out.printf("%d kills hit; not hit: %s%n", kills.aims.size() - missed.size(), missed);
    }
    return verdicts.stream().anyMatch(Verdict::broken) ? BROKEN : missed.isEmpty() ? 0 : MISSED;
  }
}
