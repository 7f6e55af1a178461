package org.nearwatch.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.nearwatch.client.Nearwatch;

/** The connector's own settings. */
final class SinkSettings extends AbstractConfig {
  private static final String URLS = "nearwatch.urls";
  private static final String TOKEN = "nearwatch.token";
  private static final String AUTHORITY = "nearwatch.ca";
  private static final String TEXT = "fields.text";
  private static final String ATTRIBUTES = "fields.attributes";
  private static final String DATA = "fields.data";

  /** Connect must poll again long before Kafka gives the partitions to another task. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  SinkSettings(Map<String, String> given) {
    super(definition(), given);
  }

  static ConfigDef definition() {
    return new ConfigDef()
        .define(URLS, ConfigDef.Type.LIST, Importance.HIGH, "The gateways.")
        .define(TOKEN, ConfigDef.Type.PASSWORD, null, Importance.HIGH, "A token that may post.")
        .define(
            AUTHORITY,
            ConfigDef.Type.STRING,
            null,
            Importance.HIGH,
            "The path of the cluster's ca.crt.")
        .define(
            TEXT,
            ConfigDef.Type.LIST,
            "text",
            Importance.MEDIUM,
            "The fields that make a post's text.")
        .define(
            ATTRIBUTES, ConfigDef.Type.LIST, "", Importance.MEDIUM, "Fields that filters can test.")
        .define(
            DATA,
            ConfigDef.Type.LIST,
            "",
            Importance.MEDIUM,
            "Fields that are only shown with a post.");
  }

  PostMapping postFields() {
    return new PostMapping(getList(TEXT), getList(ATTRIBUTES), getList(DATA));
  }

  Nearwatch connect() {
    Nearwatch.Builder client =
        Nearwatch.at(getList(URLS).toArray(String[]::new)).patience(PATIENCE);
    if (getPassword(TOKEN) != null) {
      client.token(getPassword(TOKEN).value());
    }
    if (getString(AUTHORITY) != null) {
      try {
        client.trust(Path.of(getString(AUTHORITY)));
      } catch (IOException e) {
        throw new ConfigException(AUTHORITY, getString(AUTHORITY), e.toString());
      }
    }
    return client.connect();
  }
}
