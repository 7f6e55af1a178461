package org.nearwatch.kafka;

import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** The class that a connector's {@code connector.class} names. All its tasks are alike. */
public final class NearwatchSinkConnector extends SinkConnector {
  static final String VERSION =
      requireNonNullElse(
          NearwatchSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> settings = Map.of();

  @Override
  public void start(Map<String, String> given) {
    settings = given;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return NearwatchSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int tasks) {
    return Collections.nCopies(tasks, settings);
  }

  @Override
  public void stop() {}

  @Override
  public ConfigDef config() {
    return SinkSettings.definition();
  }

  @Override
  public String version() {
    return VERSION;
  }
}
