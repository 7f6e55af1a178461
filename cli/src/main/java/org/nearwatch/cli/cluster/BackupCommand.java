package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.raft.Seed;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.FolderSockets;
import org.nearwatch.runtime.NodeRuntime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nearwatch backup}. */
@Command(
    name = "backup",
    sortOptions = false,
    description = {
      "Copy a running cluster into a folder, from any machine that reaches its nodes.",
      "The backup holds every write that was acknowledged before it began."
    })
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BACKUP", description = "A new or empty folder.")
  Path backup;

  @Mixin CopyOptions options = new CopyOptions();

  @Override
  public Integer call() throws IOException {
    ClusterFile description = ClusterFile.readEither(options.clusterFile);
    ClusterSpec cluster = description.toSpec();
    List<NodeSpec> logs = cluster.withRole(Role.LOG);
    FolderSockets sockets = description.single() == null ? null : options.sockets(cluster);
    Keys keys = sockets == null ? options.keys(cluster) : null;
    try (Stream<Path> present = Files.list(Durably.createPrivate(backup))) {
      if (present.anyMatch(entry -> !entry.endsWith("lost+found"))) {
        throw new IOException(backup + " is not empty; give each backup a folder of its own");
      }
    }
    var result = new CompletableFuture<BackupRun.Result>();
    SortedMap<String, List<String>> nodes = new TreeMap<>();
    BackupRun.Result copied;
    try (var runtime =
        sockets == null
            ? new NodeRuntime(backup, keys, result::completeExceptionally)
            : NodeRuntime.inServer(backup, sockets, result::completeExceptionally)) {
      Env env = runtime.start(given -> given);
      runtime.start(_ -> new BackupRun(env, cluster, options.timeoutMillis(), result));
      copied = result.join();
      List<String> logFiles = new ArrayList<>(copied.feed().finish());
      Seed.write(env.disk(), env.loop().random());
      logFiles.add(Seed.FILE);
      logs.forEach(log -> nodes.put(log.name(), logFiles));
    }
    for (var part : copied.parts().holders(copied.extent().plan()).entrySet()) {
      List<String> files = Objects.requireNonNull(copied.snapshots().get(part.getKey())).files();
      for (String holder : part.getValue()) {
        nodes.computeIfAbsent(holder, _ -> new ArrayList<>()).addAll(files);
      }
    }
    CarriedSettings.of(description)
        .write(backup.resolve(BackupManifest.FILES).resolve(CarriedSettings.IN_BACKUP));
    long end = copied.extent().end();
    new BackupManifest(BackupManifest.VERSION, end, copied.takenAtMillis(), nodes, tidy(nodes))
        .write(backup, copied.latestMillis());
    System.out.printf(
        "backed up %d %s through position %d into %s%n",
        copied.snapshots().size(), copied.parts().name(), end, backup);
    List<Integer> damaged =
        copied.snapshots().entrySet().stream()
            .filter(each -> each.getValue().isDamaged())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (!damaged.isEmpty()) {
      throw new IOException(
          ("this backup can be restored, but lacks records of the %s %s that no node can read:"
                  + " keep your earlier backups, and see `nearwatch status`")
              .formatted(copied.parts().name(), damaged));
    }
    return 0;
  }

  /** Deletes the files that no restore needs, and gives the checksums of the others. */
  private SortedMap<String, Long> tidy(SortedMap<String, List<String>> nodes) throws IOException {
    Path folder = backup.resolve(BackupManifest.FILES);
    Set<String> needed = new TreeSet<>(Set.of(CarriedSettings.IN_BACKUP));
    nodes.values().forEach(needed::addAll);
    SortedMap<String, Long> checksums = BackupManifest.checksums(folder, List.copyOf(needed));
    try (Stream<Path> present = Files.list(folder)) {
      for (Path file : present.toList()) {
        if (!checksums.containsKey(file.getFileName().toString())) {
          Files.delete(file);
        }
      }
    }
    return checksums;
  }
}
