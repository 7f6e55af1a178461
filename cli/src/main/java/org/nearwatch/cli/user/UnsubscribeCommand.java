package org.nearwatch.cli.user;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.nearwatch.client.Nearwatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nearwatch unsubscribe}. */
@Command(name = "unsubscribe", description = "End a subscription.")
public final class UnsubscribeCommand implements Callable<Integer> {
  @Mixin Connection connection;

  @Parameters(paramLabel = "ID")
  String id;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Nearwatch client = connection.open()) {
      System.out.println("unsubscribed, at position " + client.unsubscribe(id).join().position());
    }
    return 0;
  }
}
