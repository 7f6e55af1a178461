package org.nearwatch.cli.user;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.nearwatch.client.Nearwatch;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nearwatch give-up}. */
@Command(
    name = "give-up",
    description =
        "End for good what cannot be rescued of lost groups, so that their areas work again.")
public final class GiveUpCommand extends OperatorCommand {
  static final class Which {
    @Parameters(paramLabel = "GROUP", arity = "1..*", description = "As `status` names them.")
    List<Integer> groups = List.of();

    @Option(names = "--all", description = "Every group that is lost.")
    boolean all;
  }

  @ArgGroup(multiplicity = "1")
  Which which = new Which();

  @Override
  String carryOut(Nearwatch client) throws InterruptedException {
    String groups =
        which.all ? "lost" : which.groups.stream().map(String::valueOf).collect(joining(","));
    JsonNode answer = client.call("POST", "/v1/groups/" + groups + "/give-up");
    return "gave up groups %s at position %d; the subscriptions that could not be rescued now read 410"
        .formatted(answer.path("groups"), answer.path("position").asLong());
  }
}
