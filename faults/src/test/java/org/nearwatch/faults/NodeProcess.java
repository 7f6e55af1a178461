package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One node of {@code cluster.json}, and what can happen to its process and its disk. */
final class NodeProcess {
  final String name;
  final String role;
  final Path dir;
  final Path log;
  private final List<String> command;
  private volatile ProcessHandle process;

  NodeProcess(JsonNode listing) {
    name = listing.required("name").asText();
    role = listing.required("role").asText();
    dir = Path.of(listing.required("dir").asText());
    log = dir.resolveSibling("logs").resolve(name + ".log");
    command = listing.required("command").valueStream().map(JsonNode::asText).toList();
    process = ProcessHandle.of(listing.required("pid").longValue()).orElseThrow();
  }

  long pid() {
    return process.pid();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  Process start() throws IOException {
    Process started =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    process = started.toHandle();
    return started;
  }

  /** Sends SIGKILL, and does not wait. */
  void strike() {
    process.destroyForcibly();
  }

  void kill() throws Exception {
    strike();
    await(name + " to die", () -> !isAlive());
  }

  void terminate() throws Exception {
    process.destroy();
    await(name + " to stop", () -> !isAlive());
  }

  void pause() throws Exception {
    run("sh", "-c", "kill -STOP " + pid());
  }

  void resume() throws Exception {
    run("sh", "-c", "kill -CONT " + pid());
  }

  /** Copies the disk as a crash at this moment would leave it. */
  void backUp() throws Exception {
    pause();
    run("rm", "-rf", backup());
    run("cp", "-R", dir, backup());
    resume();
  }

  void restoreBackup() throws Exception {
    run("rm", "-rf", dir);
    run("cp", "-R", backup(), dir);
  }

  void wipe() throws Exception {
    run("rm", "-rf", dir);
    Files.createDirectory(dir);
  }

  List<Path> files(String prefix) throws IOException {
    try (Stream<Path> all = Files.walk(dir)) {
      return all.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  private Path backup() {
    return dir.resolveSibling(name + ".old");
  }

  @Override
  public String toString() {
    return name;
  }
}
