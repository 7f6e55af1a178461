package org.nearwatch.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Makes the live posts equal an export: it puts each row by its id, and then withdraws the ids that
 * only the previous export has. A put that changes nothing is no write, so it needs no record of
 * its run. See journal/import-by-id.md.
 */
final class ReplacingImport extends Import {
  /** The export that was loaded last, and what reads it. */
  record Previous(Path file, Rows reader) {}

  private final Destination destination;
  private final ColumnMapping columns;
  private final @Nullable Previous previous;
  private final Instant began = Instant.now().truncatedTo(ChronoUnit.SECONDS);
  private final String expiredNote =
      "rows that expired before " + began + ", by this machine's clock, are withdrawn and not put";

  /** By the hash of each id that the file has, or that is withdrawn: a hash of its first row. */
  private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();

  /** The line of the first row that could be any post, since its id is unknown. */
  private long unknownLine;

  ReplacingImport(
      Destination destination,
      Rows reader,
      Path folder,
      @Nullable Previous previous,
      PrintWriter out,
      PrintWriter err)
      throws IOException {
    if (previous != null && !Files.isRegularFile(previous.file())) {
      throw new IOException("--previous must name a file, and " + previous.file() + " is none");
    }
    super(destination, reader, folder, out, err);
    this.destination = destination;
    this.previous = previous;
    columns = reader.columns();
  }

  @Override
  void send(Rows.Row row) throws IOException, InterruptedException {
    JsonNode id = row.fields().get("id");
    if (id == null) {
      noteUnknown(row.line());
      refuse(rows, row, "--replace needs an id in each row; name its column with --column id=NAME");
      return;
    }
    int content = (int) hash(row.fields().toString());
    if (seen.computeIfAbsent(hash(id.asText()), _ -> content) != content) {
      // Each load would put the one over the other, and so alert their subscribers again.
      refuse(rows, row, "an earlier row has the id %s, with other content".formatted(id));
    } else if (hasExpired(row)) {
      // So would this one, in the moment for which it was live.
      columns.note(expiredNote);
      outcomes.addExpired(rows, row.line(), id.asText(), destination.withdraw(id.asText()));
    } else {
      outcomes.add(rows, row, destination.send(WriteKind.PUT, row.fields()));
    }
  }

  private boolean hasExpired(Rows.Row row) {
    JsonNode expiry = row.fields().get("expires_at");
    return expiry != null && OffsetDateTime.parse(expiry.asText()).toInstant().isBefore(began);
  }

  @Override
  public void reject(long line, String cause) throws IOException, InterruptedException {
    noteUnknown(line);
    super.reject(line, cause);
  }

  @Override
  public void reject(long line, Rows.BadPost row) throws IOException, InterruptedException {
    seen.putIfAbsent(hash(row.id), 0);
    super.reject(line, String.valueOf(row.getMessage()));
  }

  private void noteUnknown(long line) {
    unknownLine = unknownLine == 0 ? line : unknownLine;
  }

  @Override
  void end() throws IOException, InterruptedException {
    if (previous == null) {
      return;
    }
    outcomes.await();
    if (rows == 0) {
      throw notWithdrawn("the file has no rows, as when an export has failed");
    } else if (unknownLine != 0) {
      throw notWithdrawn("line " + unknownLine + " shows no id, so it could be any post");
    }
    var withdrawals = new Withdrawals();
    try {
      previous.reader().read(previous.file(), withdrawals);
    } catch (Refusal e) {
      err.println(e.getMessage());
      throw notWithdrawn(previous.file() + " is refused");
    }
    if (withdrawals.hasRows && !withdrawals.hasIds) {
      throw notWithdrawn("no row of " + previous.file() + " has an id");
    }
  }

  @Override
  String howToRepeat() {
    return "the file is safe to load again, since a row that is stored changes nothing";
  }

  private static IOException notWithdrawn(String cause) {
    return new IOException(
        "nothing was withdrawn, since %s; mend it, and run this again with the same --previous"
            .formatted(cause));
  }

  private static long hash(String id) {
    UUID hash = UUID.nameUUIDFromBytes(id.getBytes(UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  /** Takes the previous export. Even a bad row's post may be live, from an earlier load. */
  private final class Withdrawals implements Rows.Sink {
    boolean hasRows;
    boolean hasIds;

    @Override
    public void accept(Rows.Row row) throws IOException, InterruptedException {
      hasRows = true;
      if (row.fields().has("id")) {
        withdrawIfGone(row.line(), row.fields().get("id").asText());
      }
    }

    @Override
    public void reject(long line, Rows.BadPost row) throws IOException, InterruptedException {
      withdrawIfGone(line, row.id);
    }

    @Override
    public void reject(long line, String cause) {
      err.println(
          Typed.printable("line %d of the previous export is skipped: %s".formatted(line, cause)));
    }

    private void withdrawIfGone(long line, String id) throws IOException, InterruptedException {
      hasIds = true;
      if (!seen.containsKey(hash(id))) {
        seen.put(hash(id), 0);
        outcomes.addWithdrawal(line, id, destination.withdraw(id));
      }
    }
  }
}
