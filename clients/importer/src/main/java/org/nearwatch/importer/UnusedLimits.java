package org.nearwatch.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.nearwatch.values.Cell;
import org.nearwatch.values.Missing;
import org.nearwatch.values.Typed;

/**
 * Knows the values in a search's unused columns that may limit its alerts. Without its area, its
 * expiry or its pause, a search would mail its owner about listings that were not asked for.
 */
final class UnusedLimits {
  /** A row has such a value. That refuses its whole file, since the other rows may lack one. */
  static final class Doubt extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private Doubt(String message) {
      super(message);
    }
  }

  private static final String NUMBER = "[-+]?\\d++(?:\\.\\d++)?+";
  private static final String POINT = "[(\\[]\\s*+%s[,\\s]++%1$s\\s*+[)\\]]".formatted(NUMBER);

  /** GeoJSON, maps' bounds, WKT, WKB in hexadecimal, points in a row, and a box's four sides. */
  private static final Pattern SHAPE =
      Pattern.compile(
          "(?i)[\"'](?:(?:multi)?polygon|envelope)[\"']"
              + "|[\"'](?:bbox|rings|north|north_?east|_northEast|ne|top_?left|min_?lat|xmin)[\"']\\s*+:"
              + "|\\b(?:(?:multi)?polygon|envelope|box)\\s*+[zm]*+\\s*+\\(\\s*+[-(\\d]"
              + "|^(?:\\\\x|0x)?(?:\\p{XDigit}{8})?010[36]0000[028]0\\p{XDigit}{40}"
              + "|%s\\s*+,\\s*+%1$s".formatted(POINT)
              + "|lat(?:itude)?[\"']\\s*+:[^{}]*+}\\s*+,\\s*+\\{"
              + "|^[(\\[{]?(?=.*\\.)%s(?:[,;\\s]++%1$s){3}[)\\]}]?$".formatted(NUMBER));

  private static final Pattern OF_A_SHAPE =
      Pattern.compile(
          ".*(?:bbox|boundingbox|bounds|boundary|polygons?|polyline|geofence|viewport).*|box|shape"
              + "|extent|north|south|(?:min|max|ne|sw|north|south)(?:east|west)?lat(?:itude)?"
              + "|lat(?:itude)?(?:min|max|ne|sw)|ymin|miny");

  private static final Pattern OF_A_DISTANCE =
      Pattern.compile(
          "(?:.*(?:within|radius|distance)|range)(?:in)?(?:k?ms?|(?:kilo)?met(?:er|re)s|mi|miles)?");

  /** Of a post, such a column may also mean something else, as the expiry of a food does. */
  static final Pattern OF_AN_EXPIRY =
      Pattern.compile(
          ".*expir.*|.*(?:until|till)(?:date|time)?|(?:valid|active)(?:to|thru|through)|ttl.*"
              + "|(?:search|alert|subscription)?(?:ends?|stops?)(?:at|on|date|time)|deadline");

  private static final String OFF =
      "paused?|muted?|snoozed?|suspended|disabled|inactive|deactivated|stopped|archived|deleted"
          + "|unsubscribed|cancell?ed|off";

  private static final String SUBJECT =
      "(?:is|has|send|search|(?:e?mail|push|alert|notification)s?)*+";

  private static final Pattern SAYS_OFF =
      Pattern.compile(SUBJECT + "(?:" + OFF + ")(?:at|on|until|since|flag)?");

  private static final Pattern SAYS_ON =
      Pattern.compile(
          "(?=.)"
              + SUBJECT
              + "(?:active|activated|enabled?|on|live|notify|subscribed|alerting)?(?:flag)?");

  private static final Pattern OF_A_STATE = Pattern.compile(".*(?:status|state|frequency|mode)");
  private static final Pattern IS_OFF = Pattern.compile("(?i)" + OFF + "|never");
  private static final Pattern IS_FALSE =
      Pattern.compile("(?i)false|f|no|n|0|0\\.0|off|nein|falsch");

  private UnusedLimits() {}

  /**
   * Throws a {@link Doubt} if the value may be a limit that its row lacks.
   *
   * @param fields what the row's other columns have given
   * @param isWaived says of a field that the user has chosen to do without it
   */
  static void check(String name, Cell cell, JsonNode fields, Predicate<String> isWaived) {
    String text = Typed.trim(cell.text());
    if (cell.isBlank() || Missing.isMark(text)) {
      return;
    }
    Predicate<String> isOpen =
        field ->
            !isWaived.test(field)
                && (!fields.hasNonNull(field) || fields.get(field).equals(BooleanNode.FALSE));
    String letters = ColumnMapping.lettersOf(name);
    boolean isFalse = IS_FALSE.matcher(text).matches();
    boolean saysOff = SAYS_OFF.matcher(letters).matches();
    if (isOpen.test("area")
        && (OF_A_SHAPE.matcher(letters).matches() || SHAPE.matcher(text).find())) {
      throw doubt(
          name,
          "area",
          "if it is a GeoJSON polygon, add --column 'area=%1$s'; give any other shape as that");
    } else if (isOpen.test("within_m") && OF_A_DISTANCE.matcher(letters).matches()) {
      throw doubt(name, "within_m", "if it is in metres, add --column 'within_m=%1$s'");
    } else if (isOpen.test("expires_at")
        && OF_AN_EXPIRY.matcher(letters).matches()
        && !saysOff
        && !isFalse) {
      throw doubt(name, "expires_at", "if it is a time, add --column 'expires_at=%1$s'");
    } else if (!fields.has("alert") || !isOpen.test("paused")) {
      return;
    }
    boolean isOff =
        saysOff
            ? !isFalse
            : (SAYS_ON.matcher(letters).matches() && isFalse)
                || (OF_A_STATE.matcher(letters).matches() && IS_OFF.matcher(text).matches());
    if (isOff && fields.has("paused")) {
      throw new Doubt(
          name
              + " may say that this search is off, though it is not paused; pause it, or leave out"
              + " such rows or that column");
    } else if (isOff) {
      throw doubt(
          name,
          "paused",
          saysOff
              ? "if it is true or false, add --column 'paused=%1$s'"
              : "add a column of that name, which is true for the searches that are off");
    }
  }

  private static Doubt doubt(String name, String field, String cure) {
    return new Doubt(
        "%s may stand for the searches' %s; %s, or to do without, add --column %2$s="
            .formatted(name, field, cure.formatted(name)));
  }
}
