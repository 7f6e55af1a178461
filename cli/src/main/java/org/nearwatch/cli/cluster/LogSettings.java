package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.ClusterSpec;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.NodeSpec;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.cluster.Roster;
import org.nearwatch.core.cluster.RosterClient;
import org.nearwatch.core.cluster.Settings;
import org.nearwatch.runtime.Durably;
import org.nearwatch.runtime.NodeRuntime;
import org.slf4j.LoggerFactory;

/** Gets the log nodes' settings for a node that has no cluster file. */
final class LogSettings {
  private static final long LOOK_MILLIS = 50;

  /** A log node may be the first of a cluster that has no file at all, and so has the defaults. */
  private static final long LOG_NODES_PATIENCE_SECONDS = 3;

  private LogSettings() {}

  static Settings await(ClusterSpec cluster, NodeSpec self, Path dir, @Nullable Keys keys)
      throws IOException {
    LoggerFactory.getLogger(LogSettings.class).info("asking the log nodes for the settings");
    var heard = new CompletableFuture<Settings>();
    try (var runtime =
        NodeRuntime.reading(Durably.createPrivate(dir), keys, heard::completeExceptionally)) {
      runtime.start(
          env -> {
            var rosters = new RosterClient(env, cluster);
            return env.loop().every(LOOK_MILLIS, () -> look(rosters.roster(), heard));
          });
      if (self.role() == Role.LOG) {
        var _ =
            heard.completeOnTimeout(
                Settings.DEFAULTS, LOG_NODES_PATIENCE_SECONDS, TimeUnit.SECONDS);
      }
      return heard.join();
    }
  }

  private static void look(Roster roster, CompletableFuture<Settings> heard) {
    roster.sightings().values().stream()
        .filter(each -> each.up() && each.status().node().role() == Role.LOG)
        .map(Roster.Sighting::status)
        .max(Comparator.comparing(NodeStatus::leader))
        .map(Settings::reportedIn)
        .ifPresent(heard::complete);
  }
}
