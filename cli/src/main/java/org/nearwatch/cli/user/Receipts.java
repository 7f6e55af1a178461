package org.nearwatch.cli.user;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.client.Receipt;
import org.nearwatch.importer.Outcomes;
import org.nearwatch.values.Typed;
import picocli.CommandLine;

/** Sends one write for each id on a command line, and says what became of each. */
final class Receipts {
  interface Call {
    CompletableFuture<Receipt> send(String id) throws InterruptedException;
  }

  private Receipts() {}

  /** Gives the exit status. A failure that is no fault of an id is thrown after the last line. */
  static int print(
      CommandLine command, List<String> ids, Call call, Function<Receipt, String> outcome)
      throws InterruptedException {
    List<CompletableFuture<Receipt>> receipts = new ArrayList<>();
    for (String id : ids) {
      receipts.add(call.send(id));
    }
    int status = 0;
    CompletionException general = null;
    for (int i = 0; i < ids.size(); i++) {
      try {
        Receipt receipt = receipts.get(i).join();
        String line = outcome.apply(receipt) + ", at position " + receipt.position();
        command.getOut().println(Typed.printable(line));
      } catch (CompletionException e) {
        if (e.getCause() instanceof NearwatchException refusal && !Outcomes.isGeneral(refusal)) {
          String line = "nearwatch: " + ids.get(i) + ": " + refusal.getMessage();
          command.getErr().println(Typed.printable(line));
          status = 1;
        } else if (general == null) {
          general = e;
        }
      }
    }
    if (general != null) {
      throw general;
    }
    return status;
  }
}
