package org.nearwatch.cli.user;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.nearwatch.client.Nearwatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nearwatch withdraw}. */
@Command(name = "withdraw", description = "Take posts down. The cluster needs a store.")
public final class WithdrawCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "ID", arity = "1..*")
  List<String> ids;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Nearwatch client = connection.open()) {
      return Receipts.print(
          spec.commandLine(),
          ids,
          client::withdraw,
          receipt -> receipt.id() + (receipt.removed() ? " was withdrawn" : " was not live"));
    }
  }
}
