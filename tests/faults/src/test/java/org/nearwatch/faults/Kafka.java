package org.nearwatch.faults;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;

/** A Kafka broker and Connect workers, as real processes on loopback. */
final class Kafka implements AutoCloseable {
  static final String ADDRESS = "127.0.0.1:" + (Cluster.PORT + 490);
  static final Map<String, Object> BROKER =
      Map.of("bootstrap.servers", ADDRESS, "max.block.ms", Programs.PATIENCE.toMillis());

  private static final String CONTROLLER = "127.0.0.1:" + (Cluster.PORT + 491);
  private static final int FIRST_REST_PORT = Cluster.PORT + 492;

  private final Path dir;
  private final Path brokerFile;
  private final List<Process> started = new CopyOnWriteArrayList<>();
  private final Thread atExit = new Thread(() -> started.forEach(Kafka::kill));

  Kafka(Path dir) throws IOException, InterruptedException {
    this.dir = dir;
    brokerFile =
        Files.writeString(
            dir.resolve("broker.properties"),
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://%s,CONTROLLER://%s
            controller.quorum.voters=1@%2$s
            controller.listener.names=CONTROLLER
            log.dirs=kafka
            num.partitions=4
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.state.log.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            group.initial.rebalance.delay.ms=0
            log.cleaner.dedupe.buffer.size=4000000
            """
                .formatted(ADDRESS, CONTROLLER));
    Programs.run(
        java("kafka.tools.StorageTool", "format", "-t", Uuid.randomUuid(), "-c", brokerFile));
    Runtime.getRuntime().addShutdownHook(atExit);
  }

  Process startBroker() throws IOException {
    return start("broker", java("kafka.Kafka", brokerFile));
  }

  Process startWorker(String connector) throws IOException {
    Path workerFile =
        Files.writeString(
            dir.resolve("worker.properties"),
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            plugin.path=%s
            plugin.discovery=service_load
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            offset.storage.file.filename=offsets
            offset.flush.interval.ms=1000
            consumer.session.timeout.ms=10000
            """
                .formatted(
                    ADDRESS,
                    FIRST_REST_PORT + started.size(),
                    Programs.HOME.resolve("lib/kafka-connect")));
    Path file = Files.writeString(dir.resolve("sink.properties"), connector);
    return start(
        "worker", java("org.apache.kafka.connect.cli.ConnectStandalone", workerFile, file));
  }

  static long committed(Admin admin, String connector) throws IOException, InterruptedException {
    try {
      return admin
          .listConsumerGroupOffsets("connect-" + connector)
          .partitionsToOffsetAndMetadata()
          .get()
          .values()
          .stream()
          .mapToLong(OffsetAndMetadata::offset)
          .sum();
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  /**
   * The connector of docs/kafka.md, for this broker's topics. A later line overrides one of its
   * settings.
   */
  static String manualsSink(String url) throws IOException {
    String page = Files.readString(Programs.HOME.resolve("docs/kafka.md"));
    return page.split("```properties\n", -1)[1].split("```", -1)[0].replace(
            "http://127.0.0.1:7700", url)
        + "nearwatch.partitions=4\ntasks.max=2\n";
  }

  static void kill(Process process) {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    started.forEach(Kafka::kill);
    Runtime.getRuntime().removeShutdownHook(atExit);
  }

  private Process start(String name, ProcessBuilder command) throws IOException {
    Redirect log = Redirect.appendTo(dir.resolve(name + ".log").toFile());
    started.add(command.redirectErrorStream(true).redirectOutput(log).start());
    return started.getLast();
  }

  /** The worker must find the client in the package, so it is not on this class path. */
  private ProcessBuilder java(Object... arguments) {
    String jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> entry.endsWith(".jar") && !entry.contains("nearwatch-client"))
            .collect(joining(File.pathSeparator));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of(java, "-Xmx384m", "-XX:TieredStopAtLevel=1", "-cp", jars));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    return new ProcessBuilder(command).directory(dir.toFile());
  }
}
