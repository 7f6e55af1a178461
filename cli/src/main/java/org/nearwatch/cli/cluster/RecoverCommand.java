package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Env;
import org.nearwatch.log.LostKeys;
import org.nearwatch.log.SoleConsensus;
import org.nearwatch.raft.ForcedRecovery;
import org.nearwatch.runtime.FolderDisk;
import org.nearwatch.runtime.NodeRuntime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code nearwatch recover}. */
@Command(
    name = "recover",
    sortOptions = false,
    description = {
      "Have a stopped log node go on without log nodes that are gone for good.",
      "Then start it as usual. The log will lack the writes that only they held."
    })
public final class RecoverCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's description.")
  Path clusterFile;

  @Option(names = "--name", required = true, description = "The log node that is to go on.")
  String name;

  @Option(names = "--dir", required = true, description = "That node's folder.")
  Path dir;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NAME",
      description = "The log nodes that are gone.")
  Set<String> without = new TreeSet<>();

  @Option(
      names = "--drop-damaged-keys",
      description =
          "Instead, forget the retry keys that no log node can read. Retries of those writes are"
              + " stored again. The other log nodes must be up, unless they are gone.")
  boolean dropsKeys;

  @Option(
      names = "--drop-damaged-entries",
      description = "Instead, have a single server go on without the last writes of its log.")
  boolean dropsEntries;

  @Option(
      names = "--keys",
      paramLabel = "DIR",
      description = "For that, the nodes' TLS keys, if they have any.")
  @Nullable Path keysDir;

  @Override
  public Integer call() throws IOException {
    if (without.isEmpty() && !dropsKeys && !dropsEntries) {
      throw new ParameterException(
          command.commandLine(),
          "Give --without or --drop-damaged-keys, or for a single server --drop-damaged-entries.");
    }
    ClusterFile file =
        without.isEmpty() ? ClusterFile.readEither(clusterFile) : ClusterFile.read(clusterFile);
    if (dropsEntries && (file.single() == null || dropsKeys)) {
      throw new IllegalArgumentException(
          "--drop-damaged-entries is for a single server, and goes with no other way to recover");
    }
    ClusterSpec cluster = file.toSpec();
    NodeSpec self =
        cluster.withRole(Role.LOG).stream()
            .filter(node -> node.name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "%s has no log node \"%s\"".formatted(clusterFile, name)));
    RestoreCommand.requireFinished(dir);
    if (!Files.isDirectory(dir.resolve(BackupManifest.FILES))) {
      throw new IOException(dir + " is not a node's folder; give the --dir that the node has");
    }
    requireOwn(dir.resolve(BackupManifest.FILES));
    if (dropsKeys) {
      dropKeys(cluster, self);
      return 0;
    } else if (dropsEntries) {
      try (var disk = new FolderDisk(dir)) {
        FolderOwner.claim(dir, name);
        SoleConsensus.orderRecovery(disk);
      }
      command
          .commandLine()
          .getOut()
          .println(
              "Start it as usual. It goes on from the last entry that it can read, and positions"
                  + " leap. This mends no file but entries-*.");
      return 0;
    }
    // The runtime takes the folder's lock, which a running node holds. It runs no logic here.
    try (NodeRuntime runtime = new NodeRuntime(dir, null, _ -> {})) {
      var extent = ForcedRecovery.order(cluster, self, runtime.start(Env::disk), dir, without);
      command
          .commandLine()
          .getOut()
          .printf(
              "%s has the log through entry %d of term %d, and a checkpoint at position %d.%n"
                  + "Start it as usual, and it goes on without %s.%n",
              name,
              extent.end().index(),
              extent.end().term(),
              extent.position(),
              String.join(" and ", without));
    }
    return 0;
  }

  private void dropKeys(ClusterSpec cluster, NodeSpec self) throws IOException {
    List<NodeSpec> peers =
        cluster.withRole(Role.LOG).stream()
            .filter(node -> !node.equals(self) && !without.contains(node.name()))
            .toList();
    var result = new CompletableFuture<LongSummaryStatistics>();
    LongSummaryStatistics lost;
    // With nobody to ask, as in a single server, it opens no link.
    Keys keys = peers.isEmpty() ? null : NodeCommand.keys(keysDir, self);
    try (var runtime = new NodeRuntime(dir, keys, result::completeExceptionally)) {
      lost =
          runtime
              .start(
                  env -> {
                    LostKeys.drop(env, peers, result::complete, result::completeExceptionally);
                    return result;
                  })
              .join();
    }
    if (lost.getCount() == 0) {
      command
          .commandLine()
          .getOut()
          .printf("No retry key had to be dropped. Start %s as usual.%n", name);
      return;
    }
    command
        .commandLine()
        .getOut()
        .printf(
            "%s has dropped the retry keys of %d positions, from %d to %d. Start it as usual.%n",
            name, lost.getCount(), lost.getMin(), lost.getMax());
  }

  /** The node could not open files that another user has written, and would call them damaged. */
  private static void requireOwn(Path folder) throws IOException {
    Path trial = Files.createTempFile(folder, "owner", ".tmp");
    UserPrincipal self = Files.getOwner(trial);
    Files.delete(trial);
    UserPrincipal owner = Files.getOwner(folder);
    if (!owner.equals(self)) {
      throw new IOException(
          "%s belongs to %s, who could not open the files that %s writes; run this as %2$s"
              .formatted(folder, owner.getName(), self.getName()));
    }
  }
}
