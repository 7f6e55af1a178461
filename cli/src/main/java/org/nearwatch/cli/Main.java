package org.nearwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nearwatch.cli.cluster.BackupCommand;
import org.nearwatch.cli.cluster.DemoCommand;
import org.nearwatch.cli.cluster.KeysCommand;
import org.nearwatch.cli.cluster.NodeCommand;
import org.nearwatch.cli.cluster.RecoverCommand;
import org.nearwatch.cli.cluster.RestoreCommand;
import org.nearwatch.cli.cluster.UpCommand;
import org.nearwatch.cli.user.ExplainCommand;
import org.nearwatch.cli.user.ForwardCommand;
import org.nearwatch.cli.user.GiveUpCommand;
import org.nearwatch.cli.user.OperatorCommand;
import org.nearwatch.cli.user.StatusCommand;
import org.nearwatch.cli.user.SubscriptionsCommand;
import org.nearwatch.cli.user.UnsubscribeCommand;
import org.nearwatch.cli.user.WatchCommand;
import org.nearwatch.cli.user.WithdrawCommand;
import org.nearwatch.cli.user.WriteCommand;
import org.nearwatch.client.NearwatchException;
import org.nearwatch.core.cluster.NameClaim;
import org.nearwatch.core.wire.Format;
import org.nearwatch.values.Typed;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point. */
@Command(
    name = "nearwatch",
    description = "Keeps the k nearest posts that mention your keywords, exactly and live.",
    footer = "To measure a cluster, see `nearwatch bench --help` and `nearwatch generate --help`.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          NodeCommand.class,
          KeysCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          RecoverCommand.class,
          WriteCommand.SubscribeCommand.class,
          WriteCommand.ResubscribeCommand.class,
          WriteCommand.PostCommand.class,
          WatchCommand.class,
          ForwardCommand.class,
          WithdrawCommand.class,
          SubscriptionsCommand.class,
          ExplainCommand.class,
          UnsubscribeCommand.class,
          StatusCommand.class,
          OperatorCommand.Drain.class,
          OperatorCommand.Undrain.class,
          OperatorCommand.Release.class,
          OperatorCommand.Forget.class,
          GiveUpCommand.class,
          OperatorCommand.Planner.class,
          OperatorCommand.Finalize.class,
          OperatorCommand.DismissLoss.class,
          HelpCommand.class);

  /** The option, also with a slip of the hand, and its value. */
  private static final Pattern TOKEN = Pattern.compile("(?i)-tok\\w*[=\\s]+(?:bearer\\s+)?(\\S+)");

  /** A webhook's secret, which may be given where its file's name belongs. */
  private static final Pattern SECRET = Pattern.compile("whsec_[A-Za-z0-9+/=]{16,}");

  private Main() {}

  public static void main(String[] args) {
    run(args, List.of());
  }

  /** Runs a command, which may be one of {@code more}, and ends the process. */
  public static void run(String[] args, List<CommandLine> more) {
    // System.out would hide a full disk or a closed pipe from checkError.
    var out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    int status = commandLine(args, more).setOut(out).execute(args);
    out.flush();
    System.exit(status);
  }

  /** Reading every command's options would be a fifth of a short run, so a named one is alone. */
  static CommandLine commandLine(String[] args, List<CommandLine> more) {
    CommandLine main = new CommandLine(new Main());
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(each -> args.length > 0 && each != HelpCommand.class)
            .filter(each -> each.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    (named.isEmpty() ? COMMANDS : named).forEach(main::addSubcommand);
    more.forEach(main::addSubcommand);
    return main.setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Path.class, LocalPath::parse)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Main::explainUsage)
        .setExecutionExceptionHandler((failure, command, _) -> explain(failure, command));
  }

  /** The whole usage would push the cause off the screen. */
  private static int explainUsage(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    if (args.length == 0) {
      command.usage(err);
    } else {
      err.println("nearwatch: " + withoutTokens(String.valueOf(mistake.getMessage()), args));
      UnmatchedArgumentException.printSuggestions(mistake, err);
      err.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    }
    return command.getCommandSpec().exitCodeOnInvalidInput();
  }

  /** The parser quotes the words that it cannot place, and jobs' errors go to shared logs. */
  private static String withoutTokens(String message, String[] args) {
    for (Matcher given = TOKEN.matcher(String.join(" ", args)); given.find(); ) {
      message = message.replaceAll(Pattern.quote(given.group(1)) + "\\s*'", "[token]'");
    }
    return withoutSecrets(message);
  }

  private static String withoutSecrets(String message) {
    return SECRET.matcher(message).replaceAll("[secret]");
  }

  /** A mistake of the user's or the machine's gets one line; a bug gets its stack trace. */
  private static int explain(Throwable failure, CommandLine command) {
    if ((failure instanceof CompletionException || failure instanceof UncheckedIOException)
        && failure.getCause() != null) {
      return explain(failure.getCause(), command);
    }
    String message =
        switch (failure) {
          case NoSuchFileException e -> e.getFile() + " does not exist";
          case AccessDeniedException e -> "no permission for " + e.getFile();
          case FileAlreadyExistsException e -> e.getFile() + " exists already";
          case NearwatchException e -> Typed.printable(e.getMessage() + remedy(e.status()));
          case IOException _,
              IllegalArgumentException _,
              Format.UnknownVersionException _,
              NameClaim.TakenException _ ->
              failure.getMessage();
          default -> null;
        };
    if (message == null) {
      failure.printStackTrace(command.getErr());
    } else {
      ("nearwatch: " + withoutSecrets(message))
          .lines()
          .map(Typed::printable)
          .forEach(command.getErr()::println);
    }
    return 1;
  }

  private static String remedy(int status) {
    return switch (status) {
      case 401 -> "; give a token with NEARWATCH_TOKEN or --token";
      case 495 -> "; give the cluster's ca.crt with NEARWATCH_CA or --ca";
      default -> "";
    };
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"nearwatch " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
