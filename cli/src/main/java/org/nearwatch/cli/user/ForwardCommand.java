package org.nearwatch.cli.user;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.cli.forward.Forwarder;
import org.nearwatch.cli.forward.PlaceFile;
import org.nearwatch.cli.forward.Printer;
import org.nearwatch.cli.forward.Recipient;
import org.nearwatch.cli.forward.Webhook;
import org.nearwatch.cli.forward.WebhookSigner;
import org.nearwatch.client.AlertQuery;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.values.Typed;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code nearwatch forward}. */
@Command(
    name = "forward",
    description = "Post every alert to a webhook, or print it, and lose none across restarts.")
public final class ForwardCommand implements Callable<Integer> {
  private static final Pattern PART = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  /** Their bodies must fit the heap that the launcher gives. */
  private static final int MOST_REQUESTS = 32;

  @Spec CommandSpec spec;
  @Mixin ConnectionOptions connection;

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description = "Where to post. Without it, each event is printed as a line of JSON.")
  @Nullable String webhook;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "The secret to sign with: whsec_ and base64.")
  @Nullable Path secretFile;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Where it keeps its place. With no such file yet, it begins at the present.")
  @Nullable Path state;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Only part I of N, counted from 0, so that N forwarders can share the work.")
  String part = "0/1";

  @Option(
      names = "--after",
      paramLabel = "POSITION",
      description = "With no state yet, begin after this position.")
  @Nullable Long after;

  @Option(
      names = "--skip-lost",
      description = "If alerts are no longer kept, say which, and go on from the oldest that are.")
  boolean skipsLost;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long the webhook may take to answer (${DEFAULT-VALUE}).")
  int timeoutSeconds = 30;

  @Option(
      names = "--requests",
      paramLabel = "COUNT",
      description = "How many may be under way at once, while it is behind (${DEFAULT-VALUE}).")
  int requests = 4;

  @Override
  public Integer call() throws IOException, InterruptedException {
    AlertQuery first = firstQuery();
    Recipient recipient = recipient();
    try (PlaceFile file = state == null ? null : new PlaceFile(state);
        Nearwatch client = connection.open()) {
      AlertQuery start = file == null ? first : file.readOr(first);
      if (after != null && !start.after().equals(first.after())) {
        note("--after counts only at a first start, and " + state + " has a place");
      }
      var forwarder = new Forwarder(client, start, recipient, file, this::note);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> saveAtExit(forwarder)));
      forwarder.run(skipsLost);
    }
    return 1;
  }

  private AlertQuery firstQuery() {
    Matcher given = PART.matcher(part.strip());
    int index = given.matches() ? Integer.parseInt(given.group(1)) : 0;
    int count = given.matches() ? Integer.parseInt(given.group(2)) : 0;
    if (index >= count) {
      throw mistake("--part must be I/N with I from 0 to N - 1, such as 0/4; got " + part);
    } else if (count > Part.MAX_COUNT) {
      throw mistake("--part must be one of at most " + Part.MAX_COUNT + "; got " + part);
    } else if (after != null && after < 0) {
      throw mistake("--after must be a position, got " + after);
    }
    return (after == null ? AlertQuery.fromNow() : AlertQuery.after(after)).inPart(index, count);
  }

  private Recipient recipient() throws IOException {
    if (webhook == null && secretFile == null) {
      PrintWriter out = spec.commandLine().getOut();
      Path output = Path.of("/dev/stdout");
      return state != null && Files.isRegularFile(output)
          ? Printer.appendingTo(output, out, FileDescriptor.out::sync)
          : new Printer(out, () -> {});
    } else if (webhook == null) {
      throw mistake("--secret-file needs a --webhook");
    } else if (secretFile == null || state == null) {
      throw mistake("--webhook needs a --secret-file and a --state");
    } else if (timeoutSeconds < 1) {
      throw mistake("--timeout must be 1 or more, got " + timeoutSeconds);
    } else if (requests < 1 || requests > MOST_REQUESTS) {
      throw mistake("--requests must be 1 to " + MOST_REQUESTS + ", got " + requests);
    }
    var signer = new WebhookSigner(secretFile);
    try {
      return new Webhook(webhook, signer, Duration.ofSeconds(timeoutSeconds), requests, this::note);
    } catch (IllegalArgumentException e) {
      throw mistake(String.valueOf(e.getMessage()));
    }
  }

  private ParameterException mistake(String message) {
    return new ParameterException(spec.commandLine(), message + ".");
  }

  /** So that a stop by a signal repeats less. */
  private void saveAtExit(Forwarder forwarder) {
    try {
      forwarder.save();
    } catch (IOException e) {
      note(String.valueOf(e.getMessage()));
    }
  }

  private void note(String words) {
    spec.commandLine().getErr().println(Typed.printable(words));
  }
}
