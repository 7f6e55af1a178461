package org.nearwatch.core.cluster;

import java.util.LinkedHashMap;
import java.util.Map;

/** The cluster's tunable numbers. Each has a default that is right for production. */
public record Settings(Map<Setting, Long> overrides) {
  public static final Settings DEFAULTS = new Settings(Map.of());

  /** With a label after it, this is as much a format as a {@link Signal}. */
  public static final String FIGURE = "setting_";

  public long get(Setting setting) {
    return overrides.getOrDefault(setting, setting.defaultValue());
  }

  public int getInt(Setting setting) {
    return Math.toIntExact(get(setting));
  }

  /** Adds those that are set to a node's figures. */
  public void report(NodeStatus.Builder status) {
    overrides.forEach((setting, value) -> status.figure(FIGURE + setting.label(), value));
  }

  public static Settings reportedIn(NodeStatus status) {
    Settings settings = DEFAULTS;
    for (Setting setting : Setting.values()) {
      Double value = status.setting(setting);
      settings = value == null ? settings : settings.with(setting, value.longValue());
    }
    return settings;
  }

  public Settings with(Setting setting, long value) {
    Map<Setting, Long> changed = new LinkedHashMap<>(overrides);
    changed.put(setting, setting.checked(value));
    return new Settings(changed);
  }
}
