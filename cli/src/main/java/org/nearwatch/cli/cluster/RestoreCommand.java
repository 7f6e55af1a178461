package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.matcher.store.FeedMark;
import org.nearwatch.raft.Seed;
import org.nearwatch.runtime.Durably;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nearwatch restore}. */
@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Fill the empty folders of log nodes and matchers from a backup. Then start them as usual.",
      "Writes after the backup are lost. Positions leap, so that none is used again."
    })
public final class RestoreCommand implements Callable<Integer> {
  /** The files get their real folders only once all nodes' are there. */
  private static final String DRAFT = "restoring";

  @Parameters(paramLabel = "BACKUP", description = "A folder that `backup` made.")
  Path backup;

  @Option(
      names = "--dir",
      description = "Each node gets its folder in this one (${DEFAULT-VALUE}).")
  Path dir = Path.of(".nearwatch");

  @Option(names = "--cluster", paramLabel = "FILE", description = "The new cluster's description.")
  @Nullable Path clusterFile;

  @Option(
      names = "--host",
      description = "Restore only the nodes of --cluster that have this host.")
  @Nullable String host;

  @Override
  public Integer call() throws IOException {
    BackupManifest manifest = BackupManifest.read(backup);
    if (System.currentTimeMillis() < manifest.takenAtMillis()) {
      throw new IOException(
          "the backup was taken at %s, which is later than this machine's clock; set the clock"
              .formatted(Instant.ofEpochMilli(manifest.takenAtMillis())));
    }
    List<String> names = chosen(manifest);
    FeedBackup.Origin origin = origin();
    boolean again = names.stream().anyMatch(name -> Files.exists(dir.resolve(name).resolve(DRAFT)));
    List<String> left = new ArrayList<>();
    for (String name : names) {
      if (!again || !isUntouched(dir.resolve(name), name, manifest, origin)) {
        requireEmpty(dir.resolve(name));
        left.add(name);
      }
    }
    for (String name : left) {
      Durably.createDirectories(dir.resolve(name).resolve(DRAFT));
    }
    for (String name : left) {
      fill(dir.resolve(name).resolve(DRAFT), name, manifest, origin);
    }
    for (String name : left) {
      finish(dir.resolve(name), name);
    }
    System.out.printf(
        "restored %s through position %d into %s%n",
        names.isEmpty() ? "no node, since none here keeps data," : String.join(", ", names),
        manifest.position(),
        dir);
    return 0;
  }

  /** A node must not take a folder whose restore was cut short for an empty one. */
  static void requireFinished(Path folder) throws IOException {
    if (Files.exists(folder.resolve(DRAFT))) {
      throw new IOException(
          "the restore into %s did not finish; run `nearwatch restore` again".formatted(folder));
    }
  }

  private FeedBackup.Origin origin() throws IOException {
    Path file = backup.resolve(BackupManifest.FILES).resolve(FeedBackup.Origin.FILE);
    try {
      return FeedBackup.Origin.decode(Files.readAllBytes(file));
    } catch (MalformedException e) {
      throw new IOException(file + " is damaged, so nothing was restored", e);
    }
  }

  private List<String> chosen(BackupManifest manifest) throws IOException {
    List<String> all = List.copyOf(manifest.nodes().keySet());
    if (clusterFile == null && host == null) {
      return all;
    }
    if (clusterFile == null || host == null) {
      throw new IllegalArgumentException("--cluster and --host go together");
    }
    List<NodeSpec> nodes = ClusterFile.read(clusterFile).toSpec().nodes();
    if (nodes.stream().anyMatch(node -> node.role() == Role.STORE)) {
      throw new IllegalArgumentException(
          clusterFile + " has store nodes, but the backup is of a cluster without a store");
    }
    List<String> absent =
        all.stream().filter(name -> nodes.stream().noneMatch(n -> n.name().equals(name))).toList();
    if (!absent.isEmpty()) {
      throw new IllegalArgumentException(
          "%s lacks %s, whose data is in the backup; add them, at any address"
              .formatted(clusterFile, String.join(", ", absent)));
    }
    List<String> here =
        nodes.stream().filter(node -> node.host().equals(host)).map(NodeSpec::name).toList();
    if (here.isEmpty()) {
      throw new IllegalArgumentException(clusterFile + " has no node on the host " + host);
    }
    return all.stream().filter(here::contains).toList();
  }

  /** Whether a run that was cut short has finished this folder, and no node has changed it. */
  private static boolean isUntouched(
      Path folder, String node, BackupManifest manifest, FeedBackup.Origin origin)
      throws IOException {
    Path files = folder.resolve(BackupManifest.FILES);
    List<String> copied = Objects.requireNonNull(manifest.nodes().get(node));
    Map<String, byte[]> marks = copied.contains(Seed.FILE) ? Map.of() : marks(origin);
    String[] present = files.toFile().list();
    if (present == null || present.length != copied.size() + marks.size()) {
      return false;
    }
    for (String name : present) {
      Path file = files.resolve(name);
      boolean same =
          copied.contains(name)
              ? Objects.equals(
                  manifest.checksums().get(name),
                  BackupManifest.copy(file, OutputStream.nullOutputStream()))
              : Arrays.equals(marks.get(name), Files.readAllBytes(file));
      if (!same) {
        return false;
      }
    }
    return true;
  }

  private static void requireEmpty(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> present = Files.list(folder)) {
        if (present.anyMatch(entry -> !entry.endsWith(DRAFT) && !entry.endsWith("lost+found"))) {
          throw new IOException(folder + " is not empty; move it aside, or give another --dir");
        }
      }
    }
  }

  private void fill(Path draft, String node, BackupManifest manifest, FeedBackup.Origin origin)
      throws IOException {
    try (Stream<Path> leftOver = Files.list(draft)) {
      for (Path file : leftOver.toList()) {
        Files.delete(file);
      }
    }
    for (String name : Objects.requireNonNull(manifest.nodes().get(node))) {
      Path source = backup.resolve(BackupManifest.FILES).resolve(name);
      try (OutputStream out = Files.newOutputStream(draft.resolve(name))) {
        if (!Objects.equals(manifest.checksums().get(name), BackupManifest.copy(source, out))) {
          throw new IOException("%s is damaged, so %s was not restored".formatted(source, node));
        }
      }
      Durably.sync(draft.resolve(name));
    }
    if (Files.notExists(draft.resolve(Seed.FILE))) {
      markMatcher(draft, origin);
    }
    Durably.sync(draft);
  }

  private static Map<String, byte[]> marks(FeedBackup.Origin origin) {
    return FeedMark.ofBackup(origin.cluster(), new FeedMark.Point(origin.end(), origin.checksum()));
  }

  private static void markMatcher(Path draft, FeedBackup.Origin origin) throws IOException {
    for (var mark : marks(origin).entrySet()) {
      Durably.sync(Files.write(draft.resolve(mark.getKey()), mark.getValue()));
    }
  }

  private static void finish(Path folder, String node) throws IOException {
    Files.move(
        folder.resolve(DRAFT),
        folder.resolve(BackupManifest.FILES),
        StandardCopyOption.ATOMIC_MOVE);
    FolderOwner.claim(folder, node);
    Durably.sync(folder);
  }
}
