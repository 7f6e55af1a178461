package org.nearwatch.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.values.Notation;

/** The connector's own settings. */
final class SinkSettings extends AbstractConfig {
  static final String SOURCE = "nearwatch.source";
  static final String CHECKS_PARTITIONS = "nearwatch.check.partitions";
  static final String PARTITIONS = "nearwatch.partitions";
  static final String RETENTION = "nearwatch.delete.retention.ms";
  private static final String URLS = "nearwatch.urls";
  private static final String TOKEN = "nearwatch.token";
  private static final String AUTHORITY = "nearwatch.ca";
  private static final String CHECKS_ISOLATION = "nearwatch.check.isolation";
  private static final String TEXT = "fields.text";
  private static final String ATTRIBUTES = "fields.attributes";
  private static final String DATA = "fields.data";
  private static final String DELETED = "fields.deleted";
  private static final String ZONE = "values.zone";
  private static final String DATES = "values.dates";
  private static final String DECIMAL = "values.decimal";
  private static final String IDS = "values.ids";

  SinkSettings(Map<String, String> given) {
    super(definition(), given);
    if (getBoolean(CHECKS_ISOLATION)) {
      require(
          "consumer.override.isolation.level",
          "read_committed",
          "must be read_committed, or the records of aborted transactions would take effect");
    }
    require(
        "consumer.override.enable.auto.commit",
        "|false",
        "must be false, or records would be committed before they are stored");
    require(
        "consumer.override.auto.offset.reset",
        "|earliest|none",
        "must be earliest or none, or a partition's first records would be skipped");
    if (valueOf("errors.deadletterqueue.topic.name").isEmpty()
        && !valueOf("errors.log.enable").equalsIgnoreCase("true")) {
      require(
          "errors.tolerance",
          "|none",
          "needs errors.deadletterqueue.topic.name or errors.log.enable=true, or a record that a"
              + " converter cannot read would vanish");
    }
  }

  /** For Connect's own settings, some of which would make the live posts differ from the topic. */
  private void require(String name, String pattern, String rule) {
    if (!valueOf(name).matches("(?i)(" + pattern + ")")) {
      throw new ConfigException(name + " " + rule + "; got \"" + valueOf(name) + "\"");
    }
  }

  private String valueOf(String name) {
    return Objects.toString(originals().get(name), "").strip();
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
            SOURCE,
            ConfigDef.Type.STRING,
            "",
            Importance.LOW,
            "A name of its own, for a connector that runs beside another of the same topic name.")
        .define(
            CHECKS_ISOLATION,
            ConfigDef.Type.BOOLEAN,
            true,
            Importance.LOW,
            "False if the worker itself has consumer.isolation.level=read_committed.")
        .define(
            CHECKS_PARTITIONS,
            ConfigDef.Type.BOOLEAN,
            true,
            Importance.LOW,
            "False to read on in a topic whose count of partitions has changed.")
        .define(
            PARTITIONS,
            ConfigDef.Type.LIST,
            "1",
            Importance.HIGH,
            "How many partitions the topics were made with: 6, or ads:6,cars:3.")
        .define(
            RETENTION,
            ConfigDef.Type.LONG,
            Duration.ofDays(1).toMillis(),
            ConfigDef.Range.atLeast(1),
            Importance.LOW,
            "For how long the topics keep a tombstone: their delete.retention.ms.")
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
            "Fields that are only shown with a post.")
        .define(
            DELETED,
            ConfigDef.Type.LIST,
            "",
            Importance.MEDIUM,
            "Flags or times that mark a row as deleted, besides __deleted.")
        .define(
            ZONE,
            ConfigDef.Type.STRING,
            "",
            Importance.LOW,
            "The time zone of expiries that name none.")
        .define(
            DATES,
            ConfigDef.Type.STRING,
            "",
            Importance.LOW,
            "How to read expiries that do not show it, such as dmy or seconds.")
        .define(
            DECIMAL,
            ConfigDef.Type.STRING,
            "",
            Importance.LOW,
            "The decimal mark of amounts in text: point or comma.")
        .define(
            IDS,
            ConfigDef.Type.STRING,
            "",
            Importance.LOW,
            "For keys that are JSON: json reads the id in them, json_text also where that looks"
                + " like Base64, and text takes them as they stand.");
  }

  /** No topic's name has a space. */
  String sourcePrefix() {
    return getString(SOURCE).isEmpty() ? "" : getString(SOURCE) + " ";
  }

  DeclaredCounts declaredCounts() {
    return new DeclaredCounts(getList(PARTITIONS));
  }

  PostMapping postFields() {
    var notation = new Notation();
    notation.zone = parsed(ZONE, ZoneId::of);
    notation.dates = choice(DATES, Notation.Dates.class);
    notation.decimal = choice(DECIMAL, Notation.Decimal.class);

    return new PostMapping(
        getList(TEXT),
        getList(ATTRIBUTES),
        getList(DATA),
        getList(DELETED),
        choice(IDS, PostMapping.KeyForm.class),
        notation);
  }

  private <E extends Enum<E>> @Nullable E choice(String name, Class<E> type) {
    return parsed(name, text -> Enum.valueOf(type, text.toUpperCase(Locale.ROOT)));
  }

  private <T> @Nullable T parsed(String name, Function<String, T> parser) {
    try {
      return getString(name).isEmpty() ? null : parser.apply(getString(name));
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new ConfigException(name, getString(name), e.getMessage());
    }
  }

  Nearwatch connect(Duration patience) {
    Nearwatch.Builder client =
        Nearwatch.at(getList(URLS).toArray(String[]::new)).patience(patience);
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
