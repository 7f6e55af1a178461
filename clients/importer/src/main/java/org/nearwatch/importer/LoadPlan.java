package org.nearwatch.importer;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nearwatch.gateway.Problem;
import org.nearwatch.importer.Ending.Mark;

/**
 * Finds all that a load would withdraw, and all that it cannot decide, before it writes. A row's
 * absence counts only in a file that is known to be whole. See journal/import-plans-first.md.
 */
final class LoadPlan implements Rows.Sink {
  /** So many withdrawals are never unusual: a dealer with three cars sells two. */
  static final int FEW = 5;

  /** More than one in this many is unusual. */
  private static final int USUAL_SHARE = 5;

  private static final int MOST_LINES = 10;

  /** It names no number, since the file's own count would prove nothing. */
  private static final String COUNT = "give its writer's count of rows with --rows";

  final LoadDoubts doubts = new LoadDoubts();

  /** The ids that only earlier exports have, each once. */
  final List<String> gone = new ArrayList<>();

  private final Rows.Checked file;
  private final Rows reader;
  private final Export today;
  private final @Nullable LoadLedger ledger;
  private final LoadOptions options;
  private final LivePosts live;
  private final Puts puts;
  private final Puts.Rehearsal rehearsal;
  private final Destination.DryRun checks = new Destination.DryRun();
  private final List<EarlierExport> earlier = new ArrayList<>();
  private final List<String> rejections = new ArrayList<>();
  private final List<String> withoutIds = new ArrayList<>();

  /** The ids that are gone or have expired. */
  private final Set<String> leaving = new HashSet<>();

  private boolean hasGoodRow;

  /** Null unless the last row has an id and a location. */
  private Rows.@Nullable Row lastRow;

  LoadPlan(
      Rows.Checked file,
      Rows reader,
      Export today,
      @Nullable LoadLedger ledger,
      LoadOptions options,
      LivePosts live,
      Puts puts) {
    this.file = file;
    this.reader = reader;
    this.today = today;
    this.ledger = ledger;
    this.options = options;
    this.live = live;
    this.puts = puts;
    rehearsal = puts.new Rehearsal();
  }

  /** Throws a {@link Refusal} for what the user must mend, and leaves the rest in the doubts. */
  void make(long era) throws IOException, InterruptedException {
    file.rows().into(this);
    if (hasGoodRow) {
      reader.columns().ignored.requireSeen();
    }
    if (ledger != null) {
      refuseUnknownIds();
      readEarlierExports(ledger);
      refuseMangledIds();
    }
    leaving.removeIf(id -> !today.isOver(id));
    earlier.forEach(each -> each.gone().stream().filter(leaving::add).forEach(gone::add));
    long withdrawals = live.areKnown() ? live.among(leaving).size() : gone.size();
    judgeWithdrawals(withdrawals);
    if (ledger != null && live.areKnown()) {
      addReturned(ledger, era, withdrawals);
    }
    if (reader.marks().rows == null) {
      judgeEnding();
    }
    rehearsal.questions().forEach(doubts::ask);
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
    } else if (live.areKnown() && today.isFirstRunning(id, row)) {
      rehearsal.add(id, row.fields());
    }
    reader.columns().ignored.seeData(row.fields());
    lastRow = row.fields().has("lat") ? row : null;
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

  private void readEarlierExports(LoadLedger from) throws IOException, InterruptedException {
    for (Path entry : from.entries()) {
      earlier.add(EarlierExport.of(entry, today));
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
      for (String id : each.gone()) {
        for (String form : Ids.mangledForms(id)) {
          int number = today.numberOf(form);
          if (number != Export.ABSENT && (!each.shared().get(number) || today.isRepeated(number))) {
            throw new Refusal(
                "the id \"%s\" is gone, and another program seems to have made \"%s\" of it; %s"
                    .formatted(id, form, Ids.CURE));
          }
        }
      }
    }
  }

  private void judgeEnding() throws IOException, InterruptedException {
    Ending ending = file.ending();
    if (ledger != null && ending.rows() == 0) {
      doubts.add("the file may have ended early, since it has no rows", "--rows 0");
    } else if (ledger != null && ending.moreRows() != null) {
      doubts.ask(
          "the file may have ended early, since it has %s; %s".formatted(ending.moreRows(), COUNT));
    } else if (provesItsEnd()) {
      return;
    } else if (!gone.isEmpty()
        && (earlier.stream().anyMatch(EarlierExport::hadMembers) || file.text().hasGzipMembers())) {
      doubts.ask(
          "the file may have ended early, since it lacks %,d of the earlier listings, and the export comes as several gzip members, of which a copy can lose the last unnoticed; %s"
              .formatted(gone.size(), COUNT));
    } else if (options.isWhole) {
      return;
    } else if (!gone.isEmpty()) {
      mayBeCut(
          "it lacks %,d of the earlier listings, and does not prove its end"
              .formatted(gone.size()));
    } else if (ending.mark() != Mark.LATER_FOOTER
        && (endedBefore(Mark.FOOTER) || endedBefore(Mark.LATER_FOOTER))) {
      mayBeCut("it lacks a footer that the export before it had");
    } else if (ending.mark() == Mark.NOTHING) {
      judgeLastValue();
    }
    if (ledger != null && doubts.isEmpty()) {
      reader
          .columns()
          .note(
              "the file does not prove its end, so a load that withdraws a listing will need --rows"
                  + " or --whole");
    }
  }

  /** The footer of the first of several tables does not. */
  private boolean provesItsEnd() {
    Mark mark = file.ending().mark();
    return mark == Mark.END_OF_LIST || (mark == Mark.FOOTER && !endedBefore(Mark.LATER_FOOTER));
  }

  /** A file that lacks no id may still end inside a value. */
  private void judgeLastValue() throws InterruptedException {
    if (endedBefore(Mark.END_OF_ROW)) {
      mayBeCut("it ends without a line break, unlike the export before it");
    } else if (file.text().endsWithABlock()) {
      mayBeCut("it ends without a line break, at a multiple of 4 KiB");
    } else if (lastRow != null && isCutFromLivePost(lastRow)) {
      mayBeCut("it ends without a line break, in the first part of a value that the live post has");
    }
  }

  private boolean endedBefore(Mark mark) {
    return earlier.stream().anyMatch(each -> each.mark() == mark);
  }

  private boolean isCutFromLivePost(Rows.Row row) throws InterruptedException {
    ObjectNode post =
        live.lookUp(String.valueOf(row.id())).join().map(Destination.Live::fields).orElse(null);
    return post != null && puts.differenceOf(row.fields(), post).mayBeACut();
  }

  private void mayBeCut(String sign) {
    doubts.ask(
        "the file may have ended early, since %s; %s, or add --whole if that program has ended well"
            .formatted(sign, COUNT));
  }

  /** Only live posts count, since an export may keep its expired rows, and a load be repeated. */
  private void judgeWithdrawals(long count) {
    long listings = staying() + count;
    String what = "the load would withdraw %,d of %,d listings".formatted(count, listings);
    String option = "--max-withdrawals " + count;
    if (options.mostWithdrawals != null) {
      if (count > options.mostWithdrawals) {
        doubts.add(what + ", which is more than --max-withdrawals allows", option);
      }
    } else if (count > FEW && count * USUAL_SHARE > listings) {
      doubts.add(what + ", which is more than a fifth", option);
    }
  }

  /** New ids do not count, or another site's large export could replace a small one unasked. */
  private long staying() {
    var known = new BitSet();
    known.set(0, earlier.isEmpty() ? today.size() : 0);
    earlier.forEach(each -> known.or(each.shared()));
    leaving.stream()
        .mapToInt(today::numberOf)
        .filter(at -> at != Export.ABSENT)
        .forEach(known::clear);
    return known.cardinality();
  }

  /**
   * Adds the listings that were withdrawn in another era, and are live again. They count toward no
   * limit, since a load has judged them. One that was put since is somebody else's, if the cluster
   * can tell.
   */
  private void addReturned(LoadLedger from, long now, long withdrawals)
      throws IOException, InterruptedException {
    LivePosts.Search returned = live.new Search();
    var visitor =
        new LoadLedger.Visitor() {
          @Override
          public void withdrawal(String id, long position, long era) throws InterruptedException {
            if (era != now && today.numberOf(id) == Export.ABSENT) {
              returned.add(id, post -> post.position() <= position);
            }
          }
        };
    for (Path entry : from.entries()) {
      LoadLedger.Summary summary = LoadLedger.read(entry, visitor);
      if (summary.hasDropped() && summary.era() != now) {
        reader
            .columns()
            .note(
                "the ledger has only its last %,d withdrawals; if the cluster was restored from before those, listings that were sold earlier may be live again, so withdraw those by id"
                    .formatted(LoadLedger.MOST_WITHDRAWALS));
      }
    }
    List<String> back = returned.found().stream().filter(leaving::add).toList();
    gone.addAll(back);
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
