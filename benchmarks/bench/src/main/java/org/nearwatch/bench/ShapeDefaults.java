package org.nearwatch.bench;

import org.jspecify.annotations.Nullable;
import org.nearwatch.workload.WordingOptions.Shape;
import org.nearwatch.workload.WorkloadOptions;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/**
 * The shapes {@code market} and {@code catalogue}, and the traffic that a store adds, as values for
 * the options that were not given. Picocli asks for those once it has read the ones that were, so
 * their order does not matter.
 */
final class ShapeDefaults implements IDefaultValueProvider {
  /** The options that size a shape. */
  static final class Scales {
    @Option(
        names = "--scale",
        description =
            "Of market and catalogue: the share of the full subscriptions, stock and watchers (0.1"
                + " and 0.05, for one machine of 32 cores).")
    @Nullable Double size;

    @Option(
        names = "--rate-scale",
        description = "And of their full rates of posts, churn, reads and loading, and surge (1).")
    @Nullable Double rate;

    void validate(Shape shape) {
      if ((size != null || rate != null) && !hasDefaults(shape)) {
        throw new IllegalArgumentException(
            "--scale and --rate-scale need --shape market or catalogue");
      }
      WorkloadOptions.require("--scale", size == null ? 1 : size, 1e-6, 50);
      WorkloadOptions.require("--rate-scale", rate == null ? 1 : rate, 1e-4, 50);
    }
  }

  private static boolean hasDefaults(@Nullable Shape shape) {
    return shape == Shape.MARKET || shape == Shape.CATALOGUE;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    CommandSpec command = argument.command();
    Shape shape = command.findOption("--shape").getValue();
    if (!(argument instanceof OptionSpec option)) {
      return null;
    }
    boolean store = hasDefaults(shape) || given(command, "--stores", 0) > 0;
    double rate = given(command, "--rate-scale", 1);
    return switch (option.longestName()) {
      case "--unwatched-read-share" -> store ? "0.5" : null;
      case "--late-watches" -> store ? count(rate * 200) : null;
      default -> hasDefaults(shape) ? ofShape(option, shape == Shape.MARKET, rate) : null;
    };
  }

  private static @Nullable String ofShape(OptionSpec option, boolean market, double rate) {
    double size = given(option.command(), "--scale", market ? 0.1 : 0.05);
    return switch (option.longestName()) {
      case "--matchers" -> market && rate >= 1 ? "14" : null;
      case "--stores" -> market && rate >= 1 ? "4" : "3";
      case "--subscriptions" -> count(size * 40e6);
      case "--stock" -> count(size * (market ? 100e6 : 50e6));
      case "--watched" -> count(size * 1e6);
      case "--connections" -> count(size * 20_000);
      case "--post-rate" -> count(rate * (market ? 60_000 : 10_000));
      case "--churn" -> count(rate * 2_500);
      case "--reads" -> count(rate * 2_000);
      case "--surge" -> market ? count(rate * 300_000) : null;
      case "--load-rate" -> count(rate * 200_000);
      case "--stock-rate" -> count(rate * (market ? 70_000 : 15_000));
      case "--load-post-rate" -> "0";
      case "--edit-share" -> market ? null : "0.5";
      case "--equal-edit-share" -> market ? null : "0.1";
      case "--where-share" -> String.valueOf(market ? 1 / 3.0 : 0.8);
      case "--rare-where-share" -> market ? null : "0.05";
      case "--within-share" -> market ? "0.5" : null;
      case "--existing-share" -> market ? "0.3" : null;
      default -> null;
    };
  }

  private static double given(CommandSpec command, String option, double otherwise) {
    Number value = command.findOption(option).getValue();
    return value == null ? otherwise : value.doubleValue();
  }

  private static String count(double value) {
    return String.valueOf(Math.max(1, Math.round(value)));
  }
}
