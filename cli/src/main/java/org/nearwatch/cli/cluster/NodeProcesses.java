package org.nearwatch.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.OwnerOnly;
import org.nearwatch.runtime.ProcessFigures;

/** The processes of one machine's nodes, each a JVM like this one. */
final class NodeProcesses {
  /** Then a node is killed, which is safe: it must survive a crash at any moment. */
  private static final Duration STOP_WAIT = Duration.ofSeconds(10);

  private static final int FIRST_HEAP_MIB = 256;

  /** A node's entry in {@code cluster.json}. */
  record Listing(String name, String role, long pid, String dir, List<String> command) {}

  private record Child(Listing listing, Process process) {}

  private final Path dir;
  private final Path description;
  private final @Nullable Path keys;
  private final boolean isTrial;
  private final List<Child> children = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  NodeProcesses(Path dir, Path description, @Nullable Path keys, boolean isTrial) {
    this.isTrial = isTrial;
    this.dir = dir.toAbsolutePath().normalize();
    this.description = description.toAbsolutePath().normalize();
    this.keys = keys == null ? null : keys.toAbsolutePath().normalize();
  }

  synchronized void start(List<NodeSpec> nodes) throws IOException {
    if (stopping) {
      return;
    }
    OwnerOnly.folder(Durably.createPrivate(dir).resolve("logs"));
    for (NodeSpec node : nodes) {
      Path nodeDir = Durably.createPrivate(dir.resolve(node.name()));
      List<String> command = jvm(node.role(), nodes);
      command.addAll(List.of("node", "--cluster", description.toString()));
      command.addAll(List.of("--name", node.name(), "--dir", nodeDir.toString()));
      if (keys != null) {
        command.addAll(List.of("--keys", keys.toString()));
      }
      if (isTrial && node.role() == Role.GATEWAY) {
        command.add("--trial");
      }
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node.name()).toFile()))
              .start();
      Listing listing =
          new Listing(node.name(), node.role().label(), process.pid(), nodeDir.toString(), command);
      children.add(new Child(listing, process));
      process.onExit().thenAccept(_ -> announceExit(node.name(), process.exitValue()));
    }
  }

  /** This JVM's command, with limits that suit a machine shared by several nodes. */
  private static List<String> jvm(Role role, List<NodeSpec> sharers) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    if (sharers.size() > 1) {
      long memoryMib =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              >> 20;
      int cores = Runtime.getRuntime().availableProcessors();
      var shares =
          new MachineShares(sharers.stream().map(NodeSpec::role).toList(), memoryMib, cores);
      command.add("-Xmx" + shares.heapMib(role) + "m");
      // The user's options below have limited this JVM's heap as they will the node's.
      if (Runtime.getRuntime().maxMemory() >> 20 > FIRST_HEAP_MIB) {
        command.add("-Xms" + FIRST_HEAP_MIB + "m");
      }
      command.add("-D" + ProcessFigures.MACHINE_CORES + "=" + cores);
      command.add("-XX:ActiveProcessorCount=" + shares.cores(role));
      if (shares.forgoesOptimizing(role)) {
        command.add("-XX:TieredStopAtLevel=1");
      }
    } else {
      command.add("-XX:MaxRAMPercentage=65");
    }
    if (role == Role.GATEWAY) {
      // Little of what it makes lives for a second, but G1 would answer a surge's longer pauses
      // with more of them. The heap grows only under load. See journal/collector.md.
      command.add("-XX:+UnlockExperimentalVMOptions");
      command.add("-XX:G1NewSizePercent=40");
      command.add("-XX:GCTimeRatio=99");
    }
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    // Not in the launcher, where the JVM's warning about it would be the first thing a user sees.
    // Only where it is used, since a JVM with it cannot start from the archive of its modules.
    if (role == Role.MATCHER || role == Role.ROUTER) {
      command.add("--add-modules=jdk.incubator.vector");
    }
    command.add("-jar");
    command.add(Path.of(System.getProperty("java.class.path")).toAbsolutePath().toString());
    return command;
  }

  List<Listing> listings() {
    return children.stream().map(Child::listing).toList();
  }

  /** Throws, with the end of its log less any stack frames, if a node has ended. */
  void requireAlive() throws IOException {
    Optional<Child> dead = children.stream().filter(each -> !each.process().isAlive()).findFirst();
    if (dead.isPresent()) {
      String name = dead.get().listing().name();
      List<String> lines =
          Files.readAllLines(log(name)).stream().filter(line -> !line.startsWith("\t")).toList();
      throw new IOException(
          name
              + " could not start:\n  "
              + String.join("\n  ", lines.subList(Math.max(0, lines.size() - 3), lines.size())));
    }
  }

  /** Ends a node as a crash would, and forgets it, so that it can be started again. */
  synchronized void kill(String name) {
    Child child =
        children.stream()
            .filter(each -> each.listing().name().equals(name))
            .findAny()
            .orElseThrow();
    children.remove(child);
    child.process().destroyForcibly();
  }

  synchronized void stop() {
    stopping = true;
    children.forEach(child -> child.process().destroy());
    long deadline = System.nanoTime() + STOP_WAIT.toNanos();
    for (Child child : children) {
      try {
        child.process().waitFor(Duration.ofNanos(deadline - System.nanoTime()));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      child.process().destroyForcibly();
    }
  }

  private Path log(String name) {
    return dir.resolve("logs").resolve(name + ".log");
  }

  private void announceExit(String name, int status) {
    if (!stopping) {
      System.err.printf("%s ended with status %d; its log is %s%n", name, status, log(name));
    }
  }
}
