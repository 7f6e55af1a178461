package org.nearwatch.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nearwatch unsubscribe}. */
@Command(name = "unsubscribe", description = "End subscriptions.")
public final class UnsubscribeCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Parameters(paramLabel = "ID")
  List<String> ids = new ArrayList<>();

  @Option(names = "--owner", description = "End all of this owner's. The cluster needs a store.")
  @Nullable String owner;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ids.isEmpty() == (owner == null)) {
      throw new ParameterException(spec.commandLine(), "Give either an ID, or --owner.");
    }
    try (Nearwatch client = connection.open()) {
      if (owner != null) {
        SubscriptionsCommand.forEach(client, owner, (id, _) -> ids.add(id));
        spec.commandLine().getErr().println("subscriptions of this owner: " + ids.size());
      }
      return Receipts.print(spec.commandLine(), ids, client::unsubscribe, _ -> "unsubscribed");
    }
  }
}
