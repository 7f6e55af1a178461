package org.nearwatch.faults.aim;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** One node of the {@code cluster.json} that {@code nearwatch up} wrote, and its process. */
public class LocalNode {
  public final String name;
  public final String role;
  public final Path dir;
  public final Path log;
  private final List<String> command;
  private volatile ProcessHandle process;

  /** Refuses a pid that runs another command: the node has ended, and its number was reused. */
  public LocalNode(JsonNode listing) throws IOException {
    name = listing.required("name").asText();
    role = listing.required("role").asText();
    dir = Path.of(listing.required("dir").asText());
    log = dir.resolveSibling("logs").resolve(name + ".log");
    command = listing.required("command").valueStream().map(JsonNode::asText).toList();
    long pid = listing.required("pid").longValue();
    List<String> arguments = command.subList(1, command.size());
    process =
        ProcessHandle.of(pid)
            .filter(
                p -> p.info().arguments().map(Arrays::asList).orElse(List.of()).equals(arguments))
            .orElseThrow(
                () -> new IOException("process %d is not the node %s".formatted(pid, name)));
  }

  public long pid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public Process start() throws IOException {
    return start(UnaryOperator.identity());
  }

  /** Starts it with each word of its command rewritten. */
  public Process start(UnaryOperator<String> rewrite) throws IOException {
    Process started =
        new ProcessBuilder(command.stream().map(rewrite).toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    process = started.toHandle();
    return started;
  }

  /** Sends SIGKILL, and does not wait. */
  public void strike() {
    process.destroyForcibly();
  }

  /** Sends SIGTERM, and does not wait. */
  public void askToStop() {
    process.destroy();
  }

  @Override
  public String toString() {
    return name;
  }
}
