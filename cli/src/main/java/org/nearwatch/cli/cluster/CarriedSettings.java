package org.nearwatch.cli.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nearwatch.core.cluster.Setting;
import org.nearwatch.runtime.Durably;

/**
 * What a cluster file says besides its nodes. A backup carries it, and a restore on loopback leaves
 * it for the first {@code up}.
 */
record CarriedSettings(Map<String, Long> settings, List<String> origins) {
  static final CarriedSettings NONE = new CarriedSettings(Map.of(), List.of());

  /** Among a backup's files, where no node is given it. */
  static final String IN_BACKUP = "settings.json";

  /** Beside the restored nodes' folders. */
  static final String RESTORED = "restored-settings.json";

  private static final ObjectMapper JSON = new ObjectMapper();

  static CarriedSettings of(ClusterFile file) {
    return new CarriedSettings(new TreeMap<>(file.givenSettings()), file.allowedOrigins());
  }

  static CarriedSettings read(Path file) throws IOException {
    return JSON.readValue(file.toFile(), CarriedSettings.class);
  }

  void write(Path file) throws IOException {
    Durably.replace(file, JSON.writeValueAsString(this) + "\n");
  }

  /** What is otherwise in a later cluster, in a phrase each. */
  List<String> changesIn(CarriedSettings later) {
    List<String> changes = new ArrayList<>();
    for (Setting setting : Setting.values()) {
      if (get(setting) != later.get(setting)) {
        changes.add(
            "%s from %d to %d".formatted(setting.label(), get(setting), later.get(setting)));
      }
    }
    if (!later.origins.containsAll(origins)) {
      changes.add("origins from %s to %s".formatted(origins, later.origins));
    }
    return changes;
  }

  private long get(Setting setting) {
    return settings.getOrDefault(setting.label(), setting.defaultValue());
  }
}
