package org.nearwatch.importer;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.importer.EarlierExport.Gone;
import org.nearwatch.importer.Ending.Mark;

/**
 * Finds all that a load would withdraw, before it writes. A withdrawal follows from a row's
 * absence, so it looks for every other way in which a row may have gone missing. See
 * journal/import-plans-first.md.
 */
final class LoadPlan implements Rows.Sink {
  /** So many withdrawals are never unusual: a dealer with three cars sells two. */
  static final int FEW = 5;

  /** More than one in this many is unusual. */
  private static final int USUAL_SHARE = 5;

  private static final int MOST_LINES = 10;

  final LoadDoubts doubts = new LoadDoubts();

  /** The ids that only earlier exports have, each once. */
  final List<Gone> gone = new ArrayList<>();

  private final Rows.Checked file;
  private final Rows reader;
  private final Export today;
  private final @Nullable LoadLedger ledger;
  private final LoadOptions options;
  private final LivePosts live;
  private final Destination.DryRun checks = new Destination.DryRun();
  private final List<EarlierExport> earlier = new ArrayList<>();
  private final List<String> rejections = new ArrayList<>();
  private final List<String> withoutIds = new ArrayList<>();

  /** The ids that are gone or have expired. */
  private final Set<String> leaving = new HashSet<>();

  private LastRows.Habit habit = LastRows.Habit.UNKNOWN;
  private boolean hasGoodRow;
  private int lastId;
  private int lastListing = Export.ABSENT;

  /** Null unless the last row has an id and a location. */
  private Rows.@Nullable Row lastRow;

  LoadPlan(
      Rows.Checked file,
      Rows reader,
      Export today,
      @Nullable LoadLedger ledger,
      LoadOptions options,
      LivePosts live) {
    this.file = file;
    this.reader = reader;
    this.today = today;
    this.ledger = ledger;
    this.options = options;
    this.live = live;
  }

  /** Throws a {@link Refusal} for what the user must mend, and leaves the rest in the doubts. */
  void make(long era) throws IOException, InterruptedException {
    file.rows().into(this);
    if (options.withdrawsAbsent()) {
      refuseUnknownIds();
      readEarlierExports();
      refuseMangledIds();
    }
    leaving.removeIf(id -> !today.isOver(id));
    for (EarlierExport each : earlier) {
      each.gone.stream().filter(one -> leaving.add(one.id())).forEach(gone::add);
    }
    if (reader.marks().rows == null) {
      judgeEnding();
    }
    Set<String> withdrawn =
        live.areKnown() ? live.among(leaving) : gone.stream().map(Gone::id).collect(toSet());
    judgeWithdrawals(withdrawn);
    earlier.stream()
        .max(comparingInt(each -> each.shared.cardinality()))
        .ifPresent(nearest -> habit = lastRowsOf(nearest, withdrawn).habit());
    if (ledger != null && live.areKnown()) {
      addReturned(ledger, era, withdrawn.size());
    }
  }

  LoadLedger.Shape shape() {
    return new LoadLedger.Shape(file.ending().mark(), habit);
  }

  @Override
  public void accept(Rows.Row row) throws IOException, InterruptedException {
    String id = row.id();
    if (id == null) {
      reject(row.line(), null, ReplacingImport.NEEDS_ID);
      return;
    }
    today.add(id, row);
    enter(id);
    if (today.hasExpired(row)) {
      leaving.add(id);
    }
    lastRow = row.fields().has("lat") ? row : null;
    lastListing = lastRow == null ? lastListing : lastId;
    if (!hasGoodRow) {
      try {
        checks.check(WriteKind.PUT, row.fields());
        hasGoodRow = true;
      } catch (Problem problem) {
        keep(rejections, row.line(), String.valueOf(problem.getMessage()));
      }
    }
  }

  @Override
  public void reject(long line, @Nullable String id, String cause) throws IOException {
    lastRow = null;
    keep(id == null ? withoutIds : rejections, line, cause);
    if (id != null) {
      today.addRejected(id);
      enter(id);
    }
  }

  @Override
  public boolean isWithdrawal(Rows.Row row) throws InterruptedException {
    return today.hasExpired(row);
  }

  private void enter(String id) throws IOException {
    lastId = today.numberOf(id);
    if (ledger != null && Ids.canBeStored(id)) {
      ledger.add(id);
    }
  }

  private static void keep(List<String> causes, long line, String cause) {
    if (causes.size() < MOST_LINES) {
      causes.add(Refusal.at(line, cause));
    }
  }

  private void refuseUnknownIds() throws Refusal {
    if (!withoutIds.isEmpty()) {
      withoutIds.add("a row whose id cannot be read could be any post; mend or delete such rows");
      throw new Refusal(withoutIds);
    } else if (!hasGoodRow && !rejections.isEmpty()) {
      rejections.add("no row is good, so the file may be no export");
      throw new Refusal(rejections);
    }
  }

  private void readEarlierExports() throws IOException, InterruptedException {
    for (Path entry : ledger == null ? List.<Path>of() : ledger.entries()) {
      earlier.add(EarlierExport.ofLedger(entry, today));
    }
    for (Path export : options.previous) {
      earlier.add(EarlierExport.ofFile(export, reader, today, reader.columns()::note));
    }
    if (earlier.isEmpty()) {
      reader.columns().note("the ledger is empty, so this is taken for the first load");
    }
  }

  /** An id that has lost its leading zeroes, say, looks sound, until it is seen beside the real. */
  private void refuseMangledIds() throws Refusal {
    if (reader.columns().notation.ids != null) {
      return;
    }
    for (EarlierExport each : earlier) {
      for (Gone one : each.gone) {
        for (String form : Ids.mangledForms(one.id())) {
          int number = today.numberOf(form);
          if (number != Export.ABSENT && (!each.shared.get(number) || today.isRepeated(number))) {
            throw new Refusal(
                "the id \"%s\" is gone, and another program seems to have made \"%s\" of it; %s"
                    .formatted(one.id(), form, Ids.CURE));
          }
        }
      }
    }
  }

  private void judgeEnding() throws InterruptedException {
    Ending ending = file.ending();
    if (options.withdrawsAbsent() && ending.rows() == 0) {
      mayBeCut("it has no rows");
    } else if (options.withdrawsAbsent() && ending.moreRows() != null) {
      mayBeCut("it has " + ending.moreRows());
    } else if (!ending.mark().provesWhole()
        && ending.mark() != Mark.LATER_FOOTER
        && (endedBefore(Mark.FOOTER) || endedBefore(Mark.LATER_FOOTER))) {
      mayBeCut("it lacks the footer that the export before it had");
    } else if (ending.mark() != Mark.NOTHING) {
      return;
    } else if (endedBefore(Mark.END_OF_ROW)) {
      mayBeCut("it ends without a line break, unlike the export before it");
    } else if (file.text().endsWithABlock()) {
      mayBeCut("it ends without a line break, at a multiple of 4 KiB");
    } else if (lastRow != null && isCutFromLivePost(lastRow)) {
      mayBeCut("it ends without a line break, in the first part of a value that the live post has");
    }
  }

  private boolean endedBefore(Mark mark) {
    return earlier.stream().anyMatch(each -> each.mark == mark);
  }

  private boolean isCutFromLivePost(Rows.Row row) throws InterruptedException {
    ObjectNode post =
        live.lookUp(String.valueOf(row.id())).join().map(Destination.Live::fields).orElse(null);
    return post != null && new Difference(row.fields(), post, today.decimals).mayBeACut();
  }

  private void mayBeCut(String sign) {
    doubts.add("the file may have ended early, since " + sign, "--rows " + file.ending().rows());
  }

  /** Only live posts count, since an export may keep its expired rows, and a load be repeated. */
  private void judgeWithdrawals(Set<String> withdrawn) {
    long count = withdrawn.size();
    long listings = staying() + count;
    String what = "the load would withdraw %,d of %,d listings".formatted(count, listings);
    String option = "--max-withdrawals " + count;
    if (options.mostWithdrawals != null) {
      if (count > options.mostWithdrawals) {
        doubts.add(what + ", which is more than --max-withdrawals allows", option);
      }
    } else if (count > FEW && count * USUAL_SHARE > listings) {
      doubts.add(what + ", which is more than a fifth", option);
    } else if (reader.marks().rows == null
        && (!file.ending().mark().provesWhole() || endedBefore(Mark.LATER_FOOTER))) {
      for (EarlierExport each : earlier) {
        LastRows last = lastRowsOf(each, withdrawn);
        if (last.count > (mayHaveDied(each) ? 0 : last.usual())) {
          doubts.add(
              what
                  + ", and %,d %s, as if this one had ended early"
                      .formatted(
                          last.count,
                          each.hasTodaysOrder()
                              ? "are the last of the export before"
                              : "is far more than are new"),
              option);
        }
      }
    }
  }

  /** New ids do not count, or another site's large export could replace a small one unasked. */
  private long staying() {
    var known = new BitSet();
    known.set(0, earlier.isEmpty() ? today.size() : 0);
    earlier.forEach(each -> known.or(each.shared));
    leaving.stream()
        .mapToInt(today::numberOf)
        .filter(at -> at != Export.ABSENT)
        .forEach(known::clear);
    return known.cardinality();
  }

  /** Whether the file's writer may have ended with an error message, or died between two writes. */
  private boolean mayHaveDied(EarlierExport before) {
    return (lastRow == null && !before.shared.get(lastId)) || file.text().endsWithABlock();
  }

  private LastRows lastRowsOf(EarlierExport before, Set<String> withdrawn) {
    return new LastRows(before, today, lastListing + 1, withdrawn);
  }

  /**
   * Adds the listings that were withdrawn in another era, and are live again. They count toward no
   * limit, since a load has judged them. One that was put since is somebody else's, if the cluster
   * can tell.
   */
  private void addReturned(LoadLedger from, long now, long withdrawals)
      throws IOException, InterruptedException {
    LivePosts.Search returned = live.new Search();
    LongPredicate isPast = era -> era != now || now == LoadLedger.NO_ERA;
    var visitor =
        new LoadLedger.Visitor() {
          @Override
          public void withdrawal(String id, long position, long era) throws InterruptedException {
            if (isPast.test(era) && today.numberOf(id) == Export.ABSENT) {
              returned.add(id, position);
            }
          }
        };
    for (Path entry : from.entries()) {
      LoadLedger.Summary summary = LoadLedger.read(entry, visitor);
      if (summary.hasDropped() && isPast.test(summary.era())) {
        reader
            .columns()
            .note(
                "the ledger has only its last %,d withdrawals; if the cluster was restored from before those, give that time's export as --previous, once"
                    .formatted(LoadLedger.MOST_WITHDRAWALS));
      }
    }
    List<String> back = returned.found().stream().filter(leaving::add).toList();
    back.forEach(id -> gone.add(new Gone(0, id)));
    long all = withdrawals + back.size();
    if (!back.isEmpty()
        && !live.showEqualPuts()
        && (options.mostWithdrawals == null || options.mostWithdrawals < all)) {
      doubts.add(
          "%,d listings that were sold are live again, and the cluster cannot tell whether another writer has put them, since its upgrade was not finalized when they came back"
              .formatted(back.size()),
          "--max-withdrawals " + all);
    }
  }
}
