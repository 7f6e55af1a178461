package org.nearwatch.cli.user;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nearwatch withdraw}. */
@Command(name = "withdraw", description = "Take posts down. The cluster needs a store.")
public final class WithdrawCommand implements Callable<Integer> {
  @Mixin Connection connection;

  @Parameters(paramLabel = "ID", arity = "1..*")
  List<String> ids;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Nearwatch client = connection.open()) {
      List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
      for (String id : ids) {
        receipts.add(client.withdraw(id));
      }
      for (CompletableFuture<Receipt> each : receipts) {
        Receipt receipt = each.join();
        String outcome = receipt.removed() ? " was withdrawn" : " was not live";
        System.out.println(receipt.id() + outcome + ", at position " + receipt.position());
      }
    }
    return 0;
  }
}
