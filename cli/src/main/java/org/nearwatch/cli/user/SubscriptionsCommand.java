package org.nearwatch.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Json;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Subscription;
import org.nearwatch.client.SubscriptionPage;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code nearwatch subscriptions}. */
@Command(
    name = "subscriptions",
    description = "List subscriptions, one a line. The cluster needs a store.")
public final class SubscriptionsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Option(
      names = "--owner",
      description = "Only this owner's. Listing all needs the operator's token.")
  @Nullable String owner;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (Nearwatch client = connection.open()) {
      forEach(
          client,
          owner,
          (id, subscription) -> {
            ObjectNode line = Json.MAPPER.createObjectNode().put("id", id);
            line.setAll(Json.MAPPER.<ObjectNode>valueToTree(subscription));
            out.print(Json.escape(line.toString(), Typed.UNPRINTABLE) + "\n");
          });
    }
    if (out.checkError()) {
      throw new IOException(
          "the list cannot be written: the output is closed, or its disk is full");
    }
    return 0;
  }

  static void forEach(
      Nearwatch client, @Nullable String owner, BiConsumer<String, Subscription> action)
      throws InterruptedException {
    String cursor = null;
    do {
      SubscriptionPage page = client.subscriptions(owner, cursor);
      page.subscriptions().forEach(action);
      cursor = page.cursor();
    } while (cursor != null);
  }
}
