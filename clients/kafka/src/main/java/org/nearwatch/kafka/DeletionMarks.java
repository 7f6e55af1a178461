package org.nearwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.DataException;
import org.nearwatch.values.Notation;
import org.nearwatch.values.Typed;

/**
 * The flags and times by which a row says that it is deleted.
 *
 * @param named by the setting {@code fields.deleted}
 */
record DeletionMarks(List<String> named) {
  /** Debezium's, which means nothing else. */
  private static final String SURE = "__deleted";

  private static final String WHEN = "(?:at|on|date|time|datetime|timestamp|ts)(?:utc)?";

  /** A site's own columns may mean something else, so they withdraw only if they are named. */
  private static final Pattern LIKELY =
      Pattern.compile(
          "(?:is|soft|marked|as|row|record|date|fivetran)*+(?:deleted|removed|discarded|trashed)"
              + "(?:flag|yn|%s)?|isdel(?:ete)?|del(?:ete|etion)?(?:flag|flg|yn|%1$s)"
                  .formatted(WHEN));

  private static final Pattern TIME =
      Pattern.compile(
          "(?i:(?:.*_|.*(?:deleted?|deletion|removed))%s|date.*)|.*[a-z](?:At|On|Date|Time)"
              .formatted(WHEN));

  private static final Pattern NOT_A_LETTER = Pattern.compile("[^a-z]");

  /** The last day of 9999, counted in days, or in seconds and their thousandths. */
  private static final Pattern LAST_DAY = Pattern.compile("2932896|253402[23]\\d{5}(?:\\d{3})*");

  /** A time with no zone is read in the earliest, and a day lasts to its end. */
  private static final ZoneOffset EARLIEST_ZONE = ZoneOffset.ofHours(14);

  private static final Duration MOST_AHEAD = Duration.ofDays(1);

  Stream<String> sitesOwn() {
    return named.stream().filter(name -> !name.equals(SURE));
  }

  boolean areSetIn(JsonNode row) {
    return isSet(SURE, RowFields.find(row, SURE))
        || named.stream().anyMatch(name -> isSet(name, RowFields.find(row, name)));
  }

  /** Refuses a row that has a likely mark set, unless the setting says which one counts. */
  void refuseUnnamed(JsonNode row) {
    if (named.contains(SURE)
        || named.stream().anyMatch(name -> !RowFields.find(row, name).isMissingNode())) {
      return;
    }
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      String name = member.getKey();
      String letters = NOT_A_LETTER.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
      if (LIKELY.matcher(letters).matches() && isSet(name, member.getValue())) {
        throw new DataException(
            "%s is set; withdraw such rows with fields.deleted=%1$s, or keep them live with fields.deleted=__deleted"
                .formatted(name));
      }
    }
  }

  /** A column that cannot be null says "never" by either end of time. */
  private static boolean isSet(String name, JsonNode mark) {
    if (RowFields.isAbsent(mark)) {
      return false;
    }
    String text = ConnectJson.textOf(mark);
    if (!TIME.matcher(name).matches()) {
      return Typed.truth(name, text);
    }
    var notation = new Notation();
    notation.zone = EARLIEST_ZONE;
    String read = LAST_DAY.matcher(text).matches() ? null : notation.timeOf(name, text);
    OffsetDateTime time = read == null ? null : OffsetDateTime.parse(read);
    if (time == null || time.getYear() == 9999) {
      return false;
    } else if (time.toInstant().isAfter(Instant.now().plus(MOST_AHEAD))) {
      throw new DataException(
          "%s is %s, which is still to come; send such a time as expires_at, and null for never"
              .formatted(name, text));
    }
    return true;
  }
}
