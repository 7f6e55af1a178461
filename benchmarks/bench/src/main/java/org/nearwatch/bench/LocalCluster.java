package org.nearwatch.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A cluster that the bench starts with {@code nearwatch up}, and stops however the bench ends. */
final class LocalCluster implements AutoCloseable {
  private static final String LAUNCHER_PROPERTY = "nearwatch.launcher";

  /** The options that are passed on to {@code up}, so that no build chooses its own layout. */
  static final class Options {
    @Option(
        names = "--matchers",
        description = "Without --url: matchers in the cluster that is started (${DEFAULT-VALUE}).")
    int matchers = 8;

    @Option(names = "--routers", description = "Its routers (${DEFAULT-VALUE}).")
    int routers = 2;

    @Option(names = "--gateways", description = "Its gateways (${DEFAULT-VALUE}).")
    int gateways = 2;

    @Option(
        names = "--stores",
        description = "Its store nodes (3 or 4 for the shapes with a store, or else none).")
    int stores;

    @Option(
        names = "--all-awake",
        description = "Lets none of its subscriptions sleep, as if /v1/changes had readers.")
    boolean allAwake;

    @Option(names = "--port", description = "Its first port (as for up).")
    @Nullable Integer port;

    @Option(names = "--dir", description = "Its data directory, which is kept (a temporary one).")
    @Nullable Path directory;

    @Option(
        names = "--launcher",
        description = "The bin/nearwatch that starts it, to measure another build (this one).")
    @Nullable Path launcher;
  }

  private final Process process;
  private final Path directory;
  private final boolean temporary;
  private final Thread stopOnExit = new Thread(this::stop);

  LocalCluster(Options options) throws IOException {
    String launcher =
        options.launcher == null
            ? System.getProperty(LAUNCHER_PROPERTY)
            : options.launcher.toAbsolutePath().toString();
    if (launcher == null) {
      throw new IOException(
          "give --url, or run this through bin/nearwatch so that it can start a cluster");
    }
    temporary = options.directory == null;
    directory =
        options.directory == null
            ? Files.createTempDirectory("nearwatch-bench")
            : options.directory;
    var command =
        new ArrayList<>(
            List.of(launcher, "up", "--dir=" + directory, "--matchers=" + options.matchers));
    command.add("--routers=" + options.routers);
    command.add("--gateways=" + options.gateways);
    command.add("--stores=" + options.stores);
    if (options.allAwake) {
      command.add("--set=awake_seconds=0");
    }
    if (options.port != null) {
      command.add("--port=" + options.port);
    }
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  Path directory() {
    return directory;
  }

  /** Waits until the cluster is ready, passing on what it prints, and returns its gateways. */
  List<URI> awaitGateways(PrintWriter out) throws IOException {
    out.println("starting a cluster in " + directory + "; a failed run leaves its logs there");
    BufferedReader lines = process.inputReader();
    String line;
    do {
      line = lines.readLine();
      if (line == null) {
        throw new IOException(
            "the cluster stopped before it was ready; its logs are in " + directory);
      }
      out.println(line);
      out.flush();
    } while (!line.startsWith("ready "));
    Thread.startVirtualThread(() -> lines.lines().forEach(out::println));
    return new ObjectMapper()
        .readTree(directory.resolve("cluster.json").toFile())
        .path("gateways")
        .valueStream()
        .map(url -> URI.create(url.asText()))
        .toList();
  }

  private void stop() {
    process.toHandle().destroy();
    process.onExit().join();
    // The nodes' files may take many gigabytes, which the next run would lack.
    deleteIfTemporary(
        file -> !file.equals(directory) && !file.startsWith(directory.resolve("logs")));
  }

  @Override
  public void close() {
    stop();
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
  }

  /** Deletes the stopped cluster's logs, if they are in a temporary directory. */
  void discard() {
    deleteIfTemporary(_ -> true);
  }

  private void deleteIfTemporary(Predicate<Path> chosen) {
    if (temporary) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(chosen).sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
