package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Domain;
import org.nearwatch.core.cluster.Role;
import picocli.CommandLine.Option;

/** The options that describe a cluster on loopback. Those left out are as in the last run. */
final class LocalLayout {
  /** The file in which a folder keeps its last run's. */
  static final String DESCRIPTION = "description.json";

  /** One acts, and the other stands by. */
  private static final int PLANNERS = 2;

  /** The last two take the end of the routers' ports, so that the others stay where they were. */
  private static final List<Integer> LOG_OFFSETS = List.of(100, 120, 140, 360, 380);

  @Option(names = "--port", description = "The first of 1,000 ports, and the API's (7700).")
  @Nullable Integer port;

  @Option(names = "--logs", description = "How many log nodes, 3 or 5 (3).")
  @Nullable Integer logs;

  @Option(names = "--matchers", description = "How many matchers (4).")
  @Nullable Integer matchers;

  @Option(names = "--routers", description = "How many routers (2).")
  @Nullable Integer routers;

  @Option(names = "--gateways", description = "How many gateways (2).")
  @Nullable Integer gateways;

  @Option(
      names = "--stores",
      description = "How many store nodes, which let posts leave; 0 for none (2).")
  @Nullable Integer stores;

  @Option(
      names = "--zones",
      description = "Deal each role's nodes to so many zones, 3 to 9 (none).")
  @Nullable Integer zones;

  @Option(names = "--set", paramLabel = "NAME=N", description = "Change a setting.")
  Map<String, Long> settings = new LinkedHashMap<>();

  @Option(names = "--origin", paramLabel = "URL", description = "Allow this web origin.")
  List<String> origins = new ArrayList<>();

  boolean isGiven() {
    return port != null || countsNodes() || !settings.isEmpty() || !origins.isEmpty();
  }

  boolean countsNodes() {
    return logs != null
        || matchers != null
        || routers != null
        || gateways != null
        || stores != null
        || zones != null;
  }

  /** The cluster that goes on from whatever a folder holds. Nothing is written. */
  ClusterFile describeFor(Path dir) throws IOException {
    NodeFolders found = NodeFolders.in(dir);
    Path description = dir.resolve(DESCRIPTION);
    Path restored = dir.resolve(CarriedSettings.RESTORED);
    ClusterFile last = Files.exists(description) ? ClusterFile.read(description) : null;
    if (last == null && found.names().equals(List.of("log-1", "matcher-1", "store-1"))) {
      throw new IOException(dir + " was restored for a single server; start it with --single");
    }
    if (Files.exists(restored)) {
      inherit(CarriedSettings.read(restored));
    } else if (last != null) {
      // Any other folders are of nodes that have joined by their own options.
      return describe(last);
    }
    if (last == null) {
      fitTo(found);
    }
    ClusterFile file = describe(last);
    found.requireAllIn(file.toSpec());
    return file;
  }

  /** Takes what no option has given. */
  void inherit(CarriedSettings carried) {
    carried.settings().forEach(settings::putIfAbsent);
    origins = origins.isEmpty() ? carried.origins() : origins;
  }

  /** Whether a node of a cluster on loopback can have this name. */
  static boolean isName(Role role, String name) {
    return name.matches(role.label() + "-[1-9]\\d{0,2}");
  }

  ClusterFile describe(@Nullable ClusterFile last) {
    int first = firstPort(last);
    zones = zoneCount(last);
    List<ClusterFile.Entry> nodes = new ArrayList<>();
    for (int offset : LOG_OFFSETS.subList(0, logCount(last))) {
      nodes.add(entry(Role.LOG, nodes.size(), first + offset, first));
    }
    add(nodes, Role.PLANNER, PLANNERS, first + 190, first);
    add(nodes, Role.GATEWAY, count(Role.GATEWAY, gateways, 2, 100, last), first + 200, first);
    add(nodes, Role.ROUTER, count(Role.ROUTER, routers, 2, 100, last), first + 300, first);
    add(nodes, Role.MATCHER, count(Role.MATCHER, matchers, 4, 600, last), first + 400, first);
    add(nodes, Role.STORE, storeCount(last), first + 160, first);
    Map<String, Long> merged = new LinkedHashMap<>(last == null ? Map.of() : last.givenSettings());
    merged.putAll(settings);
    ClusterFile file =
        new ClusterFile(
            nodes, merged, origins.isEmpty() && last != null ? last.allowedOrigins() : origins);
    file.check();
    for (Role role : Role.values()) {
      if (zones != null && file.toSpec().withRole(role).size() == 1) {
        throw new IllegalArgumentException(
            "to survive the loss of a zone, each role needs two nodes, got --%ss 1"
                .formatted(role.label()));
      }
    }
    return file;
  }

  private int firstPort(@Nullable ClusterFile last) {
    if (last == null) {
      int first = port == null ? ClusterFile.DEFAULT_HTTP_PORT : port;
      if (first < 1 || first > 64_536) {
        throw new IllegalArgumentException("--port must be from 1 to 64536, got " + first);
      }
      return first;
    }
    int before = last.toSpec().withRole(Role.GATEWAY).getFirst().httpPort();
    if (port != null && port != before) {
      throw new IllegalArgumentException(
          "the cluster in this folder lives on port %d, got --port %d; use another --dir"
              .formatted(before, port));
    }
    return before;
  }

  private int logCount(@Nullable ClusterFile last) {
    if (logs != null && logs != 3 && logs != 5) {
      throw new IllegalArgumentException("--logs must be 3 or 5, got " + logs);
    }
    return count(Role.LOG, logs, 3, LOG_OFFSETS.size(), last);
  }

  /** With two zones, one would have most log nodes, and the cluster would never be healthy. */
  private @Nullable Integer zoneCount(@Nullable ClusterFile last) {
    if (zones != null && (zones < 3 || zones > 9)) {
      throw new IllegalArgumentException("--zones must be from 3 to 9, got " + zones);
    }
    int before = last == null ? 0 : Domain.ZONE.of(last.toSpec().nodes()).size();
    return zones == null && before > 1 ? Integer.valueOf(before) : zones;
  }

  /** A store must have seen every post, so a folder has one from its start or never. */
  private int storeCount(@Nullable ClusterFile last) {
    if (last != null && last.toSpec().withRole(Role.STORE).isEmpty()) {
      keepWithoutStore();
    }
    return count(Role.STORE, stores, 2, 30, last);
  }

  private void keepWithoutStore() {
    stores = Objects.requireNonNullElse(stores, 0);
    if (stores > 0) {
      throw new IllegalArgumentException(
          "the cluster in this folder was made without a store, got --stores %d; back it up, and give that option to `restore` with another --dir"
              .formatted(stores));
    }
  }

  /** Takes the counts that are not given from the nodes' folders, as a restore leaves them. */
  private void fitTo(NodeFolders found) throws IOException {
    List<String> names = found.names();
    int hasLogs = highest(Role.LOG, names);
    if (hasLogs == 0 && !names.isEmpty()) {
      throw new IOException(
          ("%s has the data of %s, but of no log node called log-1 or the like, so a new and empty"
                  + " cluster would start. Give their --cluster file and --host, or another --dir")
              .formatted(found.dir(), String.join(", ", names)));
    } else if (hasLogs == 0) {
      return;
    }
    logs = Objects.requireNonNullElse(logs, hasLogs > 3 ? 5 : 3);
    if (matchers == null && highest(Role.MATCHER, names) > 0) {
      matchers = highest(Role.MATCHER, names);
    }
    if (highest(Role.STORE, names) == 0) {
      keepWithoutStore();
    }
    stores = Objects.requireNonNullElse(stores, highest(Role.STORE, names));
  }

  private static int highest(Role role, List<String> names) {
    return names.stream()
        .filter(name -> isName(role, name))
        .mapToInt(name -> Integer.parseInt(name.substring(role.label().length() + 1)))
        .max()
        .orElse(0);
  }

  private static int count(
      Role role, @Nullable Integer given, int usual, int most, @Nullable ClusterFile last) {
    int before = last == null ? 0 : last.toSpec().withRole(role).size();
    if (given == null) {
      return before > 0 ? before : usual;
    }
    int least = role == Role.STORE ? 0 : 1;
    if (given < least || given > most) {
      throw new IllegalArgumentException(
          "--%ss must be from %d to %d, got %d".formatted(role.label(), least, most, given));
    }
    if (given < before) {
      throw new IllegalArgumentException(
          "the cluster in this folder has %d %ss, got --%ss %d; it can only grow"
              .formatted(before, role.label(), role.label(), given));
    }
    return given;
  }

  private void add(List<ClusterFile.Entry> nodes, Role role, int count, int port, int httpPort) {
    for (int i = 0; i < count; i++) {
      nodes.add(entry(role, i, port + i, httpPort));
    }
  }

  private ClusterFile.Entry entry(Role role, int index, int port, int httpPort) {
    return new ClusterFile.Entry(
        role.label() + "-" + (index + 1),
        role.label(),
        "127.0.0.1:" + port,
        zones == null ? null : "zone-" + (index % zones + 1),
        null,
        role == Role.GATEWAY ? httpPort + index : null);
  }
}
