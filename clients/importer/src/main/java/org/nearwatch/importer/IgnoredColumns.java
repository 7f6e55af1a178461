package org.nearwatch.importer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.nearwatch.importer.Difference.Change;

/**
 * The members of data whose change is no edit. A name that is no such member is refused, since the
 * user would wait in vain for its alerts to stop.
 */
final class IgnoredColumns {
  /** The headings under which pandas and R write their row numbers, or read them back. */
  private static final Pattern ROW_NUMBERS =
      Pattern.compile("|" + RowLayout.unnamed(0) + "|Unnamed: 0(?:\\.\\d)?|\\.\\.\\.1");

  private final Set<String> names = new HashSet<>();
  private final Set<String> unseen = new TreeSet<>();

  /** Takes the values of {@code --ignore-changes}, before any row is read. */
  void choose(List<String> typed) {
    typed.stream().map(ColumnMapping::plain).forEach(names::add);
    unseen.addAll(names);
  }

  /** Takes note of a column that goes into data. */
  void see(String column) {
    unseen.remove(ColumnMapping.plain(column));
  }

  /** The same for the members of a row's data, which one column may hold. */
  void seeData(ObjectNode row) {
    if (!unseen.isEmpty()) {
      Difference.dataOf(row).fieldNames().forEachRemaining(this::see);
    }
  }

  /** For a column that gives a field. */
  void refuseIfChosen(String column, String field) throws Refusal {
    if (names.contains(ColumnMapping.plain(column))) {
      throw new Refusal(
          "--ignore-changes takes only columns in data, and %s gives the field %s; leave it out%s"
              .formatted(
                  column,
                  field,
                  field.equals("expires_at") ? ", since a new expiry alone alerts nobody" : ""));
    }
  }

  /** For a file that has been read to its end. */
  void requireSeen() throws Refusal {
    if (!unseen.isEmpty()) {
      throw new Refusal(
          "--ignore-changes takes only columns in data, and no row has %s there".formatted(unseen));
    }
  }

  boolean cover(Change change) {
    return change.isOfData()
        && (names.contains(ColumnMapping.plain(change.name()))
            || (ROW_NUMBERS.matcher(change.name()).matches()
                && (change.now().asText() + change.before().asText()).matches("\\d++")));
  }
}
