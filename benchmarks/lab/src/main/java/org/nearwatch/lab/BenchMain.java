package org.nearwatch.lab;

import java.util.List;
import org.nearwatch.bench.BenchCommand;
import org.nearwatch.cli.Main;
import org.nearwatch.lab.alerts.AlertBench;
import org.nearwatch.lab.delivery.DeliveryBench;
import org.nearwatch.lab.engine.EngineBench;
import org.nearwatch.lab.gateway.GatewayBench;
import org.nearwatch.lab.gateway.StormBench;
import org.nearwatch.lab.placement.PlacementBench;
import org.nearwatch.lab.routing.RoutingBench;
import org.nearwatch.lab.words.PluralsTrial;
import org.nearwatch.workload.GenerateCommand;
import picocli.CommandLine;

/** The entry point for the commands that measure, which are not in the server's jar. */
public final class BenchMain {
  private BenchMain() {}

  public static void main(String[] args) {
    CommandLine bench =
        new CommandLine(new BenchCommand())
            .addSubcommand(new EngineBench())
            .addSubcommand(new PlacementBench())
            .addSubcommand(new RoutingBench())
            .addSubcommand(new AlertBench())
            .addSubcommand(new PluralsTrial())
            .addSubcommand(new GatewayBench())
            .addSubcommand(new StormBench())
            .addSubcommand(new DeliveryBench());
    Main.run(args, List.of(bench, new CommandLine(new GenerateCommand())));
  }
}
