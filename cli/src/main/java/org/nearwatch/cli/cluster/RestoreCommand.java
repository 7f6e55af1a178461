package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Rehousing;
import org.nearwatch.core.plan.Shard;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.wire.FormatLevel;
import org.nearwatch.log.FeedBackup;
import org.nearwatch.matcher.disk.FeedMark;
import org.nearwatch.raft.Seed;
import org.nearwatch.replica.ClusterMark;
import org.nearwatch.runtime.FolderDisk;
import org.nearwatch.runtime.LevelMark;
import org.nearwatch.store.ShardDraft;
import org.nearwatch.upgrade.StoreFounding;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nearwatch restore}. */
@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Fill the empty folders of a new cluster's nodes from a backup. Then start them as usual.",
      "Writes after the backup are lost. Positions leap, so that none is used again.",
      "A cluster that had no store gets one if the new cluster has store nodes."
    })
public final class RestoreCommand implements Callable<Integer> {
  /** Where a new store is made. No node can have this name. */
  private static final String WORKSHOP = ".founding";

  private static final List<Role> KEEPING_DATA = List.of(Role.LOG, Role.MATCHER, Role.STORE);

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

  @Option(names = "--single", description = "Restore for `up --single`.")
  boolean single;

  @Option(names = "--stores", description = "On loopback, how many store nodes (as in the backup).")
  @Nullable Integer stores;

  @Option(names = "--matchers", description = "On loopback, how many matchers (as in the backup).")
  @Nullable Integer matchers;

  @Option(
      names = "--logs",
      description = "On loopback, how many log nodes, 3 or 5 (as in the backup).")
  @Nullable Integer logs;

  @Option(
      names = "--lifetime",
      paramLabel = "SECONDS",
      description =
          "When the cluster gets its store, let the old posts expire so long after the backup,"
              + " or with 0 never (the setting post_lifetime_seconds).")
  @Nullable Integer lifetimeSeconds;

  @Override
  public Integer call() throws IOException {
    var _ = LevelMark.open(backup);
    BackupManifest manifest = BackupManifest.read(backup);
    manifest.requirePast();
    try {
      new Run(manifest).restore();
    } finally {
      FileUtils.deleteQuietly(dir.resolve(WORKSHOP).toFile());
    }
    return 0;
  }

  /** A node must not take a folder whose restore was cut short for an empty one. */
  static void requireFinished(Path folder) throws IOException {
    if (RestoredFolder.isUnfinished(folder)) {
      throw new IOException(
          "the restore into %s did not finish; run `nearwatch restore` again".formatted(folder));
    }
  }

  private final class Run {
    private final Path files = backup.resolve(BackupManifest.FILES);
    private final BackupManifest manifest;
    private final byte[] logState;
    private final FeedBackup.Origin origin;
    private final ClusterSpec cluster;

    /** Null in a backup from before 0.5.0. */
    private final @Nullable CarriedSettings carried;

    /** The plan with which the new cluster starts. */
    private final Plan plan;

    private @Nullable RestoreStock stock;

    Run(BackupManifest manifest) throws IOException {
      this.manifest = manifest;
      manifest.verify(files, List.of(FeedBackup.Origin.FILE));
      logState = Files.readAllBytes(files.resolve(FeedBackup.Origin.FILE));
      origin = FeedBackup.Origin.decode(logState);
      FormatLevel.ofThisRelease().require(origin.plan().level(), backup.toString());
      carried = carriedSettings();
      cluster =
          newCluster(
              manifest, origin.plan(), Objects.requireNonNullElse(carried, CarriedSettings.NONE));
      boolean hasStore = !cluster.withRole(Role.STORE).isEmpty();
      if (lifetimeSeconds != null && (origin.plan().hasStore() || !hasStore)) {
        throw new IllegalArgumentException(
            "--lifetime is only for a backup without a store that is restored onto store nodes");
      } else if (lifetimeSeconds != null && lifetimeSeconds < 0) {
        throw new IllegalArgumentException("--lifetime must be 0 or more, got " + lifetimeSeconds);
      } else if (origin.plan().hasStore() && !hasStore) {
        throw new IllegalArgumentException(
            "the backup has a store, so the new cluster needs store nodes");
      } else if (hasStore && origin.plan().lanes().isEmpty()) {
        throw new IllegalArgumentException(
            "the backup is of a cluster that never started, so start a new one instead");
      } else if (hasStore && cluster.withRole(Role.MATCHER).isEmpty()) {
        throw new IllegalArgumentException("the new cluster needs a matcher");
      }
      long lifetime =
          lifetimeSeconds != null
              ? lifetimeSeconds
              : cluster.settings().get(Setting.POST_LIFETIME_SECONDS);
      plan = hasStore ? Rehousing.onto(cluster, origin.plan(), lifetime) : origin.plan();
    }

    private @Nullable CarriedSettings carriedSettings() throws IOException {
      if (!manifest.checksums().containsKey(CarriedSettings.IN_BACKUP)) {
        return null;
      }
      manifest.verify(files, List.of(CarriedSettings.IN_BACKUP));
      return CarriedSettings.read(files.resolve(CarriedSettings.IN_BACKUP));
    }

    void restore() throws IOException {
      requireHolders();
      List<NodeSpec> nodes =
          cluster.nodes().stream()
              .filter(
                  node ->
                      KEEPING_DATA.contains(node.role())
                          && (host == null || node.host().equals(host)))
              .sorted(Comparator.comparing(NodeSpec::name))
              .toList();
      boolean again =
          nodes.stream().anyMatch(node -> RestoredFolder.isUnfinished(dir.resolve(node.name())));
      List<NodeSpec> left = new ArrayList<>();
      for (NodeSpec node : nodes) {
        if (!again || !folderOf(node).isUntouched()) {
          RestoredFolder.requireEmpty(dir.resolve(node.name()));
          left.add(node);
        }
      }
      for (NodeSpec node : left) {
        RestoredFolder.begin(dir.resolve(node.name()));
      }
      for (NodeSpec node : left) {
        folderOf(node).fill();
      }
      if (clusterFile == null) {
        Objects.requireNonNullElse(carried, CarriedSettings.NONE)
            .write(dir.resolve(CarriedSettings.RESTORED));
      }
      for (NodeSpec node : left) {
        folderOf(node).finish();
      }
      System.out.printf(
          "restored %s through position %d into %s%n",
          nodes.isEmpty()
              ? "no node, since none here keeps data,"
              : String.join(", ", nodes.stream().map(NodeSpec::name).toList()),
          manifest.position(),
          dir);
      tellOfSettings();
    }

    private void tellOfSettings() throws IOException {
      if (carried == null) {
        System.out.println(
            "this backup is too old to hold its cluster's settings and origins; give any again "
                + (clusterFile == null ? "with `up --set` and `--origin`" : "in " + clusterFile));
      } else if (clusterFile != null) {
        for (String change : carried.changesIn(CarriedSettings.of(ClusterFile.read(clusterFile)))) {
          System.out.println(clusterFile + " changes the setting " + change);
        }
      }
    }

    /** Without a store, a group has no other source than its holders' files. */
    private void requireHolders() {
      SortedSet<String> absent = new TreeSet<>();
      plan.groups().values().forEach(group -> absent.addAll(group.matchers()));
      cluster.withRole(Role.MATCHER).forEach(node -> absent.remove(node.name()));
      if (!absent.isEmpty()) {
        throw new IllegalArgumentException(
            "%s lacks %s, whose data is in the backup; add them, at any address"
                .formatted(
                    Objects.toString(clusterFile, "the new cluster"), String.join(", ", absent)));
      }
    }

    private RestoredFolder folderOf(NodeSpec node) throws IOException {
      RestoreStock source =
          node.role() == Role.STORE
              ? stock()
              : new RestoreStock(files::resolve, manifest.checksums());
      SortedMap<String, Long> copied = new TreeMap<>(source.checksums());
      Map<String, byte[]> made =
          Map.ofEntries(
              ClusterMark.ofBackup(
                  origin.cluster(), ClusterMark.Source.of(origin.end(), plan.shards())));
      if (node.role() == Role.LOG) {
        byte[] state = plan.hasStore() ? FeedBackup.withPlan(logState, plan) : logState;
        if (single) {
          state =
              FeedBackup.withRetryWindow(
                  state, cluster.settings().getInt(Setting.RETRY_WINDOW_POSITIONS));
        }
        Set<String> segments = Set.copyOf(FeedBackup.segmentsOf(state));
        copied.keySet().removeIf(file -> !segments.contains(file) && !file.equals(Seed.FILE));
        made = Map.of(FeedBackup.Origin.FILE, state);
      } else if (plan.hasStore()) {
        List<Shard> held =
            plan.shards().stream().filter(shard -> shard.holder(node.name()) != null).toList();
        copied
            .keySet()
            .removeIf(
                file -> held.stream().noneMatch(shard -> ShardDraft.owns(shard.number(), file)));
      } else {
        copied
            .keySet()
            .retainAll(Set.copyOf(manifest.nodes().getOrDefault(node.name(), List.of())));
        made =
            FeedMark.ofBackup(
                origin.cluster(), new FeedMark.Point(origin.end(), origin.checksum()));
      }
      // A store may be of a later level than a log that has lost its finalize.
      int level = Math.max(plan.level(), LevelMark.open(backup).current());
      return new RestoredFolder(dir.resolve(node.name()), source.paths(), copied, made, level);
    }

    private RestoreStock stock() throws IOException {
      if (stock == null) {
        stock =
            origin.plan().hasStore()
                ? RestoreStock.ofShards(
                    backup, manifest, origin.plan(), origin.wallMillis(), dir.resolve(WORKSHOP))
                : found();
      }
      return stock;
    }

    private RestoreStock found() throws IOException {
      SortedSet<String> names = new TreeSet<>(manifest.checksums().keySet());
      manifest.verify(files, names);
      long seconds = plan.shards().getFirst().foundingLifetime();
      long takenAt = manifest.latestMillis(backup, origin.wallMillis());
      long expiry = seconds == 0 ? PostFacts.NEVER : takenAt + 1000 * seconds;
      if (expiry < System.currentTimeMillis()) {
        throw new IllegalArgumentException(
            "with a lifetime of %d s all posts would have expired at %s; give a longer --lifetime, or 0 for none"
                .formatted(seconds, Instant.ofEpochMilli(expiry)));
      }
      try (var disk = new FolderDisk(dir.resolve(WORKSHOP))) {
        StoreFounding.Tally tally =
            new StoreFounding(
                    FolderDisk.reading(backup), names, origin, plan.shards().size(), expiry)
                .write(disk);
        System.out.printf(
            "made a store of %d subscriptions and the %d posts in their results, of which %d keep"
                + " matches that today's words would change%n",
            tally.subscriptions(), tally.posts(), tally.amended());
        RestoreStock.tellOfLeftOut(
            tally.leftOut().size(),
            tally.leftOut().stream()
                .limit(10)
                .map(String::valueOf)
                .collect(Collectors.joining(", ")));
        System.out.println(
            seconds == 0
                ? "these posts stay until they are withdrawn; to let them expire, restore into"
                    + " empty folders with --lifetime SECONDS"
                : "these posts expire from " + Instant.ofEpochMilli(expiry) + " on, oldest first");
        Path folder = dir.resolve(WORKSHOP).resolve(BackupManifest.FILES);
        return new RestoreStock(folder::resolve, BackupManifest.checksums(folder, disk.list()));
      }
    }
  }

  private ClusterSpec newCluster(BackupManifest manifest, Plan old, CarriedSettings carried)
      throws IOException {
    boolean counted = stores != null || matchers != null || logs != null;
    if (single && (counted || clusterFile != null || host != null)) {
      throw new IllegalArgumentException("--single takes no --cluster, --host or counts of nodes");
    } else if (single) {
      Address api = new Address("127.0.0.1", ClusterFile.DEFAULT_HTTP_PORT);
      return ClusterFile.ofSingle(api, carried.settings(), carried.origins()).toSpec();
    } else if (clusterFile != null && host != null && !counted) {
      ClusterSpec cluster = ClusterFile.read(clusterFile).toSpec();
      if (cluster.nodes().stream().noneMatch(node -> node.host().equals(host))) {
        throw new IllegalArgumentException(clusterFile + " has no node on the host " + host);
      }
      return cluster;
    } else if (clusterFile != null || host != null) {
      throw new IllegalArgumentException(
          "--cluster and --host go together, and with no counts of nodes");
    } else if (!counted && !old.hasStore()) {
      List<NodeSpec> same = new ArrayList<>();
      for (var node : manifest.nodes().entrySet()) {
        Role role = node.getValue().equals(manifest.logFiles()) ? Role.LOG : Role.MATCHER;
        if (!LocalLayout.isName(role, node.getKey())) {
          throw new IllegalArgumentException(
              ("the backup has a node called %s, which `up` starts only from a cluster file; give"
                      + " --cluster and --host to both commands")
                  .formatted(node.getKey()));
        }
        same.add(new NodeSpec(node.getKey(), role, "", Address.NOWHERE, 0));
      }
      return new ClusterSpec(same, Settings.DEFAULTS);
    }
    var layout = new LocalLayout();
    layout.inherit(carried);
    layout.logs = Objects.requireNonNullElse(logs, old.withRole(Role.LOG).size() > 3 ? 5 : 3);
    layout.stores = stores;
    layout.matchers = matchers;
    // A single server's counts would leave a cluster with one copy, so it gets those of `up`.
    if (old.withRole(Role.LOG).size() != 1) {
      layout.stores = Objects.requireNonNullElse(stores, old.withRole(Role.STORE).size());
      layout.matchers = Objects.requireNonNullElse(matchers, old.withRole(Role.MATCHER).size());
    }
    return layout.describe(null).toSpec();
  }
}
