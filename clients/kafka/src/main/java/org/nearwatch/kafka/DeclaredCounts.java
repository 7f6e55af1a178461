package org.nearwatch.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigException;

/** How many partitions the operator says that each topic was made with. */
final class DeclaredCounts {
  private static final Pattern ENTRY = Pattern.compile("(?:([\\w.-]+) *: *)?([1-9]\\d{0,8})");
  private static final String OTHERS = "";

  private final Map<String, Integer> counts = new HashMap<>();

  /** Each is {@code TOPIC:COUNT}, or a bare count for all other topics. */
  DeclaredCounts(List<String> entries) {
    for (String entry : entries) {
      Matcher parts = ENTRY.matcher(entry);
      if (!parts.matches()
          || counts.put(
                  parts.group(1) == null ? OTHERS : parts.group(1), Integer.valueOf(parts.group(2)))
              != null) {
        throw new ConfigException(
            SinkSettings.PARTITIONS
                + " must be a count such as 6, or one for each topic, as in ads:6,cars:3; got \""
                + String.join(",", entries)
                + '"');
      }
    }
  }

  /** A topic cannot lose partitions, so only for one with a single partition no word is needed. */
  int of(String topic) {
    return counts.getOrDefault(topic, counts.getOrDefault(OTHERS, 1));
  }
}
