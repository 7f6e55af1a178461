package org.nearwatch.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Runs the packaged product and a few standard tools, and waits for conditions. */
final class Programs {
  /** Only ends a test that would hang. Nothing is expected to come near it. */
  static final Duration PATIENCE = Duration.ofMinutes(3);

  /** The package, unpacked as a user might: somewhere else, in a path with a space. */
  static final Path HOME = unpack();

  private Programs() {}

  static ProcessBuilder nearwatch(List<String> arguments) {
    return nearwatch(HOME, arguments);
  }

  static ProcessBuilder nearwatch(Path home, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(home.resolve("bin/nearwatch").toString()));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("NEARWATCH_"));
    builder.environment().put("NEARWATCH_RUNS", HOME.getParent().toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  /** What a command that must succeed prints. */
  static String run(Object... command) throws IOException, InterruptedException {
    return run(new ProcessBuilder(Stream.of(command).map(Object::toString).toList()));
  }

  static boolean succeeds(Object... command) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(Stream.of(command).map(Object::toString).toList());
    return builder.start().waitFor() == 0;
  }

  static String run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s printed %s", command.command(), output).isZero();
    return output;
  }

  /** An empty folder under {@code target}, which is left there for a look at its logs. */
  static Path freshFolder(String name) throws IOException, InterruptedException {
    Path folder = Path.of("target", "runs", name).toAbsolutePath();
    run("rm", "-rf", folder);
    return Files.createDirectories(folder);
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    await(() -> what, condition);
  }

  /** A condition that fails with an {@link IOException} is not met yet. */
  static void await(Supplier<String> what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      IOException failure = null;
      try {
        if (condition.call()) {
          return;
        }
      } catch (IOException e) {
        failure = e;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError("gave up waiting for " + what.get(), failure);
      }
      Thread.sleep(100);
    }
  }

  /** A call that may block, and fail. */
  interface Call<T, R> {
    R apply(T argument) throws Exception;
  }

  /** For many reads, each of which waits for a tick of the log. */
  static <T, R> List<R> sideBySide(Collection<T> arguments, Call<T, R> call) {
    Function<T, R> unchecked =
        argument -> {
          try {
            return call.apply(argument);
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        };
    return arguments.stream().gather(Gatherers.mapConcurrent(32, unchecked)).toList();
  }

  private static Path unpack() {
    try {
      Path folder = freshFolder("my programs " + Cluster.PORT);
      run("tar", "-xzf", System.getProperty("faults.package"), "-C", folder);
      try (Stream<Path> listing = Files.list(folder)) {
        List<Path> tops = listing.toList();
        assertThat(tops).as("the package's top folders").hasSize(1);
        addClassArchive(tops.getFirst());
        return tops.getFirst();
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot unpack the package", e);
    }
  }

  /**
   * The manual has users make one, which takes seconds. {@code bin/test} has made one of the same
   * jar. Without it a start takes a fifth more.
   */
  private static void addClassArchive(Path home) throws IOException {
    try (var archives = Files.newDirectoryStream(Path.of("../../cli/target"), "*.jsa")) {
      for (Path archive : archives) {
        Files.copy(archive, home.resolve("lib").resolve(archive.getFileName()), COPY_ATTRIBUTES);
      }
    }
  }
}
