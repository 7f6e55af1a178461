package org.nearwatch.cli.user;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code post FILE --replace}. */
final class LoadOptions {
  @Option(
      names = "--ledger",
      paramLabel = "DIR",
      description =
          "With --replace, keep the loaded ids in this folder, and withdraw those that FILE lacks.")
  @Nullable Path ledger;

  @Option(
      names = "--previous",
      paramLabel = "FILE",
      description =
          "With --replace, withdraw the ids that this export has and FILE lacks. It may be"
              + " repeated.")
  List<Path> previous = new ArrayList<>();

  @Option(
      names = "--max-withdrawals",
      paramLabel = "COUNT",
      description = "With --replace, withdraw up to this many posts, however unusual, and no more.")
  @Nullable Long mostWithdrawals;

  @Option(
      names = "--ignore-changes",
      paramLabel = "NAME",
      split = ",",
      description = "With --replace, columns in data whose change is no edit, such as exported_at.")
  List<String> ignored = new ArrayList<>();

  /** Whether a row's absence withdraws its post. */
  boolean withdrawsAbsent() {
    return ledger != null || !previous.isEmpty();
  }

  boolean areGiven() {
    return withdrawsAbsent() || mostWithdrawals != null || !ignored.isEmpty();
  }
}
