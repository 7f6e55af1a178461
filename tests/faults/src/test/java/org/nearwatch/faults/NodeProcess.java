package org.nearwatch.faults;

import static org.nearwatch.faults.Programs.await;
import static org.nearwatch.faults.Programs.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.nearwatch.faults.aim.LocalNode;
import org.nearwatch.testkit.Freezer;

/** What else can happen to a node's process and its disk. */
final class NodeProcess extends LocalNode {
  NodeProcess(JsonNode listing) throws IOException {
    super(listing);
  }

  void kill() throws Exception {
    strike();
    await(name + " to die", () -> !isAlive());
  }

  void terminate() throws Exception {
    askToStop();
    await(name + " to stop", () -> !isAlive());
  }

  void pause() throws Exception {
    Freezer.freeze(pid());
  }

  void resume() throws Exception {
    Freezer.thaw(pid());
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
}
