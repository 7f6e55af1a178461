package org.nearwatch.importer;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** The ids of an export that was loaded before, as they compare with today's. */
final class EarlierExport {
  /** An id that today's export lacks. Its line is 0 if it comes from a ledger. */
  record Gone(long line, String id) {}

  /** In this export's order. */
  final List<Gone> gone = new ArrayList<>();

  /** The numbers of today's ids that it has too. */
  final BitSet shared = new BitSet();

  Ending.Mark mark = Ending.Mark.NOTHING;
  LastRows.Habit habit = LastRows.Habit.UNKNOWN;
  private final Export today;
  private int tailFrom;
  private int lastNumber = Export.ABSENT;
  private int furthestInTurn = Export.ABSENT;
  private int stepsBack;

  private EarlierExport(Export today) {
    this.today = today;
  }

  static EarlierExport ofLedger(Path entry, Export today) throws IOException, InterruptedException {
    var earlier = new EarlierExport(today);
    var ids =
        new LoadLedger.Visitor() {
          @Override
          public void id(String id) {
            earlier.add(0, id);
          }
        };
    LoadLedger.Shape shape = LoadLedger.read(entry, ids).shape();
    earlier.mark = shape.mark();
    earlier.habit = shape.habit();
    return earlier;
  }

  static EarlierExport ofFile(Path file, Rows reader, Export today, Consumer<String> notes)
      throws IOException, InterruptedException {
    if (!Files.isRegularFile(file)) {
      throw new Refusal("--previous must name a file, and " + file + " is none");
    }
    var earlier = new EarlierExport(today);
    try (FileText text = FileText.of(file)) {
      Rows.Checked checked = reader.forIds().check(text);
      var rows = earlier.new IdsOfRows(note -> notes.accept(file + ", " + note));
      checked.rows().into(rows);
      text.requireAtRest();
      if (checked.ending().rows() > 0 && !rows.hasListing) {
        throw new Refusal("no row has an id and a location");
      }
      earlier.mark = checked.ending().mark();
      return earlier;
    } catch (ZipException | EOFException _) {
      throw unreadable(file, "it " + WholeGzip.DAMAGED);
    } catch (IOException e) {
      throw unreadable(file, String.valueOf(e.getMessage()));
    }
  }

  private static Refusal unreadable(Path file, String causes) {
    String first = "the previous export %s does not show what was loaded:".formatted(file);
    return new Refusal(Stream.concat(Stream.of(first), causes.lines()).toList());
  }

  private void add(long line, String id) {
    int number = today.numberOf(id);
    if (number != Export.ABSENT) {
      shared.set(number);
      // An id that has moved by itself does not show how far today's export has come.
      if (number == lastNumber + 1 && number > furthestInTurn) {
        furthestInTurn = number;
        tailFrom = gone.size();
      }
      stepsBack += number < lastNumber ? 1 : 0;
      lastNumber = number;
    } else if (Ids.canBeStored(id)) {
      gone.add(new Gone(line, id));
    }
  }

  /** In a random order every other id is a step back, and in the same order none is. */
  boolean hasTodaysOrder() {
    return 4L * stepsBack <= shared.cardinality();
  }

  /** The ids that would be missing if today's export had ended early. */
  List<Gone> tail() {
    return hasTodaysOrder() ? gone.subList(tailFrom, gone.size()) : gone;
  }

  /** Even a bad row's post may be live, from a load before. A row with no id was never put. */
  private final class IdsOfRows implements Rows.Sink {
    private final Consumer<String> notes;
    boolean hasListing;

    IdsOfRows(Consumer<String> notes) {
      this.notes = notes;
    }

    @Override
    public void accept(Rows.Row row) {
      String id = row.id();
      if (id != null) {
        hasListing |= row.fields().has("lat");
        add(row.line(), id);
      }
    }

    @Override
    public void reject(long line, @Nullable String id, String cause) {
      if (id == null) {
        notes.accept("line %d is skipped: %s".formatted(line, cause));
      } else {
        add(line, id);
      }
    }
  }
}
