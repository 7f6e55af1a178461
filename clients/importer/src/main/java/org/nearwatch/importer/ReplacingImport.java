package org.nearwatch.importer;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nearwatch.client.Receipt;
import org.nearwatch.values.Typed;

/**
 * Makes the live posts equal an export. Once its {@link LoadPlan} has no doubts, it puts each row
 * by its id, and then withdraws the ids that only earlier exports have. A put that changes nothing
 * is no write, so it is safe to run again. See journal/import-by-id.md.
 */
final class ReplacingImport extends Import {
  static final String NEEDS_ID =
      "--replace needs an id in each row; name its column with --column id=NAME";

  private final Destination destination;
  private final LoadOptions options;
  private final String source;
  private final Export today;
  private final LivePosts live;
  private final Puts puts;
  private @Nullable LoadLedger ledger;

  /** Null for a live feed, of which only the rows so far are known. */
  private @Nullable LoadPlan plan;

  private long era = LoadLedger.NO_ERA;
  private boolean hasClaimed;

  ReplacingImport(
      Destination destination,
      Rows reader,
      Path folder,
      LoadOptions options,
      String source,
      PrintWriter out,
      PrintWriter err) {
    super(destination, reader, folder, out, err);
    this.destination = destination;
    this.options = options;
    this.source = source;
    today = new Export(destination);
    live = new LivePosts(destination);
    reader.columns().ignored.choose(options.ignored);
    var decimals = new DecimalColumns(options.numbers, options.texts, reader.columns().notation);
    puts = new Puts(destination, live, decimals, reader.columns().ignored);
  }

  /** A pipe may be a live feed, which must neither stop a nightly load nor be stopped by one. */
  @Override
  public int run(Path file) throws IOException, InterruptedException {
    if (options.isWhole && isPipe(file)) {
      throw new IOException(
          "--whole cannot be known of a pipe, whose writer may yet fail; save the export first, or"
              + " give --rows");
    }
    if (!isPipe(file) || needsWholeFile() || options.source != null) {
      claim();
    }
    return super.run(file);
  }

  @Override
  public void awaitWholeFile() throws IOException, InterruptedException {
    claim();
  }

  private void claim() throws IOException, InterruptedException {
    if (!hasClaimed) {
      destination.claim(source);
    }
    hasClaimed = true;
  }

  @Override
  FileText open(Path file) throws IOException {
    return isDry ? super.open(file) : FileText.copyOf(file, folder);
  }

  @Override
  public boolean needsWholeFile() {
    return options.ledger != null || options.mostWithdrawals != null;
  }

  @Override
  public void prepare(Rows.Checked file) throws IOException, InterruptedException {
    try (LoadLedger opened = options.ledger == null ? null : new LoadLedger(options.ledger)) {
      plan = new LoadPlan(file, reader, today, opened, options, live, puts);
      era = opened == null ? era : destination.era();
      plan.make(era);
      // A dry run goes on, since its lines are how the user checks the export.
      if (!isDry || file.ending().rows() == 0) {
        plan.doubts.raise();
      }
      file.text().requireAtRest();
      if (opened != null && !isDry) {
        opened.commit(file.ending().mark(), file.text().hasGzipMembers());
        ledger = opened;
      }
    }
  }

  @Override
  public boolean isWithdrawal(Rows.Row row) throws InterruptedException {
    return today.hasExpired(row);
  }

  @Override
  void send(Rows.Row row) throws IOException, InterruptedException {
    String id = row.id();
    if (id == null) {
      refuse(rows, row, NEEDS_ID);
      return;
    }
    boolean hasExpired = today.hasExpired(row);
    if (plan != null && (hasExpired ? !today.isOver(id) : !today.isFirstRunning(id, row))) {
      // Each load would put the one over the other, and so alert their subscribers again.
      refuse(
          rows,
          row,
          (hasExpired
                  ? "the row has expired, and another has the id \"%s\" too"
                  : "an earlier row has the id \"%s\", with other content")
              .formatted(id));
    } else if (hasExpired) {
      reader
          .columns()
          .note("rows that expired before " + today.agreedTime() + " are withdrawn and not put");
      if (plan == null) {
        // A live feed may have a put of this id that is still reading its post.
        outcomes.await();
      }
      outcomes.addExpired(rows, row.line(), id, destination.withdraw(id));
    } else {
      outcomes.add(rows, row, puts.send(id, row.fields()));
    }
  }

  @Override
  void end() throws IOException, InterruptedException {
    if (plan != null) {
      outcomes.await();
      for (String id : plan.gone) {
        outcomes.addWithdrawal(id, withdrawGone(id));
      }
      plan.doubts.raise();
    }
    outcomes.await();
    puts.restlessColumns().forEach(note -> err.println(Typed.printable(note)));
    if (ledger != null && outcomes.hasWithdrawnAll()) {
      ledger.replaceEarlierLoads(era, today, LoadLedger.MOST_WITHDRAWALS);
    }
  }

  private CompletableFuture<Receipt> withdrawGone(String id) throws InterruptedException {
    LoadLedger kept = ledger;
    return destination
        .withdraw(id)
        .thenApply(
            receipt -> {
              if (kept != null) {
                kept.addWithdrawal(id, receipt.position());
              }
              return receipt;
            });
  }

  @Override
  void finish() throws IOException, InterruptedException {
    try (puts) {
      super.finish();
    }
  }

  @Override
  String howToRepeat() {
    return outcomes.isFenced()
        ? "load this file again only if it is the newest export"
        : "the file is safe to load again, since a row that is stored changes nothing";
  }
}
