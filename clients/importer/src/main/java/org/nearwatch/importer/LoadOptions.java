package org.nearwatch.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code post FILE --replace}. */
public final class LoadOptions {
  @Option(
      names = "--ledger",
      paramLabel = "DIR",
      description =
          "With --replace, keep the loaded ids in this folder, and withdraw those that FILE lacks.")
  @Nullable Path ledger;

  @Option(
      names = "--whole",
      description = "With --ledger, vouch that FILE is whole, since its writer has ended well.")
  boolean isWhole;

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

  @Option(
      names = "--numbers",
      paramLabel = "NAME",
      split = ",",
      description = "With --replace, columns in data in which 4.5 for 4.50 is no edit.")
  List<String> numbers = new ArrayList<>();

  @Option(
      names = "--texts",
      paramLabel = "NAME",
      split = ",",
      description = "With --replace, columns in data in which 1.1 for 1.10 is an edit.")
  List<String> texts = new ArrayList<>();

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "With --replace, a name for this export. A load stops earlier ones of its source, which"
              + " by default are all with the same token.")
  @Nullable String source;

  /** The source as the cluster knows it. It shows nothing of the token. */
  String sourceFor(@Nullable String token) {
    String name =
        source == null ? "token " + requireNonNullElse(token, "").strip() : "name " + source;
    return "load:" + UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
  }

  public boolean areGiven() {
    return ledger != null
        || isWhole
        || mostWithdrawals != null
        || source != null
        || !ignored.isEmpty()
        || !numbers.isEmpty()
        || !texts.isEmpty();
  }
}
